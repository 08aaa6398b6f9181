"""Encodes rows as the `columns` object of the HTTP API."""

import base64
import re
import sys
from collections.abc import Iterable, Mapping
from datetime import date
from typing import Any, Protocol, cast, runtime_checkable

import numpy as np
import pandas as pd

from australis._errors import AustralisError
from australis._schema import Column, JsonObject, TableDescription
from australis._time import normalize_time_text


@runtime_checkable
class ConvertibleTable(Protocol):
    """An astropy, Arrow or Polars table."""

    def to_pandas(self) -> pd.DataFrame: ...


Rows = pd.DataFrame | ConvertibleTable | Iterable[Mapping[str, Any]]

_NUMERIC_KINDS = {"BIGINT", "DECIMAL", "DOUBLE", "INT", "REAL"}
_FIRST_AMBIGUOUS_FLOAT = 2.0**53
# pandas reads these texts as a missing time.
_MISSING_TIME_TEXTS = {"", "nan", "nat"}
_ZONE_PATTERN = re.compile(r"\d[T ]\d.*[Z+-]")


def convert_to_frame(table: TableDescription, rows: Rows) -> pd.DataFrame:
    """Return `rows` with the column names of `table`, which are matched ignoring case."""
    if isinstance(rows, pd.DataFrame):
        frame = rows
    elif isinstance(rows, ConvertibleTable):
        frame = _convert_table(rows)
    elif isinstance(rows, Mapping):
        raise AustralisError("invalid", "rows is one mapping; pass a list of mappings or a DataFrame")
    else:
        # An inferred dtype would round the large integers of a column that has a None.
        frame = pd.DataFrame([copy_row(row) for row in rows], dtype=object)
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
    # pandas cannot reorder the big-endian columns of a FITS file.
    native_dtypes = {
        name: dtype.newbyteorder("=")
        for name, dtype in frame.dtypes.items()
        if isinstance(dtype, np.dtype) and not dtype.isnative
    }
    return frame.astype(native_dtypes) if native_dtypes else frame


def convert_to_times(values: "pd.Series[Any]") -> "pd.Series[pd.Timestamp]":
    """Return UTC timestamps in nanoseconds, without a zone. Numbers are refused, since their unit is unknown."""
    try:
        if values.dtype.kind != "M":
            values = _parse_times(values)
        times: pd.Series[pd.Timestamp] = values if values.dt.tz is None else values.dt.tz_convert(None)
        return times.dt.as_unit("ns")
    except (TypeError, ValueError) as error:
        raise AustralisError("invalid", f"column {values.name!r}: {error}") from error


def encode_columns(table: TableDescription, frame: pd.DataFrame) -> JsonObject:
    """Encode a result of `convert_to_frame`. None, NaN, NaT and NA become NULL."""
    return {column.name: _encode_column(column, frame[column.name]) for column in table.columns if column.name in frame}


def _parse_times(values: "pd.Series[Any]") -> "pd.Series[Any]":
    """Parse texts that have a zone apart from the rest, to which pandas 2 would apply the latest offset."""
    values = pd.Series([_normalize_time(value) for value in values], values.index, object, values.name)
    has_zone = np.array([isinstance(value, str) and bool(_ZONE_PATTERN.search(value)) for value in values], bool)
    times = np.empty(len(values), "datetime64[ns]")
    for selection in (has_zone, ~has_zone):
        # The cache would confuse the two datetimes of a repeated hour, which compare equal.
        parsed = pd.to_datetime(values[selection], utc=True, format="ISO8601", cache=False)
        times[selection] = parsed.dt.tz_convert(None).dt.as_unit("ns").to_numpy()
    return pd.Series(times, index=values.index, name=values.name)


def _normalize_time(value: Any) -> str | date | np.datetime64 | None:
    """Refuse other objects, since pandas would parse their display text."""
    if isinstance(value, str | bytes):
        text = value.decode() if isinstance(value, bytes) else value
        return None if text.lower() in _MISSING_TIME_TEXTS else normalize_time_text(text)
    if isinstance(value, date | np.datetime64):
        return value
    if _is_astropy_time(value) and value.isscalar:
        return cast(np.datetime64, _convert_astropy_time(value)[()])
    if pd.api.types.is_scalar(value) and pd.isna(value):
        return None
    actual = "numbers" if pd.api.types.is_number(value) else type(value).__name__
    raise ValueError(f"expected datetimes or ISO 8601 text, not {actual}")


def _is_astropy_time(value: object) -> bool:
    module = sys.modules.get("astropy.time")
    return module is not None and isinstance(value, module.Time)


def _convert_astropy_time(time: Any) -> np.ndarray[Any, Any]:
    """Return the UTC instants of a `Time`, with NaT for masked ones."""
    from astropy.time import ScaleValueError

    try:
        return np.where(time.mask, np.datetime64("NaT", "ns"), np.asarray(time.utc.datetime64))
    except (ValueError, ScaleValueError) as error:
        raise AustralisError("invalid", f"a Time is a leap second or has no UTC timestamp: {error}") from error


def copy_row(row: Mapping[str, Any]) -> dict[str, Any]:
    """Return a copy in which each masked scalar of NumPy or astropy is None, or its value if its mask is not set."""
    try:
        values = dict(row)
    except (TypeError, ValueError) as error:
        raise AustralisError("invalid", f"a row is a {type(row).__name__}; expected a mapping") from error
    for name, value in values.items():
        if isinstance(value, np.ndarray) and value.ndim == 0 and hasattr(value, "mask"):
            values[name] = None if value.mask else _get_unmasked_array(value)[()]
    return values


