"""HTTP servers on loopback that answer as a node does, so that a test sets each node's state."""

import json
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Literal

START = "2027-01-01T00:00:10Z"
FRONTIER = "2027-01-01T00:00:20Z"
COLUMNS = [{"name": "n", "type": "INT", "nullable": True}]
DESCRIPTION = {"id": 1, "first_id": 1, "name": "q", "columns": COLUMNS, "key": ["n"], "key_tolerances": []}
ROW = {"id": "0000000000000001", "time": START, "values": {"n": 7}}
MISSING_BY_STATE = {
    "lacks_input": [{"table": "t"}],
    "lacks_replica": [{"fragment": "q/stage-1"}],
    "has_fallback_head": [{"fragment": "q/stage-1"}],
}

NodeState = Literal["healthy", "paused", "lacks_input", "lacks_replica", "has_fallback_head", "has_failed_query"]


class FakeNode(ThreadingHTTPServer):
    """Serves the query `q`, whose record is `ROW` in `[START, FRONTIER)`."""

    def __init__(self, state: NodeState) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.state = state
        self.url = f"http://127.0.0.1:{self.server_port}"
        # The client's port and the path of each request.
        self.requests: list[tuple[int, str]] = []
        self.stopped = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def server_close(self) -> None:
        self.stopped.set()
        self.shutdown()
        super().server_close()


class RequestHandler(BaseHTTPRequestHandler):
    server: FakeNode
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.server.requests.append((self.client_address[1], self.path))
        if self.server.state == "paused":
            self.server.stopped.wait()
            self.close_connection = True
            return
        missing = [item | {"since": START, "cause": "absent"} for item in MISSING_BY_STATE.get(self.server.state, [])]
        status: dict[str, Any] = {"type": "status", "state": "stalled" if missing else "stable", "missing": missing}
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        if "/events" in self.path:
            if not missing:
                self.write_chunk({"type": "stable", "from": START, "to": FRONTIER, "rows": [ROW]})
            if self.server.state == "has_fallback_head":
                status |= {"state": "tentative", "fallback": True}
            while not self.server.stopped.wait(0.05):
                self.write_chunk(status)
        elif self.path.endswith("/status"):
            frontiers = dict.fromkeys(["stable_frontier", "live_frontier"], START if missing else FRONTIER)
            fragments = [] if self.server.state == "lacks_replica" else [{"stage": 0}]
            if self.server.state == "has_failed_query":
                status["record_failure"] = "memory quota exceeded"
            self.write_chunk(
                {"queries": [status | frontiers | {"ended": False, "stages": [{}], "fragments": fragments}]}
            )
        else:
            self.write_chunk(DESCRIPTION)
        self.wfile.write(b"0\r\n\r\n")

    def do_POST(self) -> None:
        self.server.requests.append((self.client_address[1], self.path))
        self.send_response(503 if self.server.state == "lacks_replica" else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def write_chunk(self, body: dict[str, Any]) -> None:
        line = json.dumps(body).encode() + b"\n"
        self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, format: str, *args: Any) -> None:
        """Log nothing."""


@contextmanager
def run_fake_nodes(*states: NodeState) -> Iterator[list[str]]:
    """Yield the URL of one node per state."""
    with ExitStack() as stack:
        yield [stack.enter_context(FakeNode(state)).url for state in states]
