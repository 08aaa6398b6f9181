"""Sending and reading on a healthy cluster."""

import math
import os
import re
import subprocess
import sys
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from local_cluster import REPOSITORY, LocalCluster

import australis
from australis import AustralisError, Client, Stable, Writer

START = pd.Timestamp("2027-01-01", tz="UTC").as_unit("ns")
SECOND = pd.Timedelta(seconds=1)


def create_table(client: Client, name: str, columns: str) -> Writer:
    """Create a table, its stream `s`, and the query `NAME_all` that copies it."""
    client.execute_sql(f"""
        CREATE TABLE {name} (ts TIMESTAMP(9) NOT NULL, {columns}) WITH (time_column = 'ts');
        CREATE STREAM 's' INTO {name} WITH (region = 'r01');
        CREATE QUERY {name}_all AS SELECT * FROM {name}""")
    return client.open_writer(name, "s")


def read_values(client: Client, query: str) -> list[dict[str, Any]]:
    return [row.values for event in client.subscribe_events(query) if isinstance(event, Stable) for row in event.rows]


def test_every_type_survives_rows_dataframes_and_astropy(client: Client) -> None:
    columns = "i INT, b BIGINT, d DOUBLE, r REAL, m DECIMAL(18, 9), s VARCHAR, f BOOLEAN"
    full_row = {
        "ts": START + pd.Timedelta(1),
        "i": -7,
        "b": 2**53 + 1,
        "d": -math.inf,
        "r": 1.5,
        "m": Decimal("123456789.123456789"),
        "s": 'é"\n=1',
        "f": True,
    }
    rows = [full_row, dict.fromkeys(full_row) | {"ts": START + SECOND}]
    writer = create_table(client, "typed", columns)
    client.execute_sql("CREATE QUERY ages AS SELECT i * INTERVAL '59.5' SECOND AS age FROM typed")
    empty_frame = client.read_dataframe("typed_all")
    writer.send_rows(rows[::-1])
    writer.close_streams()
    assert read_values(client, "typed_all") == rows
    assert read_values(client, "ages")[0] == {"age": -416.5 * SECOND}

    frame = client.read_dataframe("typed_all")
    assert frame.dtypes.equals(empty_frame.dtypes)
    frame_writer = create_table(client, "typed_copy", columns)
    frame_writer.send_rows(frame.rename(columns=str.upper).set_index("TS").tz_convert("Australia/Perth"))
    frame_writer.close_streams()
    assert read_values(client, "typed_copy_all") == rows

    table = client.read_astropy_table("typed_all")
    assert table["b"].tolist() == [2**53 + 1, None]
    assert table["s"].tolist() == [full_row["s"], None]
    assert table["ts"].datetime64[0] == np.datetime64("2027-01-01T00:00:00.000000001")
    table_writer = create_table(client, "typed_table", "b BIGINT")
    table["ts"] = table["ts"].tai
    table_writer.send_rows(table["ts", "b"])
    table_writer.close_streams()
    assert read_values(client, "typed_table_all") == [{"ts": row["ts"], "b": row["b"]} for row in rows]


def test_large_unsorted_dataframe_of_two_streams(client: Client) -> None:
    client.execute_sql("""
        CREATE TABLE beams (ts TIMESTAMP(6) NOT NULL, beam INT NOT NULL, snr DOUBLE)
          WITH (time_column = 'ts', stream_column = 'beam');
        CREATE STREAM '1' INTO beams WITH (region = 'r02');
        CREATE STREAM '2' INTO beams WITH (region = 'r02');
        CREATE QUERY beams_all AS SELECT * FROM beams""")
    random = np.random.default_rng(1)
    row_count = 200_000
    frame = pd.DataFrame(
        {
            "ts": START + pd.to_timedelta(random.integers(0, 5000, row_count), unit="ms"),
            "beam": pd.array(random.integers(1, 3, row_count), dtype="Int32"),
            "snr": np.where(random.random(row_count) < 0.01, np.nan, random.normal(size=row_count)),
        }
    )
    for _ in range(2):
        client.open_writer("beams", ["1", "2"]).send_rows(frame, until=START + 5 * SECOND)

    actual = client.read_dataframe("beams_all", start=START + SECOND, until="2027-01-01 00:00:04.5")
    expected = frame[frame["ts"].between(START + SECOND, START + 4.5 * SECOND, inclusive="left")]
    order = ["ts", "beam", "snr"]
    assert actual.sort_values(order, ignore_index=True).equals(expected.sort_values(order, ignore_index=True))
    with pytest.raises(AustralisError) as conflict:
        client.open_writer("beams", ["1", "2"]).send_rows(frame[:10])
    assert conflict.value.code == "conflict"


