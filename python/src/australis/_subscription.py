"""Reads a query's events as JSON, and resumes at another node after a failure."""

import io
import json
import math
import os
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing
from urllib.parse import quote, urlencode

import orjson
from urllib3.exceptions import HTTPError

from australis._errors import AustralisError, QueryDroppedError
from australis._held_versions import HeldVersions
from australis._schema import JsonObject, QueryDescription, parse_query_description
from australis._stall_monitor import StallMonitor, lacks_replica
from australis._time import BEGINNING, END, convert_to_nanoseconds, format_time
from australis._transport import LOG, RETRY_DELAY_SECONDS, Transport, is_transient

# A node sends an event at least once a second.
_SILENCE_TIMEOUT_SECONDS = 2.5


def format_query_path(query: str) -> str:
    return f"/v1/queries/{quote(query, safe='')}"


def format_cursor(query: QueryDescription, position: int) -> str:
    return f"{'' if position == BEGINNING else format_time(position)}@{query.first_id or query.id}"


def read_events(
    transport: Transport,
    query: QueryDescription,
    start: int,
    until: int,
    timeout: float = math.inf,
    includes_timing: bool = False,
) -> Generator[JsonObject, None, None]:
    """Yield the events of `[start, until)` until that span is stable, or `transport` is closed.

    Raises `unavailable` on a connection failure after `timeout` seconds without stable output. With
    `includes_timing`, an `alert_timing` event precedes the stable events to which it applies.
    """
    process_id = os.getpid()
    with (
        closing(HeldVersions()) as held_versions,
        closing(_read_connections(transport, query, start, until, timeout, held_versions, includes_timing)) as events,
    ):
        for event in events:
            yield event
            require_same_process(process_id)


def require_same_process(process_id: int) -> None:
    if os.getpid() != process_id:
        raise AustralisError("invalid", f"the subscription belongs to process {process_id}, which has forked")


def _read_connections(
    transport: Transport,
    query: QueryDescription,
    start: int,
    until: int,
    timeout: float,
    held_versions: HeldVersions,
    includes_timing: bool,
) -> Generator[JsonObject, None, None]:
    frontier = start
    deadline = time.monotonic() + timeout
    while frontier < until and not transport.closed:
        node_index = transport.node_index
        attempt_time = time.monotonic()
        try:
            with closing(
                _read_connection(transport, node_index, query, frontier, until, held_versions, includes_timing)
            ) as events:
                for event in events:
                    if transport.closed:
                        return
                    if event["type"] == "alert_timing":
                        yield event
                    elif event["type"] == "status":
                        if time.monotonic() > deadline and lacks_replica(event):
                            raise AustralisError("unavailable", "the node reaches no replica of a fragment")
                        yield event
                    elif convert_to_nanoseconds(event["from"], BEGINNING) < until:
                        end = _clip_event(event, until)
                        if event["type"] == "stable":
                            frontier = end
                            deadline = time.monotonic() + timeout
                        if event["type"] != "undo":
                            yield from held_versions.merge_event(event)
                        if frontier == until:
                            return
                    elif event["type"] == "stable":
                        # The record begins at or after `until`.
                        return
        except (AustralisError, HTTPError) as error:
            if not is_transient(error):
                raise
            if time.monotonic() > deadline:
                raise AustralisError("unavailable", f"cannot read query {query.name!r}: {error}") from error
            LOG.warning("Resuming query %r at the next node: %s", query.name, error)
            yield {"type": "status", "state": "stalled", "missing": []}
            transport.replace_node(node_index)
            time.sleep(max(0, attempt_time + RETRY_DELAY_SECONDS - time.monotonic()))


def _read_connection(
    transport: Transport,
    node_index: int,
    query: QueryDescription,
    start: int,
    until: int,
    held_versions: HeldVersions,
    includes_timing: bool,
) -> Generator[JsonObject, None, None]:
    path = format_query_path(query.name)
    body = transport.open_response(node_index, path, _SILENCE_TIMEOUT_SECONDS).json()
    described = parse_query_description(body)
    is_older = described.id < (query.first_id or query.id)
    if not is_older and not query.is_same_query(described):
        raise AustralisError("not_found", f"query {query.name!r} was dropped")
    parameters = {"from": format_cursor(query, start)}
    if until != END:
        parameters["until"] = str(format_time(until))
    if includes_timing:
        parameters["alert_timing"] = "true"
    # A DECIMAL must not pass through a float, so fractional numbers then stay text until their column is decoded.
    has_decimals = any(column.type.startswith("DECIMAL") for column in query.columns)
    with closing(
        transport.open_response(node_index, f"{path}/events?{urlencode(parameters)}", _SILENCE_TIMEOUT_SECONDS)
    ) as response:
        if is_older:
            # A node with a current catalog would have refused the cursor.
            raise AustralisError("unavailable", f"the node has a stale catalog with an earlier query {query.name!r}")
        starts_by_id = {
            version["id"]: convert_to_nanoseconds(version.get("from"), BEGINNING)
            for version in body.get("versions", [])
        }
        held_versions.begin_connection(described.id, starts_by_id)
        stall_monitor = StallMonitor(transport, node_index, f"{path}/status", start)
        for line in _split_lines(response.stream(None)):
            event = json.loads(line, parse_float=str) if has_decimals else orjson.loads(line)
            if event["type"] == "error":
                error_type = QueryDroppedError if event.get("dropped") else AustralisError
                raise error_type(event["code"], event["message"])
            yield event
            if (successor_index := stall_monitor.find_successor(event)) is not None:
                transport.replace_node(node_index, successor_index)
                raise AustralisError("unavailable", "this node lacks output of the query that another node has")
    raise AustralisError("unavailable", "the node closed the event stream")


def _split_lines(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Yield each complete line as soon as it has arrived."""
    fragments: list[bytes] = []
    for chunk in chunks:
        for fragment in io.BytesIO(chunk):
            fragments.append(fragment)
            if fragment.endswith(b"\n"):
                yield b"".join(fragments)
                fragments.clear()


def _clip_event(event: JsonObject, until: int) -> int:
    """Remove the part of `event` from `until` on, and return the end of its span."""
    end = convert_to_nanoseconds(event["to"], END)
    if end > until:
        event["to"] = format_time(until)
        event["rows"] = [row for row in event.get("rows", []) if convert_to_nanoseconds(row["time"], END) < until]
        # Rows are ordered by time, so the remaining ones keep their indexes.
        for version in event.get("versions", []):
            version["row_indexes"] = [index for index in version["row_indexes"] if index < len(event["rows"])]
    return min(end, until)
