"""Encodes rows as the `columns` object of the HTTP API."""

import base64
from collections.abc import Iterable, Mapping
from typing import Any, Protocol, runtime_checkable

import numpy as np
import pandas as pd

from australis._errors import AustralisError
from australis._schema import Column, JsonObject, TableDescription


@runtime_checkable
class ConvertibleTable(Protocol):
    """An astropy, Arrow or Polars table."""

    def to_pandas(self) -> pd.DataFrame: ...


Rows = pd.DataFrame | ConvertibleTable | Iterable[Mapping[str, Any]]

_NUMERIC_KINDS = {"BIGINT", "DECIMAL", "DOUBLE", "INT", "REAL"}


def convert_to_frame(table: TableDescription, rows: Rows) -> pd.DataFrame:
    """Return `rows` with the column names of `table`, which are matched ignoring case."""
    if isinstance(rows, pd.DataFrame):
        frame = rows
    elif isinstance(rows, ConvertibleTable):
        frame = _convert_astropy_table(rows) if hasattr(rows, "itercols") else rows.to_pandas()
    elif isinstance(rows, Mapping):
        raise AustralisError("invalid", "rows is one mapping; pass a list of mappings or a DataFrame")
    else:
        # An inferred dtype would round the large integers of a column that has a None.
        frame = pd.DataFrame(list(rows), dtype=object)
    names = {column.name.lower(): column.name for column in table.columns}
    index_names = [name for name in frame.index.names if str(name).lower() in names and name not in frame.columns]
    if index_names:
        frame = frame.reset_index(index_names)
    for name in frame.columns:
        if str(name).lower() not in names:
            raise AustralisError("invalid", f"column {name!r}: table {table.name!r} has no such column")
    frame = frame.rename(columns=lambda name: names[str(name).lower()])
    if frame.columns.has_duplicates:
        raise AustralisError("invalid", f"column {frame.columns[frame.columns.duplicated()][0]!r} appears twice")
    return frame


def convert_to_times(values: "pd.Series[Any]") -> "pd.Series[pd.Timestamp]":
    """Return UTC timestamps in nanoseconds, without a zone. Numbers are refused, since their unit is unknown."""
    try:
        if values.dtype.kind != "M":
            if any(pd.api.types.is_number(value) for value in values.dropna()):
                raise ValueError("expected datetimes or ISO 8601 text, not numbers")
            values = pd.to_datetime(values, utc=True, format="ISO8601")
        times: pd.Series[pd.Timestamp] = values if values.dt.tz is None else values.dt.tz_convert(None)
        return times.dt.as_unit("ns")
    except (TypeError, ValueError) as error:
        raise AustralisError("invalid", f"column {values.name!r}: {error}") from error


def encode_columns(table: TableDescription, frame: pd.DataFrame) -> JsonObject:
    """Encode a result of `convert_to_frame`. None, NaN, NaT and NA become NULL."""
    return {column.name: _encode_column(column, frame[column.name]) for column in table.columns if column.name in frame}


def _convert_astropy_table(table: Any) -> pd.DataFrame:
    """Repair `Table.to_pandas`, which ignores the scale of a `Time` and rounds masked integers above 2**53."""
    from astropy.time import Time

    frame: pd.DataFrame = table.to_pandas(index=False)
    for name, column in table.columns.items():
        if isinstance(column, Time):
            frame[name] = pd.Series(np.asarray(column.utc.datetime64)).mask(frame[name].isna())
        elif isinstance(column, np.ma.MaskedArray) and column.dtype.kind in "iu":
            values = np.asarray(column, dtype=column.dtype.newbyteorder("="))
            frame[name] = pd.arrays.IntegerArray(values, np.ma.getmaskarray(column))
    return frame


def _encode_column(column: Column, values: "pd.Series[Any]") -> JsonObject | list[str | None]:
    if column.kind == "TIMESTAMP":
        times = convert_to_times(values)
        return _pack_array("timestamp", times.to_numpy().astype("<i8"), times)
    if column.kind in _NUMERIC_KINDS and values.dtype.kind == "f":
        return _pack_array("float64", values.to_numpy("<f8", na_value=0), values)
    if column.kind in _NUMERIC_KINDS and values.dtype.kind in "iu" and str(values.dtype).lower()[:6] != "uint64":
        return _pack_array("int64", values.to_numpy("<i8", na_value=0), values)
    return [
        None if is_null else _format_value(column, value)
        for value, is_null in zip(values.tolist(), values.isna().tolist(), strict=True)
    ]


def _pack_array(encoding: str, array: np.ndarray[Any, Any], values: "pd.Series[Any]") -> JsonObject:
    packed = {encoding: base64.b64encode(array.tobytes()).decode()}
    if values.hasnans:
        packed["nulls"] = base64.b64encode(values.isna().to_numpy().tobytes()).decode()
    return packed


def _format_value(column: Column, value: object) -> str:
    if isinstance(value, str):
        return value
    if isinstance(value, bytes):
        # FITS and HDF5 tables hold text as bytes.
        return value.decode()
    if not pd.api.types.is_scalar(value):
        raise AustralisError("invalid", f"column {column.name!r}: expected {column.type}, not {type(value).__name__}")
    return str(value)
