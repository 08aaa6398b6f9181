"""The alert lifecycle over SQLite tables.

The rules are those of the Java class `AlertLifecycle`, and both are tested against `lifecycle-cases.json`.
"""

import json
import sqlite3
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass

from australis._errors import AustralisError
from australis._events import AlertType, list_versions
from australis._matcher import Matcher
from australis._schema import JsonObject, QueryDescription
from australis._time import BEGINNING, END, MIN_ROW_TIME, convert_to_nanoseconds, parse_times

# This many ids outlast their retention, since a later version of the query can need a longer one.
MIN_RETAINED_ID_COUNT = 1_000_000
MAX_CLOSED_ID_COUNT = 2_000_000

SCHEMA = """
CREATE TABLE tentative_rows (id INTEGER, time INTEGER, json TEXT, PRIMARY KEY (id, time)) WITHOUT ROWID;
CREATE INDEX tentative_rows_by_time ON tentative_rows (time);
CREATE TABLE open_alerts (id INTEGER PRIMARY KEY, time INTEGER, json TEXT);
CREATE INDEX open_alerts_by_time ON open_alerts (time);
CREATE TABLE closure_log (sequence INTEGER PRIMARY KEY, id INTEGER, confirmed INTEGER);
"""

# The frontier after the event that closed the id. The subscription's own is an upper bound for the stored ids.
ADD_CLOSURE_FRONTIER = """
ALTER TABLE closure_log ADD COLUMN frontier INTEGER;
UPDATE closure_log SET frontier = (SELECT subscription.frontier FROM subscription);
"""

Change = tuple[AlertType, JsonObject]


@dataclass(frozen=True)
class AlertTiming:
    """How far a correction can move an alert, and how long its id can recur, in nanoseconds. None is unbounded."""

    withdrawal_delay_nanos: int | None = None
    id_retention_nanos: int | None = None


