"""Keeps delivered tentative rows across a reconnection, since the next node may lack their input."""

import json
import sqlite3
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from australis._events import list_versions
from australis._schema import JsonObject
from australis._time import BEGINNING, END, convert_to_nanoseconds, format_time, parse_times


class HeldVersions:
    """The versions of each delivered tentative span, in a temporary database that spills to disk.

    A node merges the versions of one connection. A version of an earlier connection is removed only for one that
    lacks no input, or that has all of its rows and lacks no other input.
    """

    def __init__(self) -> None:
        self._database = sqlite3.connect("", check_same_thread=False)
        self._database.execute("PRAGMA journal_mode = OFF")
        self._database.execute("CREATE TABLE spans (start INTEGER PRIMARY KEY, end INTEGER, versions TEXT)")
        self._connection_index = 0
        self._query_id = 0
        self._starts_by_id: dict[int, int] = {}
        self._stable_frontier = BEGINNING

    def begin_connection(self, query_id: int, starts_by_id: dict[int, int]) -> None:
        """`starts_by_id` has the boundary of each replacement. A node of an earlier release reports none."""
        self._connection_index += 1
        self._query_id = query_id
        self._starts_by_id = {query_id: BEGINNING} | starts_by_id
        for start in starts_by_id.values():
            self._split_span(start)

    def merge_event(self, event: JsonObject) -> Iterator[JsonObject]:
        """Yield the events for a stable or tentative `event`, including their undos."""
        start, end = convert_to_nanoseconds(event["from"], BEGINNING), convert_to_nanoseconds(event["to"], END)
        self._split_span(end)
        if event["type"] == "stable":
            self._stable_frontier = end
            [(held_start,)] = self._database.execute("SELECT MIN(start) FROM spans")
            if self._database.execute("DELETE FROM spans WHERE start < ?", [end]).rowcount:
                yield _create_span_event("undo", min(start, held_start), end)
            yield event
            return
        self._split_span(start)
        held_spans = self._remove_spans(start, end)
        origin = {
            "connection_index": self._connection_index,
            "query_id": event.get("query_id", self._query_id),
            "stable_frontier": self._stable_frontier,
        }
        received = [
            origin | {"rows": [event["rows"][index] for index in sorted(indexes)], "missing": missing}
            for indexes, missing in list_versions(event)
        ]
        earlier_by_span = {
            (held_start, held_end): earlier
            for held_start, held_end, encoded in held_spans
            if (earlier := [held for held in json.loads(encoded) if self._should_keep_version(held, held_end)])
        }
        for span in pairwise(sorted({start, end}.union(*earlier_by_span))):
            versions = received
            if earlier_by_span:
                versions = _merge_versions(earlier_by_span.get(span, []), _slice_versions(received, *span))
            self._database.execute("INSERT INTO spans VALUES (?, ?, ?)", [*span, json.dumps(versions)])
            if held_spans:
                yield _create_span_event("undo", *span)
            yield _create_tentative_event(versions, *span) if earlier_by_span else event

    def close(self) -> None:
        self._database.close()

    def _should_keep_version(self, version: JsonObject, end: int) -> bool:
        """Return whether `version` is of an earlier connection that knew every replacement before `end`."""
        if version["connection_index"] == self._connection_index:
            return False
        # A node that names no `query_id` knows each replacement whose boundary its stable output has passed.
        return not any(
            query_id > version["query_id"] and version["stable_frontier"] <= start < end
            for query_id, start in self._starts_by_id.items()
        )

    def _remove_spans(self, start: int, end: int) -> list[tuple[int, int, str]]:
        condition = "FROM spans WHERE start >= ? AND start < ?"
        spans = self._database.execute(f"SELECT * {condition} ORDER BY start", [start, end]).fetchall()
        self._database.execute(f"DELETE {condition}", [start, end])
        return spans

    def _split_span(self, time: int) -> None:
        for start, end, encoded in self._database.execute(
            "SELECT * FROM spans WHERE start = (SELECT MAX(start) FROM spans WHERE start < ?) AND end > ?", [time, time]
        ).fetchall():
            for span in ((start, time), (time, end)):
                versions = _slice_versions(json.loads(encoded), *span)
                self._database.execute("REPLACE INTO spans VALUES (?, ?, ?)", [*span, json.dumps(versions)])


def _merge_versions(earlier: list[JsonObject], received: list[JsonObject]) -> list[JsonObject]:
    """Two versions that name the same absent site may have different parts of its input, so both are kept."""
    for version in received + earlier:
        if not _list_absent_input(version):
            return [version]
    preferred, further = [], []
    for old in earlier:
        successors = [new for new in received if _list_absent_input(new) <= _list_absent_input(old)]
        if not successors:
            preferred.append(old)
        elif not any(old["rows"] == new["rows"] or _count_rows(old) <= _count_rows(new) for new in successors):
            further.append(old)
    # An alert takes its row from the first version that has one.
    return preferred + received + further


def _list_absent_input(version: JsonObject) -> set[tuple[str | None, ...]]:
    return {
        (entry.get("table"), entry.get("region"), entry.get("fragment"), site)
        for entry in version["missing"]
        if entry["cause"] == "absent"
        for site in (None, *entry.get("sites", []))
    }


def _count_rows(version: JsonObject) -> Counter[str]:
    return Counter(map(repr, version["rows"]))


def _parse_row_time(row: JsonObject) -> int:
    return convert_to_nanoseconds(row["time"], END)


def _slice_versions(versions: list[JsonObject], start: int, end: int) -> list[JsonObject]:
    return [version | {"rows": _slice_rows(version["rows"], start, end)} for version in versions]


def _slice_rows(rows: list[JsonObject], start: int, end: int) -> list[JsonObject]:
    """`rows` are ordered by time."""
    return rows[bisect_left(rows, start, key=_parse_row_time) : bisect_left(rows, end, key=_parse_row_time)]


def _create_span_event(event_type: str, start: int, end: int) -> JsonObject:
    return {"type": event_type, "from": format_time(start), "to": format_time(end)}


def _create_tentative_event(versions: list[JsonObject], start: int, end: int) -> JsonObject:
    event = _create_span_event("tentative", start, end)
    event["missing"] = list({json.dumps(entry): entry for version in versions for entry in version["missing"]}.values())
    if len(versions) == 1:
        return event | {"rows": versions[0]["rows"]}
    keyed_versions = [_index_rows(version["rows"]) for version in versions]
    rows_by_key = {key: row for keyed_rows in keyed_versions for key, row in keyed_rows.items()}
    keys = list(rows_by_key)
    order = parse_times([row["time"] for row in rows_by_key.values()]).to_numpy().argsort(kind="stable")
    indexes = {keys[position]: index for index, position in enumerate(order.tolist())}
    event["rows"] = [rows_by_key[key] for key in indexes]
    event["versions"] = [
        {"row_indexes": sorted(indexes[key] for key in keyed_rows), "missing": version["missing"]}
        for keyed_rows, version in zip(keyed_versions, versions, strict=True)
    ]
    return event


def _index_rows(rows: list[JsonObject]) -> dict[tuple[str, int], JsonObject]:
    """A row's key is its text and its position among equal rows, so that the rows that versions share occur once."""
    occurrences: dict[str, int] = {}
    rows_by_key = {}
    for row in rows:
        text = repr(row)
        occurrences[text] = occurrences.get(text, 0) + 1
        rows_by_key[text, occurrences[text]] = row
    return rows_by_key
