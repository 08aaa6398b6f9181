"""Alerts of the command line and of the Python client through a split, restarts and a node failure."""

import itertools
import json
import os
import shlex
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pandas as pd
import yaml
from local_cluster import REPOSITORY, LocalCluster, wait_until

import australis
from australis import Client, Stable, Tentative, Undo

START = pd.Timestamp("2027-01-01", tz="UTC")
SECOND = pd.Timedelta(seconds=1)

SCRIPT = """
CREATE TABLE pulses (ts TIMESTAMP(6) NOT NULL, name VARCHAR, snr INT) WITH (time_column = 'ts');
CREATE STREAM 'near' INTO pulses WITH (region = 'r01');
CREATE STREAM 'far' INTO pulses WITH (region = 'r03');
CREATE QUERY transients WITH (key = 'name', regions = 'r01,r02') AS
SELECT name, MAX(snr) AS snr FROM TABLE(SESSION(TABLE pulses PARTITION BY name, DESCRIPTOR(ts), INTERVAL '2' SECOND))
GROUP BY name, window_start, window_end HAVING MIN(snr) > 0
"""

# Each transient has one pulse at the near site. These are the offset in seconds and the snr of a pulse at the far site.
FAR_PULSES = {"unchanged": (0, 10), "moved": (1, 5), "brighter": (0, 20), "vetoed": (0, -1)}

PYTHON_SUBSCRIBER = """
import australis, datetime, json, sys
client = australis.connect(sys.argv[1], region="r01")
for alert in client.subscribe_alerts("transients", state_file=sys.argv[2], withdraw_after=datetime.timedelta(0, 30)):
    print(json.dumps({"type": alert.type, "stable": alert.stable, "values": alert.values}), flush=True)
"""


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


class Subscriber:
    """A subscriber process whose runs append to one output file."""

    def __init__(self, command: list[str | Path], output_file: Path) -> None:
        self.command = command
        self.output_file = output_file
        self.process = self._start_process()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        assert self.process.poll() is None
        self.kill_process()
        self.process = self._start_process()

    def _start_process(self) -> subprocess.Popen[bytes]:
        environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")}
        with self.output_file.open("ab") as output:
            return subprocess.Popen(self.command, stdout=output, env=environment)


class LiveSource:
    """Sends one second of event time per call, so that queries have deadlines while a test waits."""

    def __init__(self, writer: australis.Writer) -> None:
        self.writer = writer
        self.time = START

    def send_pulses(self, names: list[str]) -> pd.Timestamp:
        """Send one pulse per name and return their time."""
        time, self.time = self.time, self.time + SECOND
        self.writer.send_rows([{"ts": time, "name": name, "snr": 10} for name in names], until=self.time)
        return time

    def send_until(self, condition: Callable[[], bool]) -> None:
        wait_until(lambda: self.send_pulses([]) and condition())


def has_change(paths: list[Path], change_type: str, name: str) -> bool:
    return all(
        any((line["type"], line["values"]["name"]) == (change_type, name) for line in read_json_lines(path))
        for path in paths
    )


def connect_to_region_only(cluster: LocalCluster, region: str) -> Client:
    """A split does not apply to an HTTP client, which would otherwise retry at the nodes beyond it."""
    nodes = yaml.safe_load((cluster.directory / "cluster.yaml").read_bytes())["nodes"]
    urls = [node["url"] for node in nodes if node["region"] == region]
    token = (cluster.directory / "admin.token").read_text().strip()
    return Client(urls, token, ca_file=cluster.directory / "ca.crt", timeout=600)