class Lifecycle:
    """Turns events of the HTTP API into changes. The caller commits the transaction of `database`."""

    def __init__(self, database: sqlite3.Connection, query: QueryDescription, frontier: int) -> None:
        self.frontier = frontier
        self._database = database
        self._matcher = Matcher(database, query)
        # Whether each id is confirmed or else withdrawn, and the frontier of its closure; least recently closed first.
        self._closed_ids: OrderedDict[int, tuple[bool, int]] = OrderedDict()
        self._closure_log_length = 0
        self._remember_closures(database.execute("SELECT id, confirmed, frontier FROM closure_log ORDER BY sequence"))

    def apply_stable(self, event: JsonObject, timing: AlertTiming) -> list[Change]:
        """Return the changes, or raise `limit_exceeded` without applying `event` if the state is full."""
        self._expire_ids(timing)
        if len(self._closed_ids) > MAX_CLOSED_ID_COUNT:
            raise AustralisError(
                "limit_exceeded",
                f"over {MAX_CLOSED_ID_COUNT} closed alerts can still recur, and would trigger again if they were "
                "forgotten; pass forget_after, or put a time in the query's key",
            )
        self.frontier = convert_to_nanoseconds(event["to"], END)
        has_open_alerts = self._database.execute("SELECT 1 FROM open_alerts LIMIT 1").fetchone()
        changes: list[Change] = []
        confirmed_ids: dict[int, bool] = {}
        for row in self._matcher.assign_ids(event["rows"]):
            alert_id = _parse_id(row)
            was_open = (
                has_open_alerts and self._database.execute("DELETE FROM open_alerts WHERE id = ?", [alert_id]).rowcount
            )
            if not (confirmed_ids.pop(alert_id, False) or was_open or alert_id in self._closed_ids):
                changes.append(("new", row))
            changes.append(("confirmed", row))
            confirmed_ids[alert_id] = True
        self._database.execute("DELETE FROM tentative_rows WHERE time < ?", [self.frontier])
        # An open alert has the time of its latest tentative row, so one before the frontier has no such row left.
        cutoff = END if self.frontier == END else self._compute_cutoff(timing.withdrawal_delay_nanos)
        self._matcher.evict_alerts(min(cutoff, self._compute_cutoff(timing.id_retention_nanos)))
        self._log_closures(list(confirmed_ids.items()))
        return changes + self._withdraw_alerts_before(cutoff)

    def withdraw_open_alerts(self) -> list[Change]:
        """Apply the end of a dropped query's record."""
        self._database.execute("DELETE FROM tentative_rows")
        return self._withdraw_alerts_before(END)

    def apply_tentative(self, event: JsonObject) -> list[Change]:
        """Return the changes. If the event has several versions, a change's row has the `missing` of its version."""
        span = [convert_to_nanoseconds(event["from"], BEGINNING), convert_to_nanoseconds(event["to"], END)]
        replaced = self._database.execute(
            "SELECT id FROM tentative_rows WHERE time >= ? AND time < ? ORDER BY time, id", span
        ).fetchall()
        self._database.execute("DELETE FROM tentative_rows WHERE time >= ? AND time < ?", span)
        rows = self._matcher.assign_ids(event["rows"])
        if rows:
            # A subscription from `BEGINNING` would skip the stable form of these rows once it has expired.
            self.frontier = max(self.frontier, MIN_ROW_TIME)
        times = parse_times([row["time"] for row in rows]).astype("int64").tolist()
        added = [(_parse_id(row), time, json.dumps(row)) for row, time in zip(rows, times, strict=True)]
        # The oldest version is added last, so that an alert keeps its row when an incomparable version arrives.
        missing_by_key = {}
        for row_indexes, missing in reversed(list_versions(event)):
            version_rows = [added[index] for index in row_indexes]
            self._database.executemany("REPLACE INTO tentative_rows VALUES (?, ?, ?)", version_rows)
            if "versions" in event:
                missing_by_key.update({(rows[index]["id"], rows[index]["time"]): missing for index in row_indexes})
        affected_ids = dict.fromkeys(fields[0] for fields in replaced + added)
        changes = [change for alert_id in affected_ids if (change := self._update_open_alert(alert_id))]
        for _, row in changes:
            if (row["id"], row["time"]) in missing_by_key:
                row["missing"] = missing_by_key[row["id"], row["time"]]
        return changes

    def _withdraw_alerts_before(self, cutoff: int) -> list[Change]:
        withdrawn = self._database.execute(
            "SELECT id, json FROM open_alerts WHERE time < ? ORDER BY time, id", [cutoff]
        ).fetchall()
        self._database.execute("DELETE FROM open_alerts WHERE time < ?", [cutoff])
        self._log_closures([(alert_id, False) for alert_id, _ in withdrawn])
        return [("withdrawn", json.loads(text)) for _, text in withdrawn]

    def _update_open_alert(self, alert_id: int) -> Change | None:
        latest = self._database.execute(
            "SELECT time, json FROM tentative_rows WHERE id = ? ORDER BY time DESC LIMIT 1", [alert_id]
        ).fetchone()
        if latest is None or (alert_id in self._closed_ids and self._closed_ids[alert_id][0]):
            return None
        previous = self._database.execute("SELECT json FROM open_alerts WHERE id = ?", [alert_id]).fetchone()
        self._database.execute("REPLACE INTO open_alerts VALUES (?, ?, ?)", [alert_id, *latest])
        row = json.loads(latest[1])
        if previous is None:
            return ("updated" if alert_id in self._closed_ids else "new", row)
        return None if json.loads(previous[0])["values"] == row["values"] else ("updated", row)

    def _compute_cutoff(self, duration_nanos: int | None) -> int:
        return BEGINNING if duration_nanos is None else max(BEGINNING, self.frontier - duration_nanos)

    def _expire_ids(self, timing: AlertTiming) -> None:
        cutoff = self._compute_cutoff(timing.id_retention_nanos)
        while len(self._closed_ids) > MIN_RETAINED_ID_COUNT and next(iter(self._closed_ids.values()))[1] <= cutoff:
            self._closed_ids.popitem(last=False)
        if self._closure_log_length > 2 * max(MIN_RETAINED_ID_COUNT, len(self._closed_ids)):
            self._database.execute("DELETE FROM closure_log")
            self._insert_closures((alert_id, *closure) for alert_id, closure in self._closed_ids.items())
            self._closure_log_length = len(self._closed_ids)

    def _log_closures(self, outcomes: list[tuple[int, bool]]) -> None:
        closures = [(alert_id, is_confirmed, self.frontier) for alert_id, is_confirmed in outcomes]
        self._remember_closures(closures)
        self._insert_closures(closures)

    def _insert_closures(self, closures: Iterable[tuple[int, bool, int]]) -> None:
        self._database.executemany("INSERT INTO closure_log (id, confirmed, frontier) VALUES (?, ?, ?)", closures)

    def _remember_closures(self, closures: Iterable[tuple[int, bool, int]]) -> None:
        # Consecutive ids share one tuple.
        closure = (False, BEGINNING)
        for alert_id, is_confirmed, frontier in closures:
            if closure != (is_confirmed, frontier):
                closure = (is_confirmed, frontier)
            self._closure_log_length += 1
            self._closed_ids[alert_id] = closure
            self._closed_ids.move_to_end(alert_id)


def _parse_id(row: JsonObject) -> int:
    return int.from_bytes(bytes.fromhex(row["id"]), signed=True)