def _get_unmasked_array(values: Any) -> np.ndarray[Any, Any]:
    return np.asarray(getattr(values, "unmasked", values), dtype=values.dtype.newbyteorder("="))


def _convert_table(table: Any) -> pd.DataFrame:
    if hasattr(table, "itercols"):
        return _convert_astropy_table(table)
    # By default, Arrow converts an integer column that has a null to float64. Polars passes the option on to Arrow.
    uses_arrow = any(base.__module__.partition(".")[0] in ("polars", "pyarrow") for base in type(table).__mro__)
    frame: pd.DataFrame = table.to_pandas(integer_object_nulls=True) if uses_arrow else table.to_pandas()
    return frame


def _convert_astropy_table(table: Any) -> pd.DataFrame:
    """Repair `Table.to_pandas`, which ignores the scale of a `Time` and rounds masked integers above 2**53."""
    times = {name: _convert_astropy_time(column) for name, column in table.columns.items() if _is_astropy_time(column)}
    frame: pd.DataFrame = table.to_pandas(index=False)
    for name, column in table.columns.items():
        if name in times:
            frame[name] = times[name]
        elif isinstance(column, np.ndarray) and hasattr(column, "mask") and column.dtype.kind in "iu":
            mask = np.broadcast_to(column.mask, column.shape).copy()
            frame[name] = pd.arrays.IntegerArray(_get_unmasked_array(column), mask)
    return frame


def _encode_column(column: Column, values: "pd.Series[Any]") -> JsonObject | list[str | None]:
    if isinstance(values.array, pd.arrays.SparseArray):
        values = pd.Series(_convert_to_dense(values.array), name=values.name)
    if column.kind == "TIMESTAMP":
        times = convert_to_times(values)
        return _pack_array("timestamp", times.to_numpy().astype("<i8"), times)
    needs_digits = column.kind not in ("DOUBLE", "REAL")
    if needs_digits and _has_ambiguous_float(values):
        raise AustralisError(
            "invalid", f"column {column.name!r}: a float of 2**53 or more has lost digits; use the dtype Int64"
        )
    if column.kind == "VARCHAR" and _has_float(values):
        raise AustralisError(
            "invalid", f"column {column.name!r}: the text of a float is ambiguous; use the dtype Int64 or string"
        )
    if column.kind == "DECIMAL" and _is_single_precision(values):
        # As in a cast, a float32 stands for its shortest text. That of the equal float64 has further digits.
        singles = values.to_numpy(np.float32, na_value=np.nan)
        return [None if np.isnan(value) else _format_value(column, value) for value in singles]
    is_long_double = values.dtype.kind == "f" and getattr(values.dtype, "itemsize", 0) > 8
    if column.kind in _NUMERIC_KINDS and values.dtype.kind == "f" and not (needs_digits and is_long_double):
        # In a nullable or Arrow dtype, NaN is not missing.
        floats = pd.Series(values.to_numpy("<f8", na_value=np.nan))
        return _pack_array("float64", floats.to_numpy("<f8", na_value=0), floats)
    if column.kind in _NUMERIC_KINDS and values.dtype.kind in "iu" and str(values.dtype).lower()[:6] != "uint64":
        return _pack_array("int64", values.to_numpy("<i8", na_value=0), values)
    return [
        None if is_null else _format_value(column, value)
        for value, is_null in zip(values.tolist(), values.isna().tolist(), strict=True)
    ]


def _convert_to_dense(sparse: Any) -> Any:
    """Replace `SparseArray.to_dense`, which fails or rounds if integers have a missing fill value."""
    if sparse.sp_values.dtype.kind not in "iu":
        return np.asarray(sparse, sparse.sp_values.dtype if sparse.sp_values.dtype.kind == "f" else None)
    is_fill_missing = pd.isna(sparse.fill_value)
    integers = np.full(len(sparse), 0 if is_fill_missing else sparse.fill_value, sparse.sp_values.dtype)
    mask = np.full(len(sparse), is_fill_missing)
    integers[sparse.sp_index.indices] = sparse.sp_values
    mask[sparse.sp_index.indices] = False
    return pd.arrays.IntegerArray(integers, mask)


def _is_single_precision(values: "pd.Series[Any]") -> bool:
    dtype = values.dtype.categories.dtype if isinstance(values.dtype, pd.CategoricalDtype) else values.dtype
    return dtype.kind == "f" and getattr(dtype, "itemsize", None) in (2, 4)


def _has_float(values: "pd.Series[Any]") -> bool:
    return values.dtype.kind in "fO" and any(
        isinstance(value, float | np.floating) and not np.isnan(value) for value in values.tolist()
    )


def _has_ambiguous_float(values: "pd.Series[Any]") -> bool:
    if values.dtype.kind == "O":
        return any(
            isinstance(value, float | np.floating) and abs(float(value)) >= _FIRST_AMBIGUOUS_FLOAT
            for value in values.tolist()
        )
    return values.dtype.kind == "f" and bool((values.abs() >= _FIRST_AMBIGUOUS_FLOAT).any())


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
    if column.kind in ("BIGINT", "INT") and isinstance(value, np.floating) and value.is_integer():
        # The shortest text that identifies a float32 can be that of another integer.
        return str(int(value))
    return str(value)
