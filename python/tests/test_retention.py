"""Subscribers of a query that has a retention."""

import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import patch
from urllib.parse import parse_qs, urlsplit

import pytest
from fake_node import FRONTIER, START, FakeNode
from local_cluster import wait_until

from australis import AustralisError, Client, _lease
from australis._time import END, convert_to_nanoseconds

START_CURSOR = "2027-01-01T00:00:10+00:00@1"
FRONTIER_CURSOR = "2027-01-01T00:00:20+00:00@1"


@pytest.fixture(autouse=True)
def shorten_renewal_period(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_lease, "_FIRST_RENEWAL_DELAY_SECONDS", 0.01)
    monkeypatch.setattr(_lease, "_RENEWAL_PERIOD_SECONDS", 0.01)
    monkeypatch.setattr(_lease, "_CLOSE_TIMEOUT_SECONDS", None)


@pytest.fixture
def node() -> Iterator[FakeNode]:
    with FakeNode("healthy") as running_node:
        yield running_node


def list_leases(node: FakeNode) -> list[str]:
    return [parse_qs(urlsplit(path).query)["from"][0] for _, path in node.requests if "/lease" in path]


def test_lease_follows_the_processed_events_and_is_released(node: FakeNode) -> None:
    with Client(node.url, "token") as client, closing(client.subscribe_events("q", start=START)) as events:
        next(events)
        lease_count = len(list_leases(node))
        wait_until(lambda: len(list_leases(node)) > lease_count + 1)
        assert set(list_leases(node)) == {START_CURSOR}
        next(events)
        wait_until(lambda: FRONTIER_CURSOR in list_leases(node))
    assert list_leases(node)[-1] == "end"


def test_blocked_subscriber_renews_at_another_node(node: FakeNode) -> None:
    with (
        FakeNode("healthy") as other_node,
        Client([node.url, other_node.url], "token") as client,
        closing(client.subscribe_events("q", start=START)) as events,
    ):
        next(events)
        node.state = "lacks_replica"
        wait_until(lambda: START_CURSOR in list_leases(other_node))


def test_lease_of_a_state_file_outlasts_its_subscription(node: FakeNode, tmp_path: Path) -> None:
    with Client(node.url, "token") as client:
        alerts = client.subscribe_alerts("q", state_file=tmp_path / "state", start=START)
        next(alerts)
        alerts.close()
    assert list_leases(node)[-1] == START_CURSOR


def test_leased_position_survives_the_loss_of_the_write_ahead_log(node: FakeNode, tmp_path: Path) -> None:
    def read_events(*arguments: object, **options: object) -> Iterator[object]:
        yield {"type": "stable", "from": START, "to": FRONTIER, "rows": []}
        wait_until(lambda: FRONTIER_CURSOR in list_leases(node))
        shutil.copy(tmp_path / "state", tmp_path / "copy")

    with Client(node.url, "token") as client, patch("australis._client.read_events", read_events):
        assert not list(client.subscribe_alerts("q", state_file=tmp_path / "state", start=START))
    with closing(sqlite3.connect(tmp_path / "copy")) as database:
        [(frontier,)] = database.execute("SELECT frontier FROM subscription")
    assert frontier == convert_to_nanoseconds(FRONTIER, END)


def test_refused_start_is_not_kept_but_an_expired_position_is(node: FakeNode, tmp_path: Path) -> None:
    def refuse_start(*arguments: object) -> Iterator[object]:
        yield from ()
        raise AustralisError("not_found", "the record is retained from a later time")

    def read_first_alert(start: str) -> None:
        with closing(client.subscribe_alerts("q", state_file=tmp_path / "state", start=start)) as alerts:
            next(alerts)

    def read_expired_record() -> None:
        with patch("australis._subscription._read_connection", refuse_start), pytest.raises(AustralisError):
            list(client.subscribe_alerts("q", state_file=tmp_path / "state", start="2020-01-01"))

    with Client(node.url, "token") as client:
        read_expired_record()
        read_first_alert(START)
        assert list_leases(node)[-1] == START_CURSOR
        read_expired_record()
        read_first_alert(START)
        assert list_leases(node)[-1] == FRONTIER_CURSOR
