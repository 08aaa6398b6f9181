"""Keys with tolerances."""

import hashlib
import json
import subprocess
from contextlib import closing
from decimal import localcontext
from pathlib import Path
from typing import Any

import pytest
from local_cluster import REPOSITORY, LocalCluster
from test_lifecycle import TIMING, format_seconds

from australis import Client, Column, KeyTolerance, QueryDescription, _matcher
from australis._alert_store import AlertStore
from australis._lifecycle import AlertTiming
from australis._schema import parse_interval
from australis._time import format_time

CASES = json.loads((REPOSITORY / "client/src/test/resources/tolerance-cases.json").read_text())["cases"]
TYPES_BY_KEY_COLUMN = {"ts": "TIMESTAMP(9)", "dm": "REAL", "ra": "DOUBLE", "dec": "DOUBLE", "band": "DOUBLE"}
QUERY = QueryDescription(
    1,
    "q",
    [Column(name, sql_type, True) for name, sql_type in ({"name": "VARCHAR"} | TYPES_BY_KEY_COLUMN).items()],
    list(TYPES_BY_KEY_COLUMN),
    [KeyTolerance(["ts"], "100000000"), KeyTolerance(["dm"], "5"), KeyTolerance(["ra", "dec"], "1")],
)


def create_row(name: str, fields: list[Any]) -> dict[str, Any]:
    seconds, milliseconds, *numbers = fields
    time = str(format_time(milliseconds * 10**6)).replace("+00:00", "Z")
    key = dict(zip(TYPES_BY_KEY_COLUMN, [time, *numbers], strict=True))
    row_id = hashlib.sha256(json.dumps(key).encode()).hexdigest()[:16]
    return {"id": row_id, "time": format_seconds(str(seconds)), "values": {"name": name} | key}


def apply_event(
    store: AlertStore, text: str, fields_by_name: dict[str, list[Any]], timing: AlertTiming = TIMING
) -> list[str]:
    rows_by_name = {name: create_row(name, fields) for name, fields in fields_by_name.items()}
    names_by_id = {row["id"]: name for name, row in rows_by_name.items()}
    event_type, start, end, *names = text.split()
    rows = [rows_by_name[name] for name in names]
    event = {"type": event_type, "from": format_seconds(start), "to": format_seconds(end), "rows": rows}
    return [
        f"{alert.type} {alert.values['name']} {names_by_id[alert.id]}" for alert in store.deliver_event(event, timing)
    ]


@pytest.mark.parametrize("name", CASES)
def test_shared_cases_hold_with_and_without_restarts(name: str, tmp_path: Path) -> None:
    with closing(AlertStore(None, QUERY, 0)) as continuous:
        for event, *expected in CASES[name]["steps"]:
            assert apply_event(continuous, event, CASES[name]["rows"]) == expected
            with closing(AlertStore(tmp_path / "state", QUERY, 0)) as restarted:
                assert apply_event(restarted, event, CASES[name]["rows"]) == expected


def test_decimal_precision_of_the_program_changes_no_result() -> None:
    rows: dict[str, list[Any]] = {"a": [1, 1000, 10, 1, 0, 1], "b": [1, 1000, 15.04, 1, 0, 1]}
    with localcontext(prec=2), closing(AlertStore(None, QUERY, 0)) as store:
        assert apply_event(store, "tentative 0 10 a b", rows) == ["new a a", "new b b"]
        assert parse_interval("PT1M1.234S").value == 61_234_000_000


def test_keeps_every_open_alert_but_only_the_latest_closed_ones(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_matcher, "RETAINED_ALERT_COUNT", 1)
    rows = {
        f"{name}{version}": [second + 100 * (version == 3), second * 1000 + version, 5, 1, 0, 1]
        for name, second in (("a", 10), ("b", 20))
        for version in (1, 2, 3)
    }
    with closing(AlertStore(None, QUERY, 0)) as store:
        assert apply_event(store, "tentative 0 90 a1 b1", rows) == ["new a1 a1", "new b1 b1"]
        assert apply_event(store, "stable 0 5", rows) == []
        assert apply_event(store, "stable 5 90 a2 b2", rows) == ["confirmed a2 a1", "confirmed b2 b1"]
        assert apply_event(store, "tentative 90 200 a3 b3", rows) == ["new a3 a3"]
    with closing(AlertStore(None, QUERY, 0)) as store:
        apply_event(store, "stable 0 90 a2 b2", rows, AlertTiming(0, 100 * 10**9))
        assert apply_event(store, "tentative 90 200 a3 b3", rows) == []


def test_both_clients_match_the_same_rows_for_each_column_type(cluster: LocalCluster, client: Client) -> None:
    client.execute_sql("""
        CREATE TABLE typed_keys (ts TIMESTAMP(9), since TIMESTAMP(9), cost DECIMAL(18, 2), big BIGINT, snr REAL)
        WITH (time_column = 'ts');
        CREATE STREAM 's' INTO typed_keys WITH (region = 'r01');
        CREATE QUERY typed_alerts WITH (key = 'lag WITHIN 1ns, cost WITHIN 0.01, big WITHIN 1, snr WITHIN 0.1') AS
        SELECT since - TIMESTAMP '1970-01-01 00:01:30' AS lag, cost, big, snr FROM typed_keys""")
    # The first row, one at each limit, and one beyond each limit. A DOUBLE cannot tell these costs or integers apart.
    first = {"since": "1970-01-01T00:00:00.000000002Z", "cost": "9000000000000000.01", "big": 2**62, "snr": 7.1}
    within = {"since": "1970-01-01T00:00:00.000000001Z", "cost": "9000000000000000.02", "big": 2**62 + 1, "snr": 7.2}
    beyond = {"since": "1970-01-01T00:00:00Z", "cost": "9000000000000000.03", "big": 2**62 + 2, "snr": 7.3}
    rows = [first, within, *(first | {name: value} for name, value in beyond.items())]
    lines = [json.dumps(row | {"ts": format_seconds(str(index))}) for index, row in enumerate(rows)]
    command = cluster.build_command("ingest", "typed_keys", "--close")
    subprocess.run(command, input="\n".join(lines), text=True, check=True)

    changes = map(json.loads, cluster.run_command("subscribe", "typed_alerts", "--changes").splitlines())
    command_ids = [change["id"] for change in changes if change["type"] == "confirmed"]
    python_ids = [alert.id for alert in client.subscribe_alerts("typed_alerts") if alert.type == "confirmed"]
    for ids in (command_ids, python_ids):
        assert [ids.index(alert_id) for alert_id in ids] == [0, 0, 2, 3, 4, 5]
