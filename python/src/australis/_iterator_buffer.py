"""Makes a call repeatable although its rows can be iterated only once."""

from collections.abc import Iterable, Mapping, Sequence, ValuesView
from typing import Any

import pandas as pd

from australis._encoding import ConvertibleTable, Rows, copy_row
from australis._errors import AustralisError


class IteratorBuffer:
    """Holds the rows that a call has taken from an iterator, until they are committed."""

    def __init__(self) -> None:
        self._source: Iterable[Mapping[str, Any]] | None = None
        # None if `_source` has raised, so that its remaining rows are unknown.
        self._rows: list[Mapping[str, Any]] | None = None

    def read_rows(self, rows: Rows) -> Rows:
        """Return all rows of `rows`, including those that a failed call has consumed, or raise if they are unknown."""
        if isinstance(rows, Sequence | ValuesView | Mapping | pd.DataFrame | ConvertibleTable):
            return rows
        if self._source is None or self._rows == []:
            self._source, self._rows = rows, None
            # A generator may yield one mapping repeatedly, with other values each time.
            self._rows = [copy_row(row) for row in rows]
        elif rows is self._source and self._rows is not None:
            # An iterator that yields again may have been rewound or extended.
            failed_rows, self._rows = self._rows, None
            if not list(rows):
                self._rows = failed_rows
        if rows is not self._source or self._rows is None:
            raise AustralisError("invalid", "a failed call has consumed rows of an iterator; pass all rows as a list")
        return self._rows

    def discard_rows(self) -> None:
        self._source = self._rows = None
