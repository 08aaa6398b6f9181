"""The values that subscriptions yield. A span is `[start, end)`; None is the beginning or the end of time."""

from dataclasses import dataclass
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
    """A change of the alert `id`. `stable` tells whether stable output caused it."""

    type: AlertType
    stable: bool
    missing: list[MissingInput]


@dataclass(frozen=True)
class Stable:
    """Final rows. Stable spans are contiguous."""

    start: pd.Timestamp | None
    end: pd.Timestamp | None
    rows: list[Row]


@dataclass(frozen=True)
class Tentative:
    """Rows over the input that has arrived."""

    start: pd.Timestamp | None
    end: pd.Timestamp | None
    rows: list[Row]
    missing: list[MissingInput]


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


Event = Stable | Tentative | Undo | Status


def decode_event(columns: list[Column], event: JsonObject) -> Event:
    """Convert an event of the HTTP API."""
    if event["type"] == "status":
        return Status(event["state"], event["missing"])
    start, end = (None if event[field] is None else pd.Timestamp(event[field]) for field in ("from", "to"))
    if event["type"] == "undo":
        return Undo(start, end)
    rows = list(starmap(Row, decode_rows(columns, event["rows"])))
    return Stable(start, end, rows) if event["type"] == "stable" else Tentative(start, end, rows, event["missing"])
