"""HTTP requests with failover between nodes."""

import io
import json
import logging
import os
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from ipaddress import ip_address
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Thread

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, SSLError

from australis._errors import AustralisError
from australis._schema import JsonObject
from australis._tls import create_tls_context

LOG = logging.getLogger("australis")
RETRY_DELAY_SECONDS = 0.2
_CONNECT_TIMEOUT_SECONDS = 3.0
_PROBE_INTERVAL_SECONDS = 0.05
_POOL_SIZE = 16
_BLOCK_BYTES = 64 << 10


class Transport:
    """Sends each request to the node that answered last, and to the next one after a failure. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | Path | None, timeout: float) -> None:
        if not urls:
            raise AustralisError("invalid", "urls is empty")
        if not (token.isascii() and token.isprintable()):
            raise AustralisError("invalid", "token has characters other than printable ASCII")
        for url in urls:
            _require_tls_beyond_loopback(url)
        self.timeout = timeout
        self.closed = False
        self._urls = [url.rstrip("/") for url in urls]
        self.node_index = 0
        self._create_pool = partial(
            urllib3.PoolManager,
            headers={"Authorization": f"Bearer {token}"},
            ssl_context=None if ca_file is None else create_tls_context(Path(ca_file)),
            maxsize=_POOL_SIZE,
            retries=False,
            blocksize=_BLOCK_BYTES,
        )
        self._pool_with_process_id = self._create_pool(), os.getpid()

    def request_json(
        self,
        path: str,
        body: bytes | None = None,
        *,
        idempotent: bool = True,
        read_timeout: float = 10,
        validate_result: Callable[[JsonObject], None] | None = None,
        decode_body: Callable[[bytes], JsonObject] = json.loads,
    ) -> JsonObject:
        """GET `path`, or POST `body`, for up to `timeout` seconds. Only an `idempotent` request is sent twice.

        An error of `validate_result` counts as an error of the node.
        """
        deadline = time.monotonic() + self.timeout
        tls_failure_count = 0
        while True:
            node_index = self.node_index
            try:
                result = decode_body(self._send_request(node_index, path, body, read_timeout).data)
                if validate_result is not None:
                    validate_result(result)
                return result
            except (AustralisError, HTTPError) as error:
                if not is_transient(error):
                    raise
                self.replace_node(node_index)
                tls_failure_count = tls_failure_count + 1 if _is_certificate_error(error) else 0
                can_retry = idempotent or isinstance(error, ConnectTimeoutError) or _is_certificate_error(error)
                if not can_retry or self.closed or tls_failure_count == len(self._urls) or time.monotonic() > deadline:
                    raise AustralisError("unavailable", f"{self._urls[node_index]}{path}: {error}") from error
                LOG.warning("Retrying %s, which failed at %s: %s", path, self._urls[node_index], error)
                time.sleep(RETRY_DELAY_SECONDS)

    def open_response(self, node_index: int, path: str, read_timeout: float) -> urllib3.BaseHTTPResponse:
        """GET `path` from one node, once, without reading the body."""
        return self._send_request(node_index, path, None, read_timeout)

    def post_once(self, node_index: int, path: str, read_timeout: float) -> None:
        """POST an empty body to one node."""
        self._send_request(node_index, path, b"", read_timeout).drain_conn()

    def replace_node(self, failed_index: int, successor_index: int | None = None) -> None:
        """Leave the node `failed_index`, unless another thread has. The default successor is the next that answers."""
        if self.node_index != failed_index:
            return
        if successor_index is None:
            successor_index = self.find_successor(failed_index)
        if self.node_index == failed_index:
            self.node_index = successor_index

    def find_successor(self, failed_index: int) -> int:
        """Return the next node that answers, or else the next node."""
        successor_index = self.find_node(self.list_other_nodes(failed_index), "/healthz", lambda _: True)
        return (failed_index + 1) % len(self._urls) if successor_index is None else successor_index

    def list_other_nodes(self, node_index: int) -> list[int]:
        """Return the indexes of the other nodes, beginning after `node_index`."""
        return [(node_index + offset) % len(self._urls) for offset in range(1, len(self._urls))]

    def find_node(self, node_indexes: list[int], path: str, is_acceptable: Callable[[JsonObject], bool]) -> int | None:
        """Return the first node to give an acceptable response to `path`.

        The nodes are asked in order, in overlapping groups that double, so that a silent region costs no timeout.
        """
        results: SimpleQueue[int | None] = SimpleQueue()

        def probe_node(node_index: int) -> None:
            with suppress(AustralisError, HTTPError, ValueError):
                if is_acceptable(self.open_response(node_index, path, _CONNECT_TIMEOUT_SECONDS).json()):
                    results.put(node_index)
                    return
            results.put(None)

        started_count = failed_count = 0
        while started_count < len(node_indexes):
            for node_index in node_indexes[started_count : 2 * started_count + 1]:
                Thread(target=probe_node, args=(node_index,), daemon=True).start()
                started_count += 1
            timeout = _PROBE_INTERVAL_SECONDS if started_count < len(node_indexes) else _CONNECT_TIMEOUT_SECONDS
            with suppress(Empty):
                while failed_count < started_count:
                    if (result := results.get(timeout=timeout)) is not None:
                        return result
                    failed_count += 1
        return None

    def close(self) -> None:
        self.closed = True
        self._get_pool().clear()

    def _get_pool(self) -> urllib3.PoolManager:
        """Return the pool of this process. On an inherited connection, it could read the response of another."""
        if self._pool_with_process_id[1] != os.getpid():
            self._pool_with_process_id = self._create_pool(), os.getpid()
        return self._pool_with_process_id[0]

    def _send_request(
        self, node_index: int, path: str, body: bytes | None, read_timeout: float
    ) -> urllib3.BaseHTTPResponse:
        pool = self._get_pool()
        # The connect timeout also limits each write, so a large body goes in blocks that a slow link can carry in time.
        response = pool.request(
            "GET" if body is None else "POST",
            self._urls[node_index] + path,
            body=None if body is None else io.BytesIO(body),
            headers={**pool.headers, "Content-Length": str(len(body or b""))},
            timeout=urllib3.Timeout(connect=_CONNECT_TIMEOUT_SECONDS, read=read_timeout),
            preload_content=False,
            redirect=False,
        )
        if response.status == 200:
            return response
        try:
            error = json.loads(response.data)
            code, message = error["code"], error["message"]
        except (ValueError, KeyError, TypeError):
            code = "unavailable" if response.status >= 500 else "invalid"
            message = f"HTTP status {response.status} without an Australis error body"
        raise AustralisError(code, message)


def is_transient(error: AustralisError | HTTPError) -> bool:
    """Return whether another attempt, at any node, can succeed."""
    return not isinstance(error, AustralisError) or error.code == "unavailable"


def _is_certificate_error(error: Exception) -> bool:
    return isinstance(error, SSLError) and any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)


def _require_tls_beyond_loopback(url: str) -> None:
    parts = urllib3.util.parse_url(url)
    try:
        is_loopback = ip_address((parts.host or "").strip("[]")).is_loopback
    except ValueError:
        is_loopback = parts.host == "localhost"
    if parts.scheme != "https" and not (parts.scheme == "http" and is_loopback):
        raise AustralisError("invalid", f"URL {url!r} must begin with https://, or with http:// for a loopback host")
