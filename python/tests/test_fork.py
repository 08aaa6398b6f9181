"""A client that a child process has inherited."""

import multiprocessing
from collections.abc import Callable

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
