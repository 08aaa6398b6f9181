"""Keeps a subscription's position, lifecycle and undelivered changes in one SQLite database."""

import ctypes
import json
import os
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from weakref import WeakSet

from australis import _lifecycle, _matcher
from australis._errors import AustralisError
from australis._events import Alert
from australis._schema import JsonObject, QueryDescription, decode_rows, parse_query_description
from australis._subscription import require_same_process
from australis._transport import LOG

_APPLICATION_ID = int.from_bytes(b"AALP")
_FORMAT_VERSION = 3
# `acknowledged_count` is NULL until the first event, and `frontier` is NULL after the cluster has refused the start.
_VERSION_1_SCHEMA = f"""
PRAGMA application_id = {_APPLICATION_ID};
PRAGMA user_version = 1;
CREATE TABLE subscription (query TEXT, frontier INTEGER, acknowledged_count INTEGER);
CREATE TABLE outbox (json TEXT);
{_lifecycle.SCHEMA}
"""
_UPGRADE_TO_VERSION_2 = f"BEGIN; {_matcher.SCHEMA} PRAGMA user_version = 2; COMMIT"
_UPGRADE_TO_VERSION_3 = f"BEGIN; {_lifecycle.ADD_CLOSURE_FRONTIER} PRAGMA user_version = 3; COMMIT"


