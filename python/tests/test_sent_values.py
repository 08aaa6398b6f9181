"""A call that returns has committed exactly the rows and values that it was given."""

import itertools
import time
from collections.abc import Iterator
from datetime import UTC
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from astropy.table import QTable, Table
from astropy.time import Time
from astropy.utils.masked import Masked
from test_client import SECOND, START, create_table, read_values

from australis import AustralisError, Client
from australis._encoding import convert_to_times
from australis._time import convert_to_nanoseconds

SOURCE_ID = 5853498713190525697
TIMES = ["2027-01-01T00:00:00", "2027-01-01T00:00:01"]
MASKED_TABLE = QTable({"ts": TIMES, "id": Masked(np.array([SOURCE_ID, 1]), mask=[False, True])})
ROWS_BY_KIND = {
    "arrow": pa.table({"ts": TIMES, "id": [SOURCE_ID, None]}),
    "polars": pl.DataFrame({"ts": TIMES, "id": [SOURCE_ID, None]}),
    "sparse": pd.DataFrame(
        {
            "ts": TIMES,
            "id": pd.arrays.SparseArray(
                np.array([SOURCE_ID]), sparse_index=pd.arrays.SparseArray([1, 0]).sp_index, fill_value=np.nan
            ),
        }
    ),
    "masked_table": MASKED_TABLE,
    "masked_scalars": [dict(row) for row in MASKED_TABLE],
    "masked_constant": [{"ts": TIMES[0], "id": SOURCE_ID}, {"ts": TIMES[1], "id": np.ma.masked}],
}


def generate_rows() -> Iterator[dict[str, Any]]:
    return ({"ts": START + index * SECOND, "id": index} for index in range(3))


@pytest.mark.parametrize("kind", ROWS_BY_KIND)
def test_nullable_integers_keep_every_digit(client: Client, kind: str) -> None:
    writer = create_table(client, kind, "id BIGINT")
    writer.send_rows(ROWS_BY_KIND[kind])
    writer.close_streams()
    assert [row["id"] for row in read_values(client, f"{kind}_all")] == [SOURCE_ID, None]


@pytest.mark.parametrize("column_type", ["BIGINT", "DECIMAL(18, 0)", "VARCHAR"])
def test_integer_that_pandas_has_rounded_is_refused(client: Client, column_type: str) -> None:
    writer = create_table(client, f"rounded_{column_type[:3].lower()}", f"id {column_type}")
    frame = pd.DataFrame({"ts": TIMES, "id": [SOURCE_ID, None]})
    with pytest.raises(AustralisError, match="Int64"):
        writer.send_rows(frame)
    with pytest.raises(AustralisError, match="Int64"):
        writer.send_rows([{"ts": TIMES[0], "id": frame["id"][0]}])
    with pytest.raises(AustralisError, match="Int64"):
        writer.send_rows(frame.astype({"id": "category"}))


def test_generator_may_reuse_one_dict(client: Client) -> None:
    def update_row() -> Iterator[dict[str, Any]]:
        row: dict[str, Any] = {}
        for values in generate_rows():
            row.update(values)
            yield row

    writer = create_table(client, "reused_dict", "id BIGINT")
    writer.send_rows(update_row())
    writer.close_streams()
    assert [row["id"] for row in read_values(client, "reused_dict_all")] == [0, 1, 2]


def test_nan_of_a_nullable_dtype_is_null(client: Client) -> None:
    writer = create_table(client, "nullable_nan", "snr DOUBLE")
    values = pd.arrays.ArrowExtensionArray(pa.array([1.5, np.nan], from_pandas=False))
    writer.send_rows(pd.DataFrame({"ts": TIMES, "snr": values}))
    writer.close_streams()
    assert [row["snr"] for row in read_values(client, "nullable_nan_all")] == [1.5, None]


def test_time_without_a_zone_is_utc_after_one_with_an_offset(client: Client) -> None:
    writer = create_table(client, "mixed_zones", "id BIGINT")
    texts = ["2027-01-01T10:00:00+10:00", "2027-01-01T00:00:00", "2026-12-31 21:00-0300", "2027-01-01"]
    writer.send_rows([{"ts": text} for text in texts])
    writer.close_streams()
    assert [row["ts"] for row in read_values(client, "mixed_zones_all")] == [START] * len(texts)


def test_repeated_call_sends_the_rows_of_a_consumed_iterator(client: Client) -> None:
    writer = create_table(client, "repeated_iterator", "id BIGINT")
    rows = generate_rows()
    with pytest.raises(AustralisError, match="not before until"):
        writer.send_rows(rows, until=START)
    with pytest.raises(AustralisError, match="consumed"):
        writer.send_rows((row for row in rows), until=START + 3 * SECOND)
    writer.send_rows(rows, until=START + 3 * SECOND)
    writer.close_streams()
    assert [row["id"] for row in read_values(client, "repeated_iterator_all")] == [0, 1, 2]


