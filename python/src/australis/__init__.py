"""Client of Australis, the replicated continuous SQL engine. Begin with `connect`."""

from australis._client import Client, connect
from australis._current_rows import CurrentRows
from australis._errors import AustralisError
from australis._events import Alert, Event, MissingInput, Row, Stable, Status, Tentative, Undo, Version
from australis._schema import Column, KeyTolerance, QueryDescription, TableDescription
from australis._sql_results import SqlResult
from australis._writer import Writer

__all__ = [
    "Alert",
    "AustralisError",
    "Client",
    "Column",
    "CurrentRows",
    "Event",
    "KeyTolerance",
    "MissingInput",
    "QueryDescription",
    "Row",
    "SqlResult",
    "Stable",
    "Status",
    "TableDescription",
    "Tentative",
    "Undo",
    "Version",
    "Writer",
    "connect",
]
