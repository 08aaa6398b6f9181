"""The current row of each key of a materialized view."""

import math
from collections.abc import Hashable, Sequence
from typing import Any

import pandas as pd

from australis._events import Event, Row, Stable, Tentative, Undo

Key = tuple[Hashable, ...]


class CurrentRows:
    """Folds the events of a materialized view. `key` is that of its `QueryDescription`.

    A tentative row hides the stable row of its key until it is undone. Of several versions, the first is used.
    """

    def __init__(self, key: Sequence[str]) -> None:
        self._key = list(key)
        self._stable_rows: dict[Key, Row] = {}
        self._tentative_rows: dict[Key, dict[pd.Timestamp, Row]] = {}

    def apply_event(self, event: Event) -> None:
        """Apply the next event of `subscribe_events`."""
        if isinstance(event, Stable):
            self._stable_rows.update((self._extract_key(row), row) for row in event.rows)
        elif isinstance(event, Tentative):
            for row in event.versions[0].rows if event.versions else event.rows:
                self._tentative_rows.setdefault(self._extract_key(row), {})[row.time] = row
        elif isinstance(event, Undo):
            self._remove_span(event.start, event.end)

    def find_row(self, *key_values: object) -> Row | None:
        """Return the current row of a key, or None."""
        return self._find_current_row(tuple(map(_normalize_value, key_values)))

    def list_rows(self) -> list[Row]:
        """Return the current row of each key."""
        keys = self._stable_rows.keys() | self._tentative_rows.keys()
        return [row for row in map(self._find_current_row, keys) if row is not None]

    def _find_current_row(self, key: Key) -> Row | None:
        rows_by_time = self._tentative_rows.get(key)
        return rows_by_time[max(rows_by_time)] if rows_by_time else self._stable_rows.get(key)

    def _extract_key(self, row: Row) -> Key:
        return tuple(_normalize_value(row.values[name]) for name in self._key)

    def _remove_span(self, start: pd.Timestamp | None, end: pd.Timestamp | None) -> None:
        for key, rows_by_time in list(self._tentative_rows.items()):
            for time in [
                time for time in rows_by_time if (start is None or time >= start) and (end is None or time < end)
            ]:
                del rows_by_time[time]
            if not rows_by_time:
                del self._tentative_rows[key]


def _normalize_value(value: Any) -> Hashable:
    """Return a value that is equal for the values that GROUP BY takes as equal."""
    if isinstance(value, list):
        return tuple(map(_normalize_value, value))
    # Tuples compare their elements by identity first, so one NaN object equals itself.
    return math.nan if isinstance(value, float) and math.isnan(value) else value
