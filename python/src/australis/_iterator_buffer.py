"""Makes a call repeatable although its rows can be iterated only once."""

from collections.abc import Iterable, Iterator, Mapping, Sized
from typing import Any

from australis._encoding import ConvertibleTable, Rows
from australis._errors import AustralisError


class IteratorBuffer:
    """Holds the rows that a call has taken from an iterator, until they are committed."""

    def __init__(self) -> None:
        self._source: Iterable[Mapping[str, Any]] | None = None
        # None if `_source` has raised, so that its remaining rows are unknown.
        self._rows: list[Mapping[str, Any]] | None = None

    def read_rows(self, rows: Rows) -> Rows:
        """Return all rows of `rows`, including those that a failed call has consumed, or raise if they are unknown."""
        if isinstance(rows, Sized | ConvertibleTable):
            return rows
        failed_source, failed_rows = self._source, self._rows
        self._source, self._rows = rows, None
        self._rows = list(rows)
        if failed_source is None or failed_rows == []:
            return self._rows
        continues_source = rows is failed_source and isinstance(rows, Iterator)
        if self._rows and not continues_source:
            return self._rows
        # An iterator that yields again may have been rewound or extended.
        self._source, self._rows = failed_source, None if self._rows else failed_rows
        if rows is not failed_source or self._rows is None:
            raise AustralisError("invalid", "a failed call has consumed rows of an iterator; pass all rows as a list")
        return self._rows

    def discard_rows(self) -> None:
        self._source = self._rows = None
