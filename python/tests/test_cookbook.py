"""The cookbook's alert on a real cluster, with six site agents that send unaligned 4 s blocks in real time."""

import json
import random
import shlex
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from local_cluster import REPOSITORY, LocalCluster, run_cluster, wait_until
from test_faults import Subscriber, read_json_lines

import australis

COOKBOOK = REPOSITORY / "examples/cookbook/network"
REGIONS_BY_SITE = {"north": "r01", "west": "r01", "south": "r02", "ridge": "r02", "east": "r03", "low": "r03"}
BLOCK_SECONDS = 4
PHASE_BURST_COUNT = 50
BURST_COUNT = 4 * PHASE_BURST_COUNT

PYTHON_SUBSCRIBER = """
import australis, json, sys
for alert in australis.connect(sys.argv[1], region="r01").subscribe_alerts("full_alert", state_file=sys.argv[2]):
    change = {"type": alert.type, "id": alert.id, "stable": alert.stable, "values": alert.values}
    print(json.dumps(change, default=str), flush=True)
"""


@dataclass(frozen=True)
class Hit:
    site: str
    epoch_seconds: float
    values: dict[str, float]


def format_epoch_seconds(seconds: float) -> str:
    return pd.Timestamp(round(seconds * 1e6), unit="us", tz="UTC").isoformat()


def create_burst(index: int, epoch_seconds: float, generator: random.Random) -> list[Hit]:
    """Return one hit per site. Sites differ in time, DM, S/N and position, also across sky cells and RA 0."""
    return [
        Hit(
            site,
            epoch_seconds + generator.uniform(0, 0.04),
            {
                "dm": 100 + 8 * index + generator.uniform(-2, 2),
                "snr": generator.uniform(10, 50),
                "ra": (index % 20 * 18 + generator.uniform(-0.15, 0.15)) % 360,
                "dec": index // 20 * 10 - 45 + generator.uniform(-0.15, 0.15),
            },
        )
        for site in REGIONS_BY_SITE
    ]


def count_bursts(changes: list[dict[str, Any]], change_type: str) -> Counter[int]:
    """Count the changes of one type by the burst index that their DM encodes."""
    return Counter(round((change["values"]["dm"] - 100) / 8) for change in changes if change["type"] == change_type)


def send_blocks(cluster: LocalCluster, site: str, offset: float, hits: list[Hit], stop: threading.Event) -> None:
    """Run the site's agent until `stop` is set. At the end of each block, write its hits and a marker."""
    options = ["--stream", site, "--region", REGIONS_BY_SITE[site], "--marker", '{"boundary"', "--close"]
    with subprocess.Popen(cluster.build_command("ingest", "hits", *options), stdin=subprocess.PIPE, text=True) as agent:
        assert agent.stdin is not None
        start, end = 0.0, time.time() // BLOCK_SECONDS * BLOCK_SECONDS + offset
        while not stop.wait(end - time.time()):
            for hit in hits.copy():
                if hit.site == site and start <= hit.epoch_seconds < end:
                    print(json.dumps({"ts": format_epoch_seconds(hit.epoch_seconds)} | hit.values), file=agent.stdin)
            print(json.dumps({"boundary": format_epoch_seconds(end)}), file=agent.stdin, flush=True)
            start, end = end, end + BLOCK_SECONDS
        agent.stdin.close()
        try:
            assert agent.wait(timeout=120) == 0
        finally:
            agent.kill()


@pytest.fixture
def network() -> Iterator[LocalCluster]:
    """A cluster with the cookbook's tables, two more sites and an empty catalogue."""
    with run_cluster("--wan", "ring") as cluster, australis.connect(cluster.directory) as client:
        client.execute_sql(f"""{(COOKBOOK / "tables.sql").read_text()};
            CREATE STREAM 'west' INTO hits WITH (region = 'r01');
            CREATE STREAM 'ridge' INTO hits WITH (region = 'r02')""")
        client.open_writer("sources", "curator").close_streams()
        yield cluster


