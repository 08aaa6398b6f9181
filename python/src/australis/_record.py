"""Reads the stable record into pandas and astropy."""

from contextlib import closing
from typing import TYPE_CHECKING

import pandas as pd

from australis._errors import AustralisError
from australis._lease import RecordLease
from australis._schema import JsonObject, QueryDescription, build_frame
from australis._stall_monitor import reaches_record
from australis._subscription import format_query_path, read_events
from australis._time import BEGINNING, END, convert_to_nanoseconds
from australis._transport import Transport

if TYPE_CHECKING:
    from astropy.table import Table

_CHUNK_ROW_COUNT = 16_384


def fetch_stable_frontier(transport: Transport, query: str) -> int:
    """Return the end of the record, or raise `unavailable` if it is unknown and `conflict` if it is a failure."""

    def require_replica(response: JsonObject) -> None:
        [status] = response["queries"]
        if not status.get("record_reachable", reaches_record(status)):
            raise AustralisError(
                "unavailable",
                f"no replica of the record of query {query!r} is reachable and current; the record may continue after "
                f"{status['stable_frontier'] or 'its start'}. Pass until to read the rows before that time",
            )

    [status] = transport.request_json(f"{format_query_path(query)}/status", validate_result=require_replica)["queries"]
    if failure := status.get("record_failure"):
        raise AustralisError(
            "conflict",
            f"the stable record ends at {status['stable_frontier'] or 'its start'}: {failure}; "
            "pass that time as until to read the rows before it",
        )
    return END if status["ended"] else convert_to_nanoseconds(status["stable_frontier"], BEGINNING)


def read_stable_frame(transport: Transport, query: QueryDescription, start: int, until: int) -> pd.DataFrame:
    chunks = []
    records: list[JsonObject] = []
    with (
        RecordLease(transport, query, start) as lease,
        closing(lease.track_events(read_events(transport, query, start, until, transport.timeout))) as events,
    ):
        for event in events:
            if event["type"] == "stable":
                records += [row["values"] for row in event["rows"]]
            if len(records) >= _CHUNK_ROW_COUNT:
                chunks.append(build_frame(query.columns, records))
                records.clear()
    if transport.closed:
        raise AustralisError("unavailable", "the client was closed before the record was complete")
    return pd.concat([*chunks, build_frame(query.columns, records)], ignore_index=True)


def convert_to_astropy(frame: pd.DataFrame) -> "Table":
    from astropy.table import Table

    timestamps = {name: frame[name].dt.tz_convert(None) for name in frame.select_dtypes("datetimetz").columns}
    return Table.from_pandas(frame.assign(**timestamps))