def test_repeated_slice_of_an_iterator_is_refused(client: Client) -> None:
    writer = create_table(client, "sliced_iterator", "id BIGINT")
    rows = generate_rows()
    with pytest.raises(AustralisError, match="not before until"):
        writer.send_rows(itertools.islice(rows, 1), until=START)
    with pytest.raises(AustralisError, match="consumed"):
        writer.send_rows(itertools.islice(rows, 1))


def test_repeated_call_sends_the_rows_of_a_sized_iterator(client: Client) -> None:
    rows = generate_rows()

    class ProgressBar:
        def __iter__(self) -> Iterator[dict[str, Any]]:
            return rows

        def __len__(self) -> int:
            return 3

    writer = create_table(client, "sized_iterator", "id BIGINT")
    wrapper = ProgressBar()
    with pytest.raises(AustralisError, match="not before until"):
        writer.send_rows(wrapper, until=START)
    writer.send_rows(wrapper, until=START + 3 * SECOND)
    writer.close_streams()
    assert len(read_values(client, "sized_iterator_all")) == 3


def test_iterator_that_has_raised_is_refused(client: Client) -> None:
    def read_rows() -> Iterator[dict[str, Any]]:
        yield from generate_rows()
        raise OSError("the file cannot be read")

    writer = create_table(client, "failed_iterator", "id BIGINT")
    rows = read_rows()
    with pytest.raises(OSError, match="cannot be read"):
        writer.send_rows(rows)
    with pytest.raises(AustralisError, match="consumed"):
        writer.send_rows(rows, until=START + 9 * SECOND)


def test_consumed_iterator_loads_no_empty_reference_table(client: Client) -> None:
    client.execute_sql("CREATE REFERENCE TABLE iterated (id BIGINT)")
    rows = generate_rows()
    with pytest.raises(AustralisError, match="no such column"):
        client.load_reference_table("iterated", rows)
    with pytest.raises(AustralisError, match="consumed"):
        client.load_reference_table("iterated", rows)


def test_reference_table_is_reloaded_in_any_order(client: Client) -> None:
    client.execute_sql("CREATE REFERENCE TABLE reordered (id BIGINT)")
    rows = [{"id": 2}, {"id": None}, {"id": 1}]
    client.load_reference_table("reordered", pd.DataFrame(rows))
    client.load_reference_table("reordered", pd.DataFrame(rows[::-1]))
    with pytest.raises(AustralisError, match="other rows"):
        client.load_reference_table("reordered", [{"id": 2}, {"id": 0}, {"id": 1}])


def test_sparse_unsigned_integer_does_not_wrap(client: Client) -> None:
    writer = create_table(client, "sparse_unsigned", "id BIGINT, amount DOUBLE")
    values = pd.arrays.SparseArray(np.array([2**63 + 2048, 0], np.uint64))
    with pytest.raises(AustralisError, match="out of range"):
        writer.send_rows(pd.DataFrame({"ts": TIMES, "id": values}))
    writer.send_rows(pd.DataFrame({"ts": TIMES, "amount": values}))
    writer.close_streams()
    assert [row["amount"] for row in read_values(client, "sparse_unsigned_all")] == [2**63 + 2048, 0]


def test_float32_in_a_mapping_keeps_its_integer_value(client: Client) -> None:
    writer = create_table(client, "single_precision", "id BIGINT")
    writer.send_rows([{"ts": TIMES[0], "id": np.float32(2**30)}])
    writer.close_streams()
    assert [row["id"] for row in read_values(client, "single_precision_all")] == [2**30]


@pytest.mark.parametrize(
    ("index", "dtype"), list(enumerate(["<f4", ">f4", "Float32", "float[pyarrow]", "category", "Sparse[float32]"]))
)
def test_float32_column_is_a_decimal_by_its_shortest_text(client: Client, index: int, dtype: Any) -> None:
    writer = create_table(client, f"single_decimal_{index}", "dm DECIMAL(18, 6)")
    values = pd.Series(np.array([1234.56, np.nan], np.float32)).astype(dtype)
    writer.send_rows(pd.DataFrame({"ts": TIMES, "dm": values}))
    writer.close_streams()
    assert [str(row["dm"]) for row in read_values(client, f"single_decimal_{index}_all")] == ["1234.560000", "None"]


@pytest.mark.parametrize(("index", "text"), list(enumerate(["01/02/2027", "01.02.27", "010227", "12:00"])))
def test_ambiguous_boundary_is_refused(client: Client, index: int, text: str) -> None:
    writer = create_table(client, f"ambiguous_boundary_{index}", "id BIGINT")
    with pytest.raises(AustralisError, match="ISO 8601"):
        writer.send_boundary(text)


