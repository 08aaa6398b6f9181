"""The values that subscriptions yield. A span is `[start, end)`; None is the beginning or the end of time."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import starmap
from typing import Any, Literal, NotRequired, TypedDict

import pandas as pd

from australis._schema import Column, JsonObject, decode_rows

AlertType = Literal["new", "updated", "confirmed", "withdrawn"]


class MissingInput(TypedDict):
    """Input that a result lacks: sites of a table in a region, or else a fragment."""

    cause: str
    since: str | None
    table: NotRequired[str]
    region: NotRequired[str]
    sites: NotRequired[list[str]]
    fragment: NotRequired[str]


@dataclass(slots=True)
class Row:
    """A result row. `id` is the hash of its key columns, and `time` is its result time."""

    id: str
    time: pd.Timestamp
    values: dict[str, Any]


@dataclass(slots=True)
class Alert(Row):
    """A change of the alert `id`. `stable` tells whether stable output caused it.

    `row_id` is the row's own id, which all subscribers agree on. It is None if the key has no tolerance.
    """

    type: AlertType
    stable: bool
    missing: list[MissingInput]
    row_id: str | None = None


@dataclass(frozen=True)
class Stable:
    """Final rows. Stable spans are contiguous."""

    start: pd.Timestamp | None
    end: pd.Timestamp | None
    rows: list[Row]


@dataclass(frozen=True)
class Version:
    """The result of a span over the input of one replica."""

    rows: list[Row]
    missing: list[MissingInput]


@dataclass(frozen=True)
class Tentative:
    """Rows over the input that has arrived. `rows` and `missing` are the unions over `versions`."""

    start: pd.Timestamp | None
    end: pd.Timestamp | None
    rows: list[Row]
    missing: list[MissingInput]
    versions: list[Version] = field(default_factory=list)


@dataclass(frozen=True)
class Undo:
    """Removes the tentative rows whose `time` is in the span."""

    start: pd.Timestamp | None
    end: pd.Timestamp | None


@dataclass(frozen=True)
class Status:
    """The state of the subscription, on a change and after a second without another event."""

    state: Literal["stable", "tentative", "correcting", "stalled"]
    missing: list[MissingInput]
    fallback: bool = False
    """Whether a fallback head supplies the tentative rows, because no chain of replicas is reachable."""


Event = Stable | Tentative | Undo | Status


def decode_event(columns: list[Column], event: JsonObject) -> Event:
    """Convert an event of the HTTP API."""
    if event["type"] == "status":
        return Status(event["state"], event["missing"], event.get("fallback", False))
    start, end = (None if event[name] is None else pd.Timestamp(event[name]) for name in ("from", "to"))
    if event["type"] == "undo":
        return Undo(start, end)
    rows = list(starmap(Row, decode_rows(columns, event["rows"])))
    if event["type"] == "stable":
        return Stable(start, end, rows)
    versions = [Version([rows[index] for index in indexes], missing) for indexes, missing in list_versions(event)]
    return Tentative(start, end, rows, event["missing"], versions)


def list_versions(event: JsonObject) -> list[tuple[Sequence[int], list[MissingInput]]]:
    """Return the row indexes and the missing input of each version of a tentative event, oldest first."""
    if "versions" not in event:
        return [(range(len(event["rows"])), event.get("missing", []))]
    return [(version["row_indexes"], version["missing"]) for version in event["versions"]]
