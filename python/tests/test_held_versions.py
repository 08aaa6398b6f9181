"""Tentative rows across a reconnection to a node with other input."""

import json
from collections.abc import Iterator
from unittest.mock import Mock, patch

import pytest
from fake_node import DESCRIPTION

from australis._events import list_versions
from australis._schema import JsonObject, parse_query_description
from australis._subscription import read_events
from australis._time import BEGINNING, END, convert_to_nanoseconds, format_time

DECIMAL_QUERY = DESCRIPTION | {"columns": [{"name": "n", "type": "DECIMAL(38, 0)", "nullable": True}]}


def create_event(start: int, end: int, absent_sites: str, *rows: tuple[int, int]) -> JsonObject:
    """Each of `rows` is a time and a value."""
    return {
        "type": "tentative",
        "from": format_time(start),
        "to": format_time(end),
        "rows": [
            {"id": str(value), "time": f"1970-01-01T00:00:00.{time:09}Z", "values": {"n": value}}
            for time, value in rows
        ],
        "missing": [{"region": "r01", "sites": list(absent_sites), "cause": "absent" if absent_sites else "backlog"}],
    }


def format_event(event: JsonObject) -> str:
    text = (
        f"{event['type']} {convert_to_nanoseconds(event['from'], BEGINNING)}-{convert_to_nanoseconds(event['to'], END)}"
    )
    for indexes, missing in list_versions(event) if event["type"] == "tentative" else []:
        text += f" {''.join(missing[0]['sites'])}{[event['rows'][index]['values']['n'] for index in indexes]}"
    return text


def read_connections(
    first: list[JsonObject], second: list[JsonObject], second_query_id: int = 1, boundary: int | None = None
) -> list[str]:
    """Return the events of two connections before the stable event that ends the second."""

    def create_responses() -> Iterator[Mock]:
        stable = create_event(0, 100, "") | {"type": "stable"}
        for query_id, events in ((1, first), (second_query_id, [*second, stable])):
            description = DECIMAL_QUERY | {"id": query_id}
            if boundary is not None:
                description["versions"] = [{"id": 1, "from": None}, {"id": 2, "from": format_time(boundary)}][:query_id]
            yield Mock(json=Mock(return_value=description))
            yield Mock(stream=Mock(return_value=[json.dumps(event).encode() + b"\n" for event in events]))

    transport = Mock(closed=False, node_index=0, open_response=Mock(side_effect=create_responses()))
    events = read_events(transport, parse_query_description(DECIMAL_QUERY), 0, 100)
    lines = [format_event(event) for event in events if event["type"] != "status"]
    assert lines[-1] == "stable 0-100"
    return lines[len(first) : -1]


def test_version_with_other_input_is_added() -> None:
    assert read_connections(
        [create_event(0, 10, "a", (1, 5), (6, 5), (7, 1), (7, 1))], [create_event(5, 15, "b", (6, 3), (7, 1), (12, 3))]
    ) == ["undo 5-10", "tentative 5-10 a[5, 1, 1] b[3, 1]", "undo 10-15", "tentative 10-15 b[3]", "undo 0-100"]


def test_earlier_version_survives_revisions_until_the_input_is_complete() -> None:
    undo = {"type": "undo", "from": format_time(0), "to": format_time(10)}
    lines = read_connections(
        [create_event(0, 10, "a", (1, 5))],
        [
            create_event(0, 10, "ab", (1, 2)),
            undo,
            create_event(0, 10, "a", (1, 3)),
            undo,
            create_event(0, 10, "", (1, 9)),
        ],
    )
    assert lines[::2] == ["undo 0-10"] * 3 + ["undo 0-100"]
    assert lines[1::2] == ["tentative 0-10 a[5] ab[2]", "tentative 0-10 a[3] a[5]", "tentative 0-10 [9]"]


def test_equal_version_is_not_repeated() -> None:
    event = create_event(0, 10, "a", (1, 5))
    assert read_connections([event], [event]) == ["undo 0-10", "tentative 0-10 a[5]", "undo 0-100"]


def test_decimal_of_38_digits_is_kept_exactly() -> None:
    lines = read_connections([create_event(0, 10, "a", (1, 10**37 + 1))], [create_event(0, 10, "b")])
    assert f"tentative 0-10 a[{10**37 + 1}] b[]" in lines


def test_complete_version_stays_the_only_one() -> None:
    assert "tentative 0-10 [5]" in read_connections(
        [create_event(0, 10, "", (1, 5))], [create_event(0, 10, "a", (1, 3))]
    )


def test_rows_of_a_replaced_query_are_not_kept() -> None:
    first, second = create_event(0, 10, "", (1, 5)), create_event(0, 10, "a", (1, 3))
    assert "tentative 0-10 a[3]" in read_connections([first], [second], second_query_id=2)


def test_rows_after_a_stable_replacement_are_kept() -> None:
    first = [create_event(0, 10, "") | {"type": "stable"}, create_event(10, 20, "a", (11, 5))]
    lines = read_connections(first, [create_event(10, 20, "b", (11, 3))], second_query_id=2, boundary=5)
    assert "tentative 10-20 a[5] b[3]" in lines


@pytest.mark.parametrize("second_query_id", [1, 2])
def test_rows_of_a_replacement_that_is_not_yet_stable_are_kept(second_query_id: int) -> None:
    """The query is replaced during the first connection. The next node may not know that."""
    first, second = create_event(10, 20, "a", (11, 5)) | {"query_id": 2}, create_event(10, 20, "b", (11, 3))
    assert "tentative 10-20 a[5] b[3]" in read_connections([first], [second], second_query_id, boundary=5)


def test_only_rows_before_the_boundary_of_a_new_version_are_kept() -> None:
    first, second = create_event(0, 10, "a", (1, 5), (7, 6)), create_event(0, 10, "b", (1, 3), (7, 4))
    lines = read_connections([first], [second], second_query_id=2, boundary=5)
    assert lines == ["undo 0-5", "tentative 0-5 a[5] b[3]", "undo 5-10", "tentative 5-10 b[4]", "undo 0-100"]


@pytest.mark.parametrize("absent_site", ["a", "b"])
def test_resent_history_is_not_parsed_row_by_row(absent_site: str) -> None:
    rows = [(time, 1) for time in range(100) for _ in range(50)]
    second = [create_event(0, 50, absent_site, *rows[:2500]), create_event(50, 100, absent_site, *rows[2500:])]
    with (
        patch("australis._held_versions.convert_to_nanoseconds", wraps=convert_to_nanoseconds) as parse_time,
        patch("australis._held_versions.json", wraps=json) as codec,
    ):
        lines = read_connections([create_event(0, 100, "a", *rows)], second)
    assert lines[1].endswith(f"{absent_site}{[1] * 2500}")
    assert parse_time.call_count + len(codec.mock_calls) < len(rows) / 10
