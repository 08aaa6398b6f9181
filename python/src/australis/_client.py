"""The entry point of the client."""

import json
import os
import re
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import asdict, replace
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self
from urllib.parse import quote

import pandas as pd
import yaml

from australis._alert_store import AlertStore
from australis._encoding import Rows, convert_to_frame, encode_columns
from australis._errors import AustralisError, QueryDroppedError
from australis._events import Alert, Event, decode_event
from australis._lease import RecordLease
from australis._lifecycle import AlertTiming
from australis._record import convert_to_astropy, fetch_stable_frontier, read_stable_frame
from australis._schema import QueryDescription, TableDescription, parse_columns, parse_query_description
from australis._sql_results import SqlResult, convert_result_to_frame, decode_sql_response
from australis._subscription import format_query_path, read_events
from australis._time import BEGINNING, END, TimeLike, convert_to_nanoseconds
from australis._transport import LOG, Transport
from australis._writer import Writer

if TYPE_CHECKING:
    from astropy.table import Table

_STREAM_VERSION_PATTERN = re.compile(r"stream_version=\d+$")
_DEFAULT_TIMEOUT_SECONDS = 60.0


class Client:
    """A thread-safe connection to the nodes at `urls`, in order of preference.

    A request is retried for `timeout` seconds. An established subscription is retried without a limit.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca_file: str | Path | None = None,
        timeout: float = _DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self._transport = Transport([urls] if isinstance(urls, str) else urls, token.strip(), ca_file, timeout)

    def execute_sql(self, sql: str) -> list[SqlResult]:
        """Run statements in order. After an `unavailable` error, any prefix of them may have taken effect."""
        version = self._transport.request_json("/v1/catalog")["version"]
        path = f"/v1/sql?catalog_version={version}"
        try:
            response = self._post_sql(path, sql)
        except AustralisError as error:
            confirmation = _STREAM_VERSION_PATTERN.search(error.message)
            if error.code != "conflict" or confirmation is None:
                raise
            response = self._post_sql(f"{path}&{confirmation.group()}", sql)
        return [
            SqlResult(result["message"], result["columns"], result["rows"], result.get("types"))
            for result in response["results"]
        ]

    def read_sql(self, sql: str) -> pd.DataFrame:
        """Return the rows of the last statement. `attrs["message"]` says up to which time its input was complete."""
        results = self.execute_sql(sql)
        if not results or not results[-1].columns:
            raise AustralisError("invalid", "the statements have run, but the last one returns no rows")
        return convert_result_to_frame(results[-1])

    def _post_sql(self, path: str, sql: str) -> dict[str, Any]:
        return self._transport.request_json(
            path,
            sql.encode(),
            idempotent=False,
            read_timeout=max(300, self._transport.timeout),
            decode_body=decode_sql_response,
        )

    def get_status(self, query: str | None = None) -> dict[str, Any]:
        """Return the status of the cluster, or of `query`, as in the HTTP API."""
        return self._transport.request_json("/v1/status" if query is None else f"{format_query_path(query)}/status")

    def describe_table(self, table: str) -> TableDescription:
        body = self._transport.request_json(f"/v1/tables/{quote(table, safe='')}")
        return TableDescription(body["name"], parse_columns(body), body["time_column"])

    def describe_query(self, query: str) -> QueryDescription:
        return parse_query_description(self._transport.request_json(format_query_path(query)))

    def load_reference_table(self, table: str, rows: Rows) -> None:
        """Load the whole content of a reference table."""
        description = self.describe_table(table)
        frame = convert_to_frame(description, rows)
        if isinstance(rows, Iterator) and len(frame) == 0:
            raise AustralisError("invalid", "rows is an empty or consumed iterator; pass [] to load an empty table")
        body = json.dumps({"columns": encode_columns(description, frame)})
        self._transport.request_json(f"/v1/tables/{quote(table, safe='')}/rows", body.encode(), read_timeout=60)

    def open_writer(
        self, table: str, streams: str | Sequence[str], *, start: TimeLike | None = None, has_all_rows: bool = False
    ) -> Writer:
        """Return a writer that begins at the boundary `start`, by default the start of `streams`.

        `has_all_rows` asserts that the caller sends all rows from `start` on, also those that a restored cluster has
        lost. It holds for a boundary that the program has stored, but not for one from the cluster's status.
        """
        names = [streams] if isinstance(streams, str) else streams
        boundary = convert_to_nanoseconds(start, BEGINNING)
        return Writer(self._transport, self.describe_table(table), names, boundary, has_all_rows)

    def subscribe_events(
        self, query: str, *, start: TimeLike | None = None, until: TimeLike | None = None
    ) -> Generator[Event, None, None]:
        """Yield the events of the result times `[start, until)`, until they are stable or the query ends."""
        description = self.describe_query(query)
        span = convert_to_nanoseconds(start, BEGINNING), convert_to_nanoseconds(until, END)
        with (
            RecordLease(self._transport, description, span[0]) as lease,
            closing(lease.track_events(read_events(self._transport, description, *span))) as events,
        ):
            for event in events:
                yield decode_event(description.columns, event)

    def subscribe_alerts(
        self,
        query: str,
        *,
        state_file: str | Path | None = None,
        start: TimeLike | None = None,
        until: TimeLike | None = None,
        withdraw_after: timedelta | None = None,
        forget_after: timedelta | None = None,
    ) -> Generator[Alert, None, None]:
        """Yield each alert's lifecycle: `new`, any `updated`, then `confirmed` or `withdrawn`.

        With `state_file`, a later call resumes where this one stopped, and ignores `start`. A `new` is never yielded
        twice; any other change is yielded again unless the caller has asked for the next one. An alert is withdrawn
        when the stable record is `withdraw_after` past its result time without its id, and an id may be forgotten
        `forget_after` later than its last row. Both default to the bounds that the query's plan and key give.
        """
        description = self.describe_query(query)
        end = convert_to_nanoseconds(until, END)
        timing = overrides = AlertTiming(
            _convert_duration("withdraw_after", withdraw_after), _convert_duration("forget_after", forget_after)
        )
        has_reported_unbounded_delay = False
        with (
            closing(AlertStore(state_file, description, convert_to_nanoseconds(start, BEGINNING))) as store,
            RecordLease(
                self._transport, description, store.frontier, store.sync_state if state_file else None
            ) as lease,
            closing(
                lease.track_events(read_events(self._transport, description, store.frontier, end, includes_timing=True))
            ) as events,
        ):
            yield from store.deliver_pending()
            try:
                for event in events:
                    if event["type"] == "alert_timing":
                        timing = _resolve_timing(event, overrides)
                        if timing.withdrawal_delay_nanos is None and not has_reported_unbounded_delay:
                            has_reported_unbounded_delay = True
                            _report_unbounded_delay(query)
                    is_last = convert_to_nanoseconds(event.get("to"), END) == end
                    yield from store.deliver_event(
                        event, replace(timing, withdrawal_delay_nanos=0) if is_last else timing
                    )
            except AustralisError as error:
                if isinstance(error, QueryDroppedError):
                    yield from store.withdraw_open_alerts()
                elif error.code == "not_found":
                    store.discard_start()
                raise

    def read_dataframe(
        self, query: str, *, start: TimeLike | None = None, until: TimeLike | None = None
    ) -> pd.DataFrame:
        """Return the stable record of `[start, until)`, and wait for it. `until` defaults to the stable frontier."""
        description = self.describe_query(query)
        end = fetch_stable_frontier(self._transport, query) if until is None else convert_to_nanoseconds(until, END)
        return read_stable_frame(self._transport, description, convert_to_nanoseconds(start, BEGINNING), end)

    def read_astropy_table(
        self, query: str, *, start: TimeLike | None = None, until: TimeLike | None = None
    ) -> "Table":
        """Like `read_dataframe`, with `Time` columns for timestamps and masks for NULL."""
        return convert_to_astropy(self.read_dataframe(query, start=start, until=until))

    def close(self) -> None:
        """Close the connections. Subscriptions in other threads end at their next event."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def connect(
    directory: str | Path | None = None,
    *,
    region: str | None = None,
    token: str | None = None,
    timeout: float = _DEFAULT_TIMEOUT_SECONDS,
) -> Client:
    """Create a client from a cluster directory: by default `$AUSTRALIS_CLUSTER`, else `.australis`.

    The nodes of `region` are preferred. `token` defaults to the first of `$AUSTRALIS_TOKEN_FILE`, `$AUSTRALIS_TOKEN`,
    and `client.token` or `admin.token` in the directory.
    """
    path = Path(directory or os.environ.get("AUSTRALIS_CLUSTER") or ".australis")
    if not (path / "cluster.yaml").is_file():
        raise AustralisError("not_found", f"{path} has no cluster.yaml; pass directory or set AUSTRALIS_CLUSTER")
    # BaseLoader keeps every scalar as text, including a region named 'no' or '01'.
    nodes = yaml.load((path / "cluster.yaml").read_bytes(), yaml.BaseLoader)["nodes"]
    if region is not None and all(node["region"] != region for node in nodes):
        raise AustralisError("not_found", f"the cluster has no region {region!r}")
    urls = [node["url"] for node in sorted(nodes, key=lambda node: node["region"] != region)]
    ca_file = path / "ca.crt" if urls[0].startswith("https:") else None
    if ca_file is not None and not ca_file.is_file():
        raise AustralisError("not_found", f"{path} has no ca.crt, which a cluster with https:// URLs needs")
    return Client(urls, _read_token(path) if token is None else token, ca_file=ca_file, timeout=timeout)


