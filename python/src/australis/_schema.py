"""Descriptions of tables and queries, and the conversion of JSON values to Python and pandas types."""

import base64
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from fractions import Fraction
from typing import Any

import pandas as pd

from australis._time import parse_times

JsonObject = dict[str, Any]

_SECONDS_BY_UNIT = {"H": 3600, "M": 60, "S": 1}


def parse_interval(text: str) -> pd.Timedelta:
    # pandas does not parse signed components, as in PT-1M-0.5S.
    seconds = sum(Fraction(number) * _SECONDS_BY_UNIT[unit] for number, unit in re.findall(r"(-?[\d.]+)([HMS])", text))
    return pd.Timedelta(int(seconds * 10**9), unit="ns")


_PARSERS_BY_KIND: dict[str, Callable[[Any], Any]] = {
    "BINARY": base64.b64decode,
    "DECIMAL": Decimal,
    "DOUBLE": float,
    "INTERVAL": parse_interval,
    "REAL": float,
    "TIMESTAMP": pd.Timestamp,
}

_DTYPES_BY_KIND = {
    "BIGINT": "Int64",
    "BOOLEAN": "boolean",
    "DOUBLE": "float64",
    "INT": "Int32",
    "INTERVAL": "timedelta64[ns]",
    "REAL": "float32",
    "VARCHAR": "string",
}


@dataclass(frozen=True)
class Column:
    """A column. `type` is SQL text, such as `TIMESTAMP(6)`."""

    name: str
    type: str
    nullable: bool

    @property
    def kind(self) -> str:
        """The type's name without parameters."""
        return "ARRAY" if self.type.endswith(" ARRAY") else self.type.partition("(")[0]


@dataclass(frozen=True)
class TableDescription:
    """A table. A reference table has no `time_column`."""

    name: str
    columns: list[Column]
    time_column: str | None


@dataclass(frozen=True)
class KeyTolerance:
    """How far rows of one alert may differ in one column, or in the two of a sky position.

    `limit` is decimal text: nanoseconds for a time, degrees for a sky position, else the column's unit.
    """

    columns: list[str]
    limit: str


@dataclass(frozen=True)
class QueryDescription:
    """A query. `key` names the columns that identify an alert.

    `id` is that of the current version and is never reused. `first_id` is that of the first version, or None for `id`.
    """

    id: int
    name: str
    columns: list[Column]
    key: list[str]
    key_tolerances: list[KeyTolerance] = field(default_factory=list)
    first_id: int | None = None

    def is_same_query(self, other: "QueryDescription") -> bool:
        """Return whether both describe versions of one query. A replacement can only make a column NOT NULL."""
        if self.first_id and other.first_id:
            has_same_ids = self.first_id == other.first_id
        else:
            # Ids increase, and a name has one query at a time, so only the id ranges of one query's versions overlap.
            has_same_ids = max(self.first_id or self.id, other.first_id or other.id) <= min(self.id, other.id)
        return (
            has_same_ids
            and (self.name, self.key, self.key_tolerances) == (other.name, other.key, other.key_tolerances)
            and [(column.name, column.type) for column in self.columns]
            == [(column.name, column.type) for column in other.columns]
        )


def parse_columns(body: JsonObject) -> list[Column]:
    return [Column(column["name"], column["type"], column["nullable"]) for column in body["columns"]]


def parse_query_description(body: JsonObject) -> QueryDescription:
    """Convert a description of the HTTP API or of a state file. That of a version 1 file lacks the last two fields."""
    tolerances = [KeyTolerance(item["columns"], item["limit"]) for item in body.get("key_tolerances", [])]
    return QueryDescription(
        body["id"], body["name"], parse_columns(body), body["key"], tolerances, body.get("first_id")
    )


def decode_rows(columns: list[Column], rows: list[JsonObject]) -> Iterator[tuple[str, pd.Timestamp, dict[str, Any]]]:
    """Return the fields of a `Row` for each row of the HTTP API."""
    result_time_texts = [row["time"] for row in rows]
    result_times = list(parse_times(result_time_texts))
    decoded = [row["values"].copy() for row in rows]
    for column in columns:
        name = column.name
        if column.kind == "TIMESTAMP":
            texts = [record[name] for record in decoded]
            # A pd.Timestamp is the most expensive value to create, and one column usually equals the result time.
            times = result_times if texts == result_time_texts else list(parse_times(texts))
            for record, time in zip(decoded, times, strict=True):
                record[name] = None if record[name] is None else time
        elif parse_value := _find_parser(column):
            for record in decoded:
                if (value := record[name]) is not None:
                    record[name] = parse_value(value)
    return zip([row["id"] for row in rows], result_times, decoded, strict=True)


def build_frame(columns: list[Column], records: list[JsonObject]) -> pd.DataFrame:
    """Convert the `values` objects of rows to a DataFrame whose dtypes depend only on `columns`."""
    series = {}
    for column in columns:
        values = [record[column.name] for record in records]
        if column.kind == "TIMESTAMP":
            series[column.name] = pd.Series(parse_times(values))
            continue
        if parse_value := _find_parser(column):
            values = [None if value is None else parse_value(value) for value in values]
        series[column.name] = pd.Series(values, dtype=_DTYPES_BY_KIND.get(column.kind, "object"))
    return pd.DataFrame(series)


def _find_parser(column: Column) -> Callable[[Any], Any] | None:
    if column.kind != "ARRAY":
        return _PARSERS_BY_KIND.get(column.kind)
    parse_element = _find_parser(Column(column.name, column.type.removesuffix(" ARRAY"), nullable=True))
    if parse_element is None:
        return None
    return lambda elements: [None if element is None else parse_element(element) for element in elements]
