"""A client that a child process has inherited."""

import multiprocessing
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from fake_node import FakeNode

from australis import AustralisError, Client

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


def run_in_child_process(action: Callable[[], object]) -> None:
    child = multiprocessing.get_context("fork").Process(target=action)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_child_process_opens_its_own_connection() -> None:
    with FakeNode("healthy") as node, Client(node.url, "token") as client:
        client.describe_query("q")
        run_in_child_process(lambda: client.describe_query("q"))
        client.describe_query("q")
    parent_port, child_port, later_parent_port = (port for port, _ in node.requests)
    assert child_port != parent_port == later_parent_port


def test_child_process_cannot_take_the_events_of_its_parent() -> None:
    with FakeNode("healthy") as node, Client(node.url, "token") as client:
        events = client.subscribe_events("q")
        next(events)

        def read_event() -> None:
            with pytest.raises(AustralisError, match="forked"):
                next(events)

        run_in_child_process(read_event)
        next(events)


FORKING_SUBSCRIBER = """
import os, sys
import australis
for alert in australis.Client(sys.argv[1], "token").subscribe_alerts("q", state_file=sys.argv[2]):
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
    sys.exit(0 if os.path.exists(sys.argv[2] + "-wal") else 1)
sys.exit(2)
"""


def test_exit_of_a_child_process_keeps_the_log_of_the_state_file(tmp_path: Path) -> None:
    with FakeNode("healthy") as node:
        subprocess.run(
            [sys.executable, "-c", FORKING_SUBSCRIBER, node.url, tmp_path / "state"],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            check=True,
            timeout=60,
        )
