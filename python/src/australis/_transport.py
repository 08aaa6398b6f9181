"""HTTP requests with failover between nodes."""

import io
import json
import logging
import ssl
import time
from collections.abc import Sequence
from ipaddress import ip_address
from pathlib import Path

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, SSLError

from australis._errors import AustralisError
from australis._schema import JsonObject

LOG = logging.getLogger("australis")
RETRY_DELAY_SECONDS = 0.2
_CONNECT_TIMEOUT_SECONDS = 3.0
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
        self._node_index = 0
        self._pool = urllib3.PoolManager(
            headers={"Authorization": f"Bearer {token}"},
            ca_certs=None if ca_file is None else str(ca_file),
            maxsize=_POOL_SIZE,
            retries=False,
            blocksize=_BLOCK_BYTES,
        )

    def request_json(
        self, path: str, body: bytes | None = None, *, idempotent: bool = True, read_timeout: float = 10
    ) -> JsonObject:
        """GET `path`, or POST `body`, for up to `timeout` seconds. Only an `idempotent` request is sent twice."""
        deadline = time.monotonic() + self.timeout
        tls_failure_count = 0
        while True:
            node_index = self._node_index
            try:
                result: JsonObject = self._send_request(node_index, path, body, read_timeout).json()
                return result
            except (AustralisError, HTTPError) as error:
                if not is_transient(error):
                    raise
                self._node_index = (node_index + 1) % len(self._urls)
                tls_failure_count = tls_failure_count + 1 if _is_certificate_error(error) else 0
                can_retry = idempotent or isinstance(error, ConnectTimeoutError)
                if not can_retry or self.closed or tls_failure_count == len(self._urls) or time.monotonic() > deadline:
                    raise AustralisError("unavailable", f"{self._urls[node_index]}{path}: {error}") from error
                LOG.warning("Retrying %s, which failed at %s: %s", path, self._urls[node_index], error)
                time.sleep(RETRY_DELAY_SECONDS)

    def open_response(self, path: str, read_timeout: float) -> urllib3.BaseHTTPResponse:
        """GET `path` from the current node, once, without reading the body."""
        return self._send_request(self._node_index, path, None, read_timeout)

    def select_next_node(self) -> None:
        self._node_index = (self._node_index + 1) % len(self._urls)

    def close(self) -> None:
        self.closed = True
        self._pool.clear()

    def _send_request(
        self, node_index: int, path: str, body: bytes | None, read_timeout: float
    ) -> urllib3.BaseHTTPResponse:
        # The connect timeout also limits each write, so a large body goes in blocks that a slow link can carry in time.
        response = self._pool.request(
            "GET" if body is None else "POST",
            self._urls[node_index] + path,
            body=None if body is None else io.BytesIO(body),
            headers={**self._pool.headers, "Content-Length": str(len(body or b""))},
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