def test_datetimes_of_a_repeated_hour_are_distinct_instants() -> None:
    instants = pd.date_range("2025-10-25T22:00", periods=36, freq="10min", unit="ns").repeat(16)
    values = [instant.replace(tzinfo=UTC).astimezone(ZoneInfo("Europe/Berlin")) for instant in instants.to_pydatetime()]

    assert list(convert_to_times(pd.Series(values, dtype=object))) == list(instants)


@pytest.mark.parametrize("zone", ["UTC+3", "UTC +3", "GMT-03:00"])
def test_offset_after_a_zone_name_is_refused(zone: str) -> None:
    assert convert_to_nanoseconds("1970-01-01 03:00 +03:00", 1) == 0
    with pytest.raises(AustralisError, match="ISO 8601"):
        convert_to_nanoseconds(f"2027-01-08 12:00 {zone}", 0)


@pytest.mark.parametrize(
    "text", ["2027-01-08 12:00:00 AWST", "2027-01-08 12:00 EST", "2027-01-08T12:00:00.0000000001", "2027-13-01"]
)
def test_boundary_text_that_pandas_would_change_is_refused(text: str) -> None:
    with pytest.raises(AustralisError, match="not a timestamp"):
        convert_to_nanoseconds(text, 0)


@pytest.mark.parametrize(
    "text", ["19700101T000001.000000002", "1970/1/1 08:00:01.000000002 +0800", " 1970-01-01 00:00:01,000000002 UTC"]
)
def test_variants_of_iso_8601_keep_every_digit(text: str) -> None:
    assert convert_to_nanoseconds(text, 0) == 10**9 + 2


def test_now_does_not_depend_on_the_local_zone() -> None:
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TZ", "AWST-8")
            time.tzset()
            assert abs(convert_to_nanoseconds("now", 0) - time.time_ns()) < 3600 * 10**9
    finally:
        time.tzset()


def test_time_scalars_and_bytes_are_utc_instants(client: Client) -> None:
    writer = create_table(client, "time_scalars", "seen TIMESTAMP(9)")
    seen = Time(["2027-01-01T00:00:37.123456789"] * 2, scale="tai")
    seen[1] = np.ma.masked
    writer.send_rows(list(Table({"ts": np.array(TIMES, "S"), "seen": seen})))
    writer.close_streams()
    assert read_values(client, "time_scalars_all") == [
        {"ts": START, "seen": START + pd.Timedelta(123456789)},
        {"ts": START + SECOND, "seen": None},
    ]


def test_unsorted_fits_columns_are_sent(client: Client) -> None:
    writer = create_table(client, "fits_columns", "id BIGINT")
    writer.send_rows(pd.DataFrame({"ts": np.array(TIMES[::-1], "S"), "id": np.array([2, 1], ">i4")}))
    writer.close_streams()
    assert [row["id"] for row in read_values(client, "fits_columns_all")] == [1, 2]


def test_time_without_a_certain_instant_is_refused(client: Client) -> None:
    writer = create_table(client, "uncertain_times", "id BIGINT")
    leap_second = Time(["2016-12-31T23:59:60.5"])
    for value in ("today", pd.Period("2027-01-01"), leap_second[0], "2027-01-01T00:00:00.0000000001"):
        with pytest.raises(AustralisError, match=r"expected|leap second"):
            writer.send_rows([{"ts": value}])
    with pytest.raises(AustralisError, match="leap second"):
        writer.send_rows(Table({"ts": leap_second}))


def test_float_for_a_varchar_is_refused(client: Client) -> None:
    writer = create_table(client, "float_text", "id VARCHAR")
    frame = pd.DataFrame({"ts": TIMES, "id": [1207, None]})
    for rows in (frame, frame.astype({"id": "category"}), [{"ts": TIMES[0], "id": frame["id"][0]}]):
        with pytest.raises(AustralisError, match="Int64"):
            writer.send_rows(rows)
    writer.send_rows(frame.astype({"id": "Int64"}))
    writer.send_rows(pd.DataFrame({"ts": [START + 2 * SECOND], "id": [np.nan]}))
    writer.close_streams()
    assert [row["id"] for row in read_values(client, "float_text_all")] == ["1207", None, None]


def test_long_double_column_keeps_its_digits_in_a_decimal(client: Client) -> None:
    writer = create_table(client, "long_doubles", "mjd DECIMAL(18, 13)")
    writer.send_rows(pd.DataFrame({"ts": TIMES, "mjd": np.array(["58743.6287659368912", "nan"], np.longdouble)}))
    writer.close_streams()
    assert [str(row["mjd"]) for row in read_values(client, "long_doubles_all")] == ["58743.6287659368912", "None"]