def test_each_transient_triggers_once_through_a_split_and_restarts(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    client.execute_sql(SCRIPT)
    trigger_file, *output_files = (tmp_path / name for name in ("triggers", "command-output", "python-output"))
    commands: list[list[str | Path]] = [
        cluster.build_command(
            "subscribe",
            "transients",
            "--region",
            "r01",
            "--withdraw-after=30s",
            "--state",
            tmp_path / "command.state",
            "--from=beginning",
            "--exec",
            f"cat >> {shlex.quote(str(trigger_file))}",
        ),
        [sys.executable, "-c", PYTHON_SUBSCRIBER, cluster.directory, tmp_path / "python.state"],
    ]
    near = LiveSource(client.open_writer("pulses", "near"))
    with ExitStack() as cleanup:
        executor = cleanup.enter_context(ThreadPoolExecutor())
        far = cleanup.enter_context(connect_to_region_only(cluster, "r03")).open_writer("pulses", "far")
        cleanup.callback(cluster.run_command, "cluster", "heal")
        subscribers = [Subscriber(command, path) for command, path in zip(commands, output_files, strict=True)]
        for subscriber in subscribers:
            cleanup.callback(subscriber.kill_process)

        def inject_transients(names: list[str]) -> pd.Timestamp:
            time = near.send_pulses(names)
            near.send_until(lambda: all(has_change([trigger_file, *output_files], "new", name) for name in names))
            return time

        far.send_boundary(START + 5 * SECOND)
        inject_transients(["$(before)"])
        near.send_until(lambda: near.time > START + 5 * SECOND and has_change(output_files, "confirmed", "$(before)"))

        cluster.run_command("cluster", "split", "r01,r02", "r03")
        time = inject_transients(list(FAR_PULSES))
        far_rows = [
            {"ts": time + offset * SECOND, "name": name, "snr": snr}
            for name, (offset, snr) in (FAR_PULSES | {"far only": (0, 7)}).items()
        ]
        # The span ends between the tentative and the stable result time of 'moved'.
        far_send = executor.submit(far.send_rows, far_rows, time + 2.5 * SECOND)
        for subscriber in subscribers:
            subscriber.restart_process()
        inject_transients(["after restart"])
        assert not far_send.done()

        cluster.run_command("cluster", "heal")
        near.send_until(lambda: far_send.done() and has_change(output_files, "confirmed", "unchanged"))
        far_send.result()
        inject_transients(["during correction"])
        for subscriber in subscribers:
            subscriber.restart_process()
        far.close_streams()
        near.send_until(lambda: has_change(output_files, "withdrawn", "vetoed"))
        inject_transients(["after correction"])
        near.writer.close_streams()
        assert [subscriber.process.wait() for subscriber in subscribers] == [0, 0]

    record = client.read_dataframe("transients").set_index("name")["snr"].to_dict()
    unchanged_names = ["$(before)", "unchanged", "moved", "after restart", "during correction", "after correction"]
    assert record == dict.fromkeys(unchanged_names, 10) | {"brighter": 20, "far only": 7}
    triggers = read_json_lines(trigger_file)
    assert Counter(trigger["values"]["name"] for trigger in triggers) == Counter([*record, "vetoed"])
    assert {trigger["values"]["name"] for trigger in triggers if not trigger["stable"]} >= {
        *FAR_PULSES,
        "after restart",
    }
    expected = {name: [("new", min(snr, 10)), ("confirmed", snr)] for name, snr in record.items()}
    expected["vetoed"] = [("new", 10), ("withdrawn", 10)]
    for path in output_files:
        histories = defaultdict(list)
        for change in read_json_lines(path):
            histories[change["values"]["name"]].append((change["type"], change["values"]["snr"]))
        # A revision may deliver the far pulse before it is committed.
        if histories["brighter"][1] == ("updated", 20):
            del histories["brighter"][1]
        assert histories == expected, path.name


def test_max_age_skips_only_stale_triggers(cluster: LocalCluster, client: Client, tmp_path: Path) -> None:
    client.execute_sql("""
        CREATE TABLE aged (ts TIMESTAMP(9) NOT NULL, hours INT) WITH (time_column = 'ts');
        CREATE STREAM 's' INTO aged WITH (region = 'r01');
        CREATE QUERY aged_all AS SELECT hours FROM aged""")
    writer = client.open_writer("aged", "s")
    writer.send_rows({"ts": pd.Timestamp.now("UTC") - pd.Timedelta(hours=hours), "hours": hours} for hours in (0, 2))
    writer.close_streams()
    command = f"tee -a {shlex.quote(str(tmp_path / 'triggers'))}"
    output = cluster.run_command("subscribe", "aged_all", "--from", "beginning", "--exec", command, "--max-age", "1h")
    assert [json.loads(line)["type"] for line in output.splitlines()] == ["new", "confirmed"] * 2
    assert [trigger["values"] for trigger in read_json_lines(tmp_path / "triggers")] == [{"hours": 0}]


def test_writer_and_subscription_fail_over(cluster: LocalCluster, client: Client) -> None:
    client.execute_sql("""
        CREATE TABLE counts (ts TIMESTAMP(6) NOT NULL, n INT) WITH (time_column = 'ts');
        CREATE STREAM 'live' INTO counts WITH (region = 'r01');
        CREATE STREAM 'silent' INTO counts WITH (region = 'r02');
        CREATE QUERY counts_all AS SELECT n FROM counts""")
    live, silent = client.open_writer("counts", "live"), client.open_writer("counts", "silent")
    silent.send_boundary(START + SECOND)
    events: list[australis.Event] = []
    counter = itertools.count()

    def send_row() -> bool:
        """Send the next row, and return whether a tentative row has arrived."""
        index = next(counter)
        live.send_rows([{"ts": START + index * SECOND, "n": index}])
        return any(isinstance(event, Tentative) and event.rows for event in events)

    with ThreadPoolExecutor() as executor, australis.connect(cluster.directory) as reader:
        subscription = executor.submit(events.extend, reader.subscribe_events("counts_all"))
        wait_until(send_row)
        cluster.run_command("cluster", "kill", "r01-n01")
        try:
            send_row()
            live.close_streams()
            silent.close_streams()
            subscription.result()
        finally:
            cluster.run_command("cluster", "restart", "r01-n01")

    tentative_times: set[pd.Timestamp] = set()
    for event in events:
        if isinstance(event, Undo):
            tentative_times = {
                time
                for time in tentative_times
                if (event.start and time < event.start) or (event.end and time >= event.end)
            }
        elif isinstance(event, Stable | Tentative):
            assert tentative_times.isdisjoint(row.time for row in event.rows)
            tentative_times.update(row.time for row in event.rows if isinstance(event, Tentative))
    assert not tentative_times
    assert [row.values["n"] for event in events if isinstance(event, Stable) for row in event.rows] == list(
        range(next(counter))
    )