class AlertStore:
    """Delivers `new` at most once and the other changes at least once, across crashes if there is a `state_file`."""

    def __init__(self, state_file: str | Path | None, query: QueryDescription, start: int) -> None:
        self._state_file = state_file
        self._query = query
        self._process_id = os.getpid()
        with ExitStack() as cleanup:
            try:
                # An empty name is a temporary database that spills to disk.
                self._connection = sqlite3.connect(state_file or "", timeout=0, check_same_thread=False)
                _OPEN_STORES.add(self)
                cleanup.callback(self.close)
                self._lifecycle = _lifecycle.Lifecycle(self._database, query, self._initialize_database(start))
                self.sync_state()
            except sqlite3.DatabaseError as error:
                if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                    raise AustralisError(
                        "conflict", f"state_file {state_file} is in use by another subscriber"
                    ) from error
                raise AustralisError("invalid", f"cannot use state_file {state_file}: {error}") from error
            cleanup.pop_all()

    @property
    def frontier(self) -> int:
        return self._lifecycle.frontier

    def deliver_pending(self) -> Iterator[Alert]:
        """Yield the changes that the previous subscriber did not acknowledge."""
        for text, count in self._database.execute(
            "SELECT json, acknowledged_count FROM outbox, subscription"
        ).fetchall():
            batch = json.loads(text)
            for change_type, row in batch["changes"][:count][-1:]:
                if change_type == "new":
                    LOG.warning("The previous subscriber stopped at a new alert, and may not have handled it: %s", row)
            yield from self._deliver_batch(batch, count)

    def deliver_event(self, event: JsonObject, timing: _lifecycle.AlertTiming) -> Iterator[Alert]:
        """Apply `event` and yield its changes. The previous iterator must be exhausted."""
        if event["type"] not in ("stable", "tentative"):
            return
        is_stable = event["type"] == "stable"
        with self._database:
            if is_stable:
                changes = self._lifecycle.apply_stable(event, timing)
            else:
                changes = self._lifecycle.apply_tentative(event)
            batch = {"changes": changes, "stable": is_stable, "missing": event.get("missing", [])}
            self._store_batch(batch)
        yield from self._deliver_batch(batch, 0)

    def withdraw_open_alerts(self) -> Iterator[Alert]:
        """Like `deliver_event`, for the end of a dropped query's record."""
        with self._database:
            batch = {"changes": self._lifecycle.withdraw_open_alerts(), "stable": True, "missing": []}
            self._store_batch(batch)
        yield from self._deliver_batch(batch, 0)

    def sync_state(self) -> None:
        """Make all earlier transactions survive a power loss. With `synchronous = NORMAL`, only a checkpoint does."""
        self._database.execute("PRAGMA wal_checkpoint").fetchall()

    def discard_start(self) -> None:
        """Make the next run's `start` count, unless an event has been applied."""
        with self._database:
            self._database.execute("UPDATE subscription SET frontier = NULL WHERE acknowledged_count IS NULL")

    def close(self) -> None:
        if os.getpid() == self._process_id:
            _OPEN_STORES.discard(self)
            self._connection.close()

    def leak_connection(self) -> None:
        """Keep even the interpreter's shutdown from closing the connection."""
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._connection))

    @property
    def _database(self) -> sqlite3.Connection:
        require_same_process(self._process_id)
        return self._connection

    def _store_batch(self, batch: JsonObject) -> None:
        if self._state_file:
            self._database.execute("REPLACE INTO outbox (rowid, json) VALUES (1, ?)", [json.dumps(batch)])
            self._database.execute("UPDATE subscription SET frontier = ?, acknowledged_count = 0", [self.frontier])

    def _deliver_batch(self, batch: JsonObject, acknowledged_count: int) -> Iterator[Alert]:
        changes = batch["changes"][acknowledged_count:]
        rows = decode_rows(self._query.columns, [row for _, row in changes])
        for count, ((change_type, row), fields) in enumerate(zip(changes, rows, strict=True), acknowledged_count + 1):
            if self._state_file and change_type == "new":
                self._database.execute("PRAGMA synchronous = FULL")
                self._acknowledge_changes(count)
                self._database.execute("PRAGMA synchronous = NORMAL")
            yield Alert(*fields, change_type, batch["stable"], row.get("missing", batch["missing"]), row.get("row_id"))
            if self._state_file and change_type != "new":
                self._acknowledge_changes(count)
        if self._state_file and batch["changes"] and batch["changes"][-1][0] == "new":
            with self._database:
                self._database.execute("DELETE FROM outbox")

    def _acknowledge_changes(self, count: int) -> None:
        with self._database:
            self._database.execute("UPDATE subscription SET acknowledged_count = ?", [count])

    def _initialize_database(self, start: int) -> int:
        """Lock the database, create or validate its tables, and return the stored frontier."""
        identity = json.dumps(asdict(self._query))
        self._database.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT")
        if not self._database.execute("SELECT 1 FROM sqlite_master").fetchall():
            with self._database:
                self._database.executescript(f"BEGIN; {_VERSION_1_SCHEMA}")
                self._database.execute("INSERT INTO subscription VALUES (?, ?, NULL)", [identity, start])
        [(application_id, version)] = self._database.execute("SELECT * FROM pragma_application_id, pragma_user_version")
        if application_id != _APPLICATION_ID or not 1 <= version <= _FORMAT_VERSION:
            raise AustralisError("invalid", f"{self._state_file} is not a state file of version 1 to {_FORMAT_VERSION}")
        self._database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")
        [(stored_identity, frontier)] = self._database.execute("SELECT query, frontier FROM subscription")
        if not self._query.is_same_query(parse_query_description(json.loads(stored_identity))):
            raise AustralisError("conflict", f"state_file {self._state_file} belongs to another query")
        if version == 1:
            self._database.executescript(_UPGRADE_TO_VERSION_2)
        if version <= 2:
            self._database.executescript(_UPGRADE_TO_VERSION_3)
        if frontier is None:
            with self._database:
                self._database.execute("UPDATE subscription SET frontier = ?", [start])
            return start
        return int(frontier)


_OPEN_STORES: WeakSet[AlertStore] = WeakSet()


def _leak_inherited_connections() -> None:
    """SQLite deletes its write-ahead log when a connection closes, although the parent process still writes to it."""
    for store in _OPEN_STORES:
        store.leak_connection()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_leak_inherited_connections)