def test_invalid_rows_name_the_cause_and_keep_the_boundary(client: Client) -> None:
    writer = create_table(client, "checked", "beam INT NOT NULL")
    writer.send_boundary(datetime(2027, 1, 1, tzinfo=UTC))
    rows_by_message: dict[str, dict[str, Any]] = {
        "no such column": {"ts": START, "bean": 1},
        "needs a time": {"beam": 1},
        "not numbers": {"ts": 61406.5, "beam": 1},
        "before the boundary": {"ts": START - SECOND, "beam": 1},
        r"beam.*has a fraction": {"ts": START, "beam": 1.5},
        r"beam.*NOT NULL": {"ts": START},
        "expected INT, not list": {"ts": START, "beam": [1]},
    }
    for message, row in rows_by_message.items():
        for rows in ([row], pd.DataFrame([row])):
            with pytest.raises(AustralisError, match=message):
                writer.send_rows(rows)
    with pytest.raises(AustralisError, match="is not before until"):
        writer.send_rows([{"ts": START + SECOND, "beam": 1}], until=START + SECOND)
    assert writer.boundary == START
    with pytest.raises(AustralisError, match="absent"):
        next(client.subscribe_alerts("absent"))


def test_reference_table(client: Client) -> None:
    writer = create_table(client, "hits", "dm INT")
    client.execute_sql("CREATE REFERENCE TABLE known (name VARCHAR, dm INT)")
    client.load_reference_table("known", pd.DataFrame({"name": ["Vela", "Crab"], "dm": [68, 57]}))
    client.execute_sql("CREATE QUERY named AS SELECT k.name FROM hits h JOIN known k ON h.dm = k.dm")
    writer.send_rows([{"ts": "2027-01-01T08:00:00+08:00", "dm": 57}])
    writer.close_streams()
    alerts = [(alert.type, alert.time, alert.values) for alert in client.subscribe_alerts("named")]
    assert alerts == [("new", START, {"name": "Crab"}), ("confirmed", START, {"name": "Crab"})]
    assert "named" in [row[0] for row in client.execute_sql("SHOW QUERIES")[0].rows]


def test_read_token_and_its_revocation(
    cluster: LocalCluster, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_table(client, "secured", "beam INT")
    cluster.run_command("token", "create", "reader", "--role", "read", "--output", tmp_path / "token")
    with monkeypatch.context() as patch:
        patch.setenv("AUSTRALIS_TOKEN_FILE", str(tmp_path / "token"))
        reader = australis.connect(cluster.directory)
    with reader:
        with pytest.raises(AustralisError) as refusal:
            reader.open_writer("secured", "s")
        assert refusal.value.code == "forbidden"
        events = reader.subscribe_events("secured_all")
        next(events)
        cluster.run_command("token", "revoke", "reader")
        with pytest.raises(AustralisError) as refusal:
            list(events)
        assert refusal.value.code == "unauthorized"


def test_refuses_an_untrusted_certificate_and_plaintext_beyond_loopback(client: Client) -> None:
    with (
        Client(client.get_status()["nodes"][0]["url"], "token") as without_authority,
        pytest.raises(AustralisError, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        without_authority.get_status()
    # The constructor only parses the URL; it opens no connection.
    with pytest.raises(AustralisError, match="must begin with https"):
        Client("http://node.invalid", "token")


def test_documented_example(cluster: LocalCluster) -> None:
    script = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python-client.md").read_text(), re.DOTALL)[0]
    environment = os.environ | {
        "AUSTRALIS_CLUSTER": str(cluster.directory),
        "PYTHONPATH": str(REPOSITORY / "python/src"),
    }
    output = subprocess.check_output([sys.executable, "-c", script], cwd=REPOSITORY, env=environment, text=True)
    assert "beam 280, S/N 2143.69" in output
