"""The lifecycle and its state file, without a cluster."""

import json
import re
from contextlib import closing
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
from local_cluster import REPOSITORY

from australis import Alert, AustralisError, Column, QueryDescription, Tentative, _lifecycle
from australis._alert_store import AlertStore
from australis._events import decode_event
from australis._lifecycle import AlertTiming
from australis._time import BEGINNING, format_time

CASES = json.loads((REPOSITORY / "client/src/test/resources/lifecycle-cases.json").read_text())["cases"]
QUERY = QueryDescription(1, "q", [Column("name", "VARCHAR", False), Column("snr", "INT", False)], ["name"])
TIMING = AlertTiming(30 * 10**9, 0)


def parse_event(text: str) -> dict[str, Any]:
    if " | " in text:
        events = [parse_event(part) for part in text.split(" | ")]
        union = sorted({json.dumps(row) for event in events for row in event["rows"]})
        versions = [
            {
                "row_indexes": [union.index(json.dumps(row)) for row in event["rows"]],
                "missing": [{"region": f"r{index}"}],
            }
            for index, event in enumerate(events)
        ]
        return events[0] | {"rows": [json.loads(row) for row in union], "versions": versions, "missing": []}
    event_type, start, end = text.split()[:3]
    rows = [
        {"id": key.encode().hex().zfill(16), "time": format_seconds(time), "values": {"name": key, "snr": int(value)}}
        for key, time, value in re.findall(r"(\w+)@(\d+)=(\d+)", text)
    ]
    return {"type": event_type, "from": format_seconds(start), "to": format_seconds(end), "rows": rows}


def format_seconds(text: str) -> str | None:
    formatted = None if text == "end" else format_time(int(text) * 10**9)
    return formatted and formatted.replace("+00:00", "Z")


def format_alert(alert: Alert) -> str:
    return f"{alert.type} {alert.values['name']}@{alert.time.value // 10**9}={alert.values['snr']}"


def apply_event(store: AlertStore, text: str, max_count: int | None = None, timing: AlertTiming = TIMING) -> list[str]:
    return [format_alert(alert) for alert in islice(store.deliver_event(parse_event(text), timing), max_count)]


@pytest.mark.parametrize("name", CASES)
def test_shared_cases_hold_with_and_without_restarts(name: str, tmp_path: Path) -> None:
    with closing(AlertStore(None, QUERY, 0)) as continuous:
        for event, *expected in CASES[name]:
            assert apply_event(continuous, event) == expected
            with closing(AlertStore(tmp_path / "state", QUERY, 0)) as restarted:
                assert list(restarted.deliver_pending()) == []
                assert apply_event(restarted, event) == expected


@pytest.mark.parametrize(("yielded_count", "resume_index"), [(1, 1), (2, 1), (3, 3), (4, 3)])
def test_interruption_repeats_a_confirmation_but_no_new_alert(
    yielded_count: int, resume_index: int, tmp_path: Path
) -> None:
    expected = ["new a@1=5", "confirmed a@1=5", "new b@2=6", "confirmed b@2=6"]
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        assert apply_event(store, "stable 0 10 a@1=5 b@2=6", yielded_count) == expected[:yielded_count]
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        assert [format_alert(alert) for alert in store.deliver_pending()] == expected[resume_index:]
        assert store.frontier == 10 * 10**9


def test_next_run_names_the_new_alert_at_which_a_run_stopped(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        list(store.deliver_event(parse_event("tentative 0 10 a@1=5"), TIMING))
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        assert not list(store.deliver_pending())
        assert "previous subscriber" not in caplog.text
        alert = next(store.deliver_event(parse_event("tentative 10 20 b@11=5"), TIMING))
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        assert not list(store.deliver_pending())
    assert alert.id in caplog.text


def test_each_version_names_what_it_lacks() -> None:
    event = parse_event("tentative 0 10 a@1=5 | tentative 0 10 a@1=5 b@2=6")
    with closing(AlertStore(None, QUERY, 0)) as store:
        assert [alert.missing[0]["region"] for alert in store.deliver_event(event, TIMING)] == ["r0", "r1"]
    decoded = decode_event(QUERY.columns, event)
    assert isinstance(decoded, Tentative)
    assert [(version.rows, version.missing[0]["region"]) for version in decoded.versions] == [
        (decoded.rows[:1], "r0"),
        (decoded.rows, "r1"),
    ]


def test_only_the_most_recent_of_the_expired_ids_are_stored(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_lifecycle, "MIN_RETAINED_ID_COUNT", 100)
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        for time in range(200):
            rows = " ".join(f"{time}_{index}@{time}=1" for index in range(100))
            apply_event(store, f"stable {time} {time + 1} {rows}", 1)
    assert (tmp_path / "state").stat().st_size < 100_000
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        apply_event(store, "stable 200 201")
        assert apply_event(store, "tentative 201 202 199_0@201=1 198_99@201=1") == ["new 198_99@201=1"]


def test_id_that_can_recur_is_kept_and_a_full_state_fails(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_lifecycle, "MIN_RETAINED_ID_COUNT", 1)
    monkeypatch.setattr(_lifecycle, "MAX_CLOSED_ID_COUNT", 3)
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        apply_event(store, "stable 0 10 a@1=1 b@2=1 c@3=1", timing=AlertTiming())
        assert apply_event(store, "stable 10 20 a@11=1", timing=AlertTiming()) == ["confirmed a@11=1"]
        apply_event(store, "stable 20 30 d@21=1", timing=AlertTiming())
    with closing(AlertStore(tmp_path / "state", QUERY, 0)) as store:
        with pytest.raises(AustralisError, match="forget_after"):
            apply_event(store, "stable 30 40", timing=AlertTiming(0, 21 * 10**9))
        changes = apply_event(store, "stable 30 40 a@31=1 b@32=1", timing=AlertTiming(0, 20 * 10**9))
        assert changes == ["confirmed a@31=1", "new b@32=1", "confirmed b@32=1"]


def test_refuses_a_locked_file_another_query_and_a_foreign_file(tmp_path: Path) -> None:
    state_file = tmp_path / "state"
    for _ in range(2):
        with closing(AlertStore(state_file, QUERY, 0)), pytest.raises(AustralisError, match="in use"):
            AlertStore(state_file, QUERY, 0)
    with pytest.raises(AustralisError, match="another query"):
        AlertStore(state_file, replace(QUERY, id=2), 0)
    state_file.write_text("notes")
    with pytest.raises(AustralisError, match="not a database"):
        AlertStore(state_file, QUERY, 0)
    assert state_file.read_text() == "notes"


def test_state_file_whose_id_is_between_the_versions_of_another_query_is_refused(tmp_path: Path) -> None:
    AlertStore(tmp_path / "state", replace(QUERY, id=20, first_id=20), 0).close()
    with pytest.raises(AustralisError, match="another query"):
        AlertStore(tmp_path / "state", replace(QUERY, id=30, first_id=10), 0)


def test_state_with_a_tentative_alert_resumes_at_an_explicit_time(tmp_path: Path) -> None:
    with closing(AlertStore(tmp_path / "state", QUERY, BEGINNING)) as store:
        apply_event(store, "tentative 0 10 a@1=5")
    with closing(AlertStore(tmp_path / "state", QUERY, BEGINNING)) as store:
        assert format_time(store.frontier) == "1800-01-01T00:00:00+00:00"
