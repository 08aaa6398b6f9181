"""Keeps a query's retention from trimming what a subscriber has not processed."""

import secrets
import sys
import time
from collections.abc import Callable, Generator
from contextlib import closing
from threading import Event, Thread
from typing import Self
from urllib.parse import urlencode

from urllib3.exceptions import HTTPError

from australis._errors import AustralisError
from australis._schema import JsonObject, QueryDescription
from australis._subscription import format_cursor, format_query_path
from australis._time import END, convert_to_nanoseconds
from australis._transport import LOG, Transport, is_transient

# The node that serves the events leases their start for one period, so a short read needs no request.
_FIRST_RENEWAL_DELAY_SECONDS = 1.0
_RENEWAL_PERIOD_SECONDS = 3.0
_REQUEST_TIMEOUT_SECONDS = 5.0
_CLOSE_TIMEOUT_SECONDS = 2.0


class RecordLease:
    """Renews a lease in a thread, also while the caller is blocked or its node fails.

    `sync_state` makes the caller's position durable. With it, the lease moves only to synced positions, and outlasts
    this object until it expires, so that the next run finds its position even after a power loss.
    """

    def __init__(
        self, transport: Transport, query: QueryDescription, position: int, sync_state: Callable[[], None] | None = None
    ) -> None:
        self._transport = transport
        self._query = query
        self._position = position
        self._sync_state = sync_state
        self._next_sync_seconds = time.monotonic()
        self._is_resumable = sync_state is not None
        self._reader_id = secrets.randbelow(10**18)
        self._node_index: int | None = None
        self._stop_request = Event()
        self._thread = Thread(target=self._renew_until_stopped, daemon=True)

    def track_events(self, events: Generator[JsonObject, None, None]) -> Generator[JsonObject, None, None]:
        """Yield `events`, and move the lease past each stable one when the caller asks for the next."""
        with closing(events):
            for event in events:
                yield event
                if event["type"] == "stable":
                    self._advance_position(convert_to_nanoseconds(event["to"], END))

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        # A position that the cluster refuses would hold the record for as long as a supervisor repeats it.
        if isinstance(error, AustralisError) and error.code in ("not_found", "conflict"):
            self._is_resumable = False
        self._stop_request.set()
        # A daemon thread does not run while the interpreter exits, so the lease then expires.
        if not sys.is_finalizing():
            self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _advance_position(self, position: int) -> None:
        if self._sync_state is not None:
            if time.monotonic() < self._next_sync_seconds:
                return
            self._sync_state()
            self._next_sync_seconds = time.monotonic() + _RENEWAL_PERIOD_SECONDS
        self._position = position

    def _renew_until_stopped(self) -> None:
        delay = _FIRST_RENEWAL_DELAY_SECONDS
        while not self._stop_request.wait(delay) and not self._transport.closed:
            self._send_position(self._position)
            delay = _RENEWAL_PERIOD_SECONDS
        if self._is_resumable:
            self._send_position(self._position)
        elif self._node_index is not None:
            self._send_position(END)

    def _send_position(self, position: int) -> None:
        """Try one node. After a failure the next request goes to another, but the client's other requests do not."""
        node_index = self._transport.node_index if self._node_index is None else self._node_index
        self._node_index = node_index
        cursor = "end" if position == END else format_cursor(self._query, position)
        path = (
            f"{format_query_path(self._query.name)}/lease?{urlencode({'reader_id': self._reader_id, 'from': cursor})}"
        )
        try:
            self._transport.post_once(node_index, path, _REQUEST_TIMEOUT_SECONDS)
        except (AustralisError, HTTPError) as error:
            LOG.debug("Cannot renew the lease on query %r: %s", self._query.name, error)
            if is_transient(error) and not self._stop_request.is_set():
                self._node_index = self._transport.find_successor(node_index)
