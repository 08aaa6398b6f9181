"""Sends the rows of streams as segments."""

from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from urllib.parse import quote

import numpy as np
import numpy.typing as npt
import orjson
import pandas as pd

from australis._encoding import Rows, convert_to_frame, convert_to_times, encode_columns
from australis._errors import AustralisError
from australis._iterator_buffer import IteratorBuffer
from australis._schema import TableDescription
from australis._time import END, TimeLike, convert_to_nanoseconds, create_timestamp, format_time
from australis._transport import Transport

_TARGET_VALUE_COUNT = 250_000
_TARGET_BODY_BYTES = 4 << 20
_MAX_CONCURRENT_REQUEST_COUNT = 4


class Writer:
    """Sends the rows of one or more streams of one region, in time order. Not thread-safe."""

    def __init__(
        self, transport: Transport, table: TableDescription, streams: Sequence[str], boundary: int, has_all_rows: bool
    ) -> None:
        if table.time_column is None:
            raise AustralisError("invalid", f"{table.name!r} is a reference table; use load_reference_table")
        self._transport = transport
        self._table = table
        self._time_column = table.time_column
        self._streams = list(streams)
        self._boundary = boundary
        self._has_all_rows = has_all_rows
        self._iterator_buffer = IteratorBuffer()

    @property
    def boundary(self) -> pd.Timestamp | None:
        """The time before which all rows are acknowledged. None before the first send and after `close_streams`."""
        return create_timestamp(self._boundary)

    def send_rows(self, rows: Rows, until: TimeLike | None = None) -> None:
        """Send all rows of the span `[boundary, until)`, in any order, and wait until they are durable.

        `until` defaults to one nanosecond after the latest row. After an error `boundary` is unchanged, and any
        part of the rows may be committed; repeating the call is safe. The exception is the code `trimmed`: the span
        is committed and `boundary` has advanced, but repeated rows could not be compared with the committed ones.
        """
        frame, times = self._sort_rows(convert_to_frame(self._table, self._iterator_buffer.read_rows(rows)))
        end = convert_to_nanoseconds(until, int(times[-1]) + 1 if len(times) else self._boundary)
        if self._boundary == END:
            raise AustralisError("conflict", "the streams are closed")
        if (earliest := min([end, *times[:1].tolist()])) < self._boundary:
            raise AustralisError(
                "invalid", f"{format_time(earliest)} is before the boundary {format_time(self._boundary)}"
            )
        if len(times) and times[-1] >= end:
            raise AustralisError("invalid", f"row time {format_time(times[-1])} is not before until={format_time(end)}")
        if end > self._boundary:
            self._send_span(frame, times, end)

    def send_boundary(self, until: TimeLike) -> None:
        """Declare that there are no further rows before `until`. Call it often while idle: queries wait for it."""
        self.send_rows([], until)

    def close_streams(self) -> None:
        """Close the streams permanently."""
        if self._boundary != END:
            self._send_span(pd.DataFrame(), np.empty(0, np.int64), END)

    def _sort_rows(self, frame: pd.DataFrame) -> tuple[pd.DataFrame, npt.NDArray[np.int64]]:
        if len(frame) == 0:
            return pd.DataFrame(), np.empty(0, np.int64)
        if self._time_column not in frame or (timestamps := convert_to_times(frame[self._time_column])).hasnans:
            raise AustralisError("invalid", f"column {self._time_column!r}: every row needs a time")
        frame = frame.assign(**{self._time_column: timestamps.to_numpy()})
        times = timestamps.to_numpy().view(np.int64)
        if timestamps.is_monotonic_increasing:
            return frame, times
        order = np.argsort(times, kind="stable")
        return frame.iloc[order], times[order]

    def _send_span(self, frame: pd.DataFrame, times: npt.NDArray[np.int64], end: int) -> None:
        """Advance the boundary to `end`. Overlap the encoding, transfer and commit of consecutive requests."""
        path = f"/v1/tables/{quote(self._table.name, safe='')}/segments"
        trimmed_errors: list[AustralisError] = []

        def send_body(body: bytes) -> None:
            try:
                self._transport.request_json(path, body)
            except AustralisError as error:
                if error.code != "trimmed":
                    raise
                trimmed_errors.append(error)

        requests: deque[Future[None]] = deque()
        with ThreadPoolExecutor(_MAX_CONCURRENT_REQUEST_COUNT) as executor:
            for body in self._encode_span(frame, times, self._boundary, end):
                if len(requests) == _MAX_CONCURRENT_REQUEST_COUNT:
                    requests.popleft().result()
                requests.append(executor.submit(send_body, body))
            for request in requests:
                request.result()
        self._boundary = end
        # Later spans begin at a boundary that was acknowledged to this writer.
        self._has_all_rows = True
        self._iterator_buffer.discard_rows()
        if trimmed_errors:
            raise trimmed_errors[0]

    def _encode_span(self, frame: pd.DataFrame, times: npt.NDArray[np.int64], start: int, end: int) -> Iterator[bytes]:
        """Yield one request body, or bisect the span if it is too large. Rows of equal time stay in one segment."""
        is_divisible = len(times) > 0 and times[0] < times[-1]
        if not is_divisible or len(frame) * len(self._table.columns) <= _TARGET_VALUE_COUNT:
            segment = {
                "streams": self._streams,
                "from": format_time(start),
                "to": format_time(end),
                "has_all_rows": self._has_all_rows,
                "columns": encode_columns(self._table, frame),
            }
            body = orjson.dumps({"segments": [segment]})
            if not is_divisible or len(body) <= _TARGET_BODY_BYTES:
                yield body
                return
        middle = int(max(times[len(times) // 2], times[0] + 1))
        index = int(np.searchsorted(times, middle))
        yield from self._encode_span(frame.iloc[:index], times[:index], start, middle)
        yield from self._encode_span(frame.iloc[index:], times[index:], middle, end)
