"""Which node a client reads from."""

import itertools

import pytest
from fake_node import FRONTIER, START, NodeState, run_fake_nodes

from australis import AustralisError, Client, Stable, Status

MAX_EVENT_COUNT = 200


def test_subscriptions_of_one_client_leave_a_paused_node() -> None:
    with run_fake_nodes("paused", "healthy") as urls, Client(urls, "token") as client:
        transport = client._transport
        failed_indexes = [transport.node_index, transport.node_index]
        for index in failed_indexes:
            transport.replace_node(index)
        assert transport.node_index == 1


@pytest.mark.timeout(60)
def test_silent_nodes_cost_one_timeout(caplog: pytest.LogCaptureFixture) -> None:
    silent_states: list[NodeState] = ["paused"] * 25
    with run_fake_nodes(*silent_states, "healthy") as urls, Client(urls, "token") as client:
        assert client.describe_query("q").name == "q"
    assert len([record for record in caplog.records if record.name == "australis"]) == 1


@pytest.mark.parametrize("state", ["lacks_input", "lacks_replica", "has_fallback_head"])
def test_subscription_leaves_a_stalled_node(state: NodeState) -> None:
    with run_fake_nodes(state, "healthy") as urls, Client(urls, "token") as client:
        events = itertools.islice(client.subscribe_events("q"), MAX_EVENT_COUNT)
        assert any(isinstance(event, Stable) for event in events)


def test_subscription_keeps_its_node_if_every_node_is_stalled() -> None:
    with run_fake_nodes("lacks_input", "lacks_input") as urls, Client(urls, "token") as client:
        events = itertools.islice(client.subscribe_events("q"), 20)
        assert all(isinstance(event, Status) and event.missing for event in events)


def test_subscription_keeps_a_fallback_head_if_no_node_reaches_a_chain() -> None:
    with run_fake_nodes("has_fallback_head", "lacks_replica") as urls, Client(urls, "token") as client:
        events = itertools.islice(client.subscribe_events("q"), 20)
        assert all(isinstance(event, Status) and event.fallback for event in events)


def test_record_is_read_from_a_node_that_reaches_a_replica() -> None:
    with run_fake_nodes("lacks_replica", "healthy") as urls, Client(urls, "token") as client:
        assert client.read_dataframe("q")["n"].tolist() == [7]


def test_record_without_a_reachable_replica_is_an_error() -> None:
    with (
        run_fake_nodes("lacks_replica") as urls,
        Client(urls, "token", timeout=0.1) as client,
        pytest.raises(AustralisError, match="no replica of the record"),
    ):
        client.read_dataframe("q")


def test_record_that_ends_at_a_failure_reports_it() -> None:
    with run_fake_nodes("has_failed_query") as urls, Client(urls, "token") as client:
        for start in (None, FRONTIER):
            with pytest.raises(AustralisError, match="memory quota"):
                client.read_dataframe("q", start=start)
        assert client.read_dataframe("q", until=FRONTIER)["n"].tolist() == [7]


def test_span_before_the_start_of_the_query_ends() -> None:
    with run_fake_nodes("healthy") as urls, Client(urls, "token") as client:
        assert not list(itertools.islice(client.subscribe_events("q", until=START), 20))