def test_full_alert_triggers_once_per_burst_through_a_split_a_kill_and_a_replacement(
    network: LocalCluster, tmp_path: Path
) -> None:
    recipe = (COOKBOOK / "full-alert.sql").read_text()
    trigger_file, command_file, python_file = (tmp_path / name for name in ("triggers", "command", "python"))
    trigger = f"cat >> {shlex.quote(str(trigger_file))}"
    generator = random.Random(11)
    hits: list[Hit] = []

    def inject_bursts(phase: int) -> None:
        """Schedule the bursts of `phase` over one block length, so that they meet every offset between the sites."""
        start = time.time() + 0.5
        for index in range(PHASE_BURST_COUNT):
            burst_time = start + index * BLOCK_SECONDS / PHASE_BURST_COUNT
            hits.extend(create_burst(phase * PHASE_BURST_COUNT + index, burst_time, generator))

    def wait_for_changes(change_type: str, burst_count: int, paths: list[Path]) -> None:
        def is_complete() -> bool:
            assert [subscriber.process.poll() for subscriber in subscribers] == [None, None]
            return all(len(count_bursts(read_json_lines(path), change_type)) >= burst_count for path in paths)

        wait_until(is_complete)

    def wait_for_triggers(phase: int) -> None:
        wait_for_changes("new", (phase + 1) * PHASE_BURST_COUNT, [trigger_file, python_file])

    with ExitStack() as cleanup:
        client = cleanup.enter_context(australis.connect(network.directory, region="r01"))
        client.execute_sql(recipe)
        executor = cleanup.enter_context(ThreadPoolExecutor(len(REGIONS_BY_SITE)))
        stop = threading.Event()
        cleanup.callback(stop.set)
        agents = [
            executor.submit(send_blocks, network, site, index * BLOCK_SECONDS / len(REGIONS_BY_SITE), hits, stop)
            for index, site in enumerate(REGIONS_BY_SITE)
        ]
        command_options = ["--region=r01", "--from=beginning", f"--state={tmp_path}/command.state", "--exec", trigger]
        subscribers = [
            Subscriber(network.build_command("subscribe", "full_alert", *command_options), command_file),
            Subscriber([sys.executable, "-c", PYTHON_SUBSCRIBER, network.directory, tmp_path / "state"], python_file),
        ]
        for subscriber in subscribers:
            cleanup.callback(subscriber.kill_process)

        inject_bursts(0)
        wait_for_triggers(0)

        network.run_command("cluster", "split", "r01,r02", "r03")
        inject_bursts(1)
        wait_for_triggers(1)
        # These alerts are still tentative, so only the state files connect them to their corrections.
        for subscriber in subscribers:
            subscriber.restart_process()
        network.run_command("cluster", "heal")

        inject_bursts(2)
        network.run_command("cluster", "kill", "r01-n01")
        wait_for_triggers(2)
        network.run_command("cluster", "restart", "r01-n01")

        inject_bursts(3)
        time.sleep(BLOCK_SECONDS)
        replacement = recipe.replace("CREATE QUERY", "CREATE OR REPLACE QUERY")
        [result] = client.execute_sql(replacement.replace("WITH (", "WITH (retention = '365d', ", 1))
        assert result.message.startswith("replaced")
        wait_for_triggers(3)
        wait_for_changes("confirmed", BURST_COUNT, [command_file, python_file])
        # The stored positions are now in the second version.
        for subscriber in subscribers:
            subscriber.restart_process()
        stop.set()
        for agent in agents:
            agent.result()
        exit_codes = [subscriber.process.wait() for subscriber in subscribers]

    expected = Counter(range(BURST_COUNT))
    for path in (trigger_file, command_file, python_file):
        print(path.name, dict(Counter(change["type"] for change in read_json_lines(path))))
    assert count_bursts(read_json_lines(trigger_file), "new") == expected
    assert count_bursts(read_json_lines(python_file), "new") == expected
    assert exit_codes == [0, 0]
    for path in (command_file, python_file):
        changes = read_json_lines(path)
        first_rows = {change["id"]: change["values"] for change in changes if change["type"] == "new"}
        stable_rows = {change["id"]: change["values"] for change in changes if change["type"] == "confirmed"}
        assert stable_rows.keys() == first_rows.keys()
        assert not count_bursts(changes, "withdrawn")
        assert {values["site_count"] for values in stable_rows.values()} == {len(REGIONS_BY_SITE)}
        moved_count = sum(first_rows[alert_id]["ts"] != values["ts"] for alert_id, values in stable_rows.items())
        print(path.name, f"{moved_count} alerts were confirmed with another site's time")
        assert moved_count > 0
