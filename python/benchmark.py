"""Measures the client's throughput on a local cluster with TLS, and checks what it reads against the input.

Run it in this directory: `source environment.sh && PYTHONPATH=src:tests python benchmark.py [--alerts]`
"""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pandas as pd
from local_cluster import LocalCluster, run_cluster

import australis

ROW_COUNT = 2_000_000
FRAME_ROW_COUNT = 100_000
ITERATED_ROW_COUNT = 250_000
STATE_FILE_ROW_COUNT = 500
REPETITION_COUNT = 3


@contextmanager
def report_rate(operation: str, row_count: int) -> Iterator[None]:
    start_seconds = time.perf_counter()
    yield
    print(f"{operation:<32}{row_count / (time.perf_counter() - start_seconds):>12,.0f} rows/s", flush=True)


def generate_frame(seed: int) -> pd.DataFrame:
    random = np.random.default_rng(seed)
    return pd.DataFrame(
        {"ts": pd.date_range("2027-01-01", periods=ROW_COUNT, freq="2us", tz="UTC", unit="ns")}
        | {name: pd.array(random.integers(0, 4096, ROW_COUNT), dtype="Int32") for name in ("beam", "sky_cell", "width")}
        | {name: random.random(ROW_COUNT) * 100 for name in ("ra", "decl", "dm", "snr")}
    )


def measure_repetition(cluster: LocalCluster, client: australis.Client, seed: int) -> None:
    table, query, frame = f"t{seed}", f"q{seed}", generate_frame(seed)
    client.execute_sql(f"""
        CREATE TABLE {table} (ts TIMESTAMP(6) NOT NULL, beam INT, sky_cell INT, width INT,
          ra DOUBLE, decl DOUBLE, dm DOUBLE, snr DOUBLE) WITH (time_column = 'ts');
        CREATE STREAM 's' INTO {table} WITH (region = 'r01');
        CREATE QUERY {query} AS SELECT * FROM {table}""")
    writer = client.open_writer(table, "s")
    with report_rate("send_rows", ROW_COUNT):
        for index in range(0, ROW_COUNT, FRAME_ROW_COUNT):
            writer.send_rows(frame[index : index + FRAME_ROW_COUNT])
    with report_rate("read_dataframe", ROW_COUNT):
        record = client.read_dataframe(query, until=writer.boundary)
    assert record.equals(frame)

    with report_rate("subscribe_events", ITERATED_ROW_COUNT):
        events = client.subscribe_events(query, until=frame["ts"][ITERATED_ROW_COUNT])
        values = [row.values["snr"] for event in events if isinstance(event, australis.Stable) for row in event.rows]
    assert values == frame["snr"][:ITERATED_ROW_COUNT].tolist()
    if "--alerts" in sys.argv:
        measure_alerts(cluster, client, query, frame)


def measure_alerts(cluster: LocalCluster, client: australis.Client, query: str, frame: pd.DataFrame) -> None:
    for state_file, row_count in (
        (None, ITERATED_ROW_COUNT),
        (cluster.directory / f"{query}.state", STATE_FILE_ROW_COUNT),
    ):
        with report_rate("subscribe_alerts" + (", state_file" if state_file else ""), row_count):
            alerts = client.subscribe_alerts(query, until=frame["ts"][row_count], state_file=state_file)
            values = [alert.values["snr"] for alert in alerts if alert.type == "confirmed"]
        assert values == frame["snr"][:row_count].tolist()

    for options, row_count in (
        ([], ITERATED_ROW_COUNT),
        (["--from", "beginning", "--exec", "true"], STATE_FILE_ROW_COUNT),
    ):
        state_file, until = cluster.directory / f"{query}-{row_count}.state", frame["ts"][row_count].isoformat()
        with report_rate(" ".join(["subscribe --state", *options]), row_count):
            output = cluster.run_command("subscribe", query, "--state", state_file, "--until", until, *options)
        assert output.count('"confirmed"') == row_count
        print(f"  state file: {state_file.stat().st_size / row_count:.1f} bytes per alert")


if __name__ == "__main__":
    with run_cluster("--tls") as local_cluster, australis.connect(local_cluster.directory) as connected_client:
        for repetition in range(REPETITION_COUNT):
            measure_repetition(local_cluster, connected_client, repetition)