def _convert_duration(name: str, duration: timedelta | None) -> int | None:
    if duration is None:
        return None
    if (nanoseconds := pd.Timedelta(duration).value) < 0:
        raise AustralisError("invalid", f"{name} is negative: {duration}")
    return nanoseconds


def _resolve_timing(event: dict[str, Any], overrides: AlertTiming) -> AlertTiming:
    """Return the timing of an `alert_timing` event, with those of `overrides` that are not None."""
    return AlertTiming(**{name: event[name] if nanos is None else nanos for name, nanos in asdict(overrides).items()})


def _report_unbounded_delay(query: str) -> None:
    LOG.warning(
        "An alert of query %r is withdrawn only after all sessions that were open at its time have ended; to wait for "
        "a fixed time instead, pass withdraw_after",
        query,
    )


def _read_token(directory: Path) -> str:
    if token_file := os.environ.get("AUSTRALIS_TOKEN_FILE"):
        return Path(token_file).read_text()
    if token := os.environ.get("AUSTRALIS_TOKEN"):
        return token
    for name in ("client.token", "admin.token"):
        if (directory / name).exists():
            return (directory / name).read_text()
    raise AustralisError(
        "unauthorized", f"{directory} has no client.token or admin.token; pass token or set AUSTRALIS_TOKEN"
    )
