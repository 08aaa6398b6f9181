"""Measures materialized views, operators with unbounded state and models on a local cluster of two nodes.

Each query reads a stored table from its start, with two replicas, and stores its record. The second of two repetitions is printed.
"""

import argparse
import base64
import random
import statistics
import tempfile
import time
from pathlib import Path

import duckdb

from harness import Cluster
from peers import get_cpu_seconds

MODEL_FILE = Path(__file__).parents[2] / "engine/src/test/resources/org/australis/engine/model/forest.onnx"
VIEW = "MATERIALIZED VIEW"
RANKED = "SELECT k, x, ROW_NUMBER() OVER (PARTITION BY k ORDER BY {}) AS r FROM t QUALIFY r <= {}"
# The kind of statement, further options, and the SELECT.
FORMS = {
    "copy": ("QUERY", "", "SELECT k, x FROM t"),
    "group": (VIEW, "", "SELECT k, COUNT(*) AS n, MAX(x) AS x FROM t GROUP BY k"),
    "group_interval": (VIEW, ", emit_interval = '1m'", "SELECT k, COUNT(*) AS n, MAX(x) AS x FROM t GROUP BY k"),
    "count_distinct": (VIEW, "", "SELECT k, COUNT(DISTINCT site) AS n FROM t GROUP BY k"),
    "latest_row": (VIEW, "", "SELECT k, x FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) = 1"),
    "top_three": (VIEW, "", RANKED.format("x DESC", 3)),
    "first_row": ("QUERY", "", RANKED.format("ts", 1)),
    "running_sum": ("QUERY", "", "SELECT k, SUM(x) OVER (PARTITION BY k ORDER BY ts) AS total FROM t"),
    "unbounded_join": ("QUERY", ", state_ttl = 'unlimited'", "SELECT a.k, b.x FROM t a JOIN t b ON a.id = b.id + 1 WHERE b.site = 0"),
    "forest": ("QUERY", "", "SELECT k, forest(x, site, k) AS score FROM t"),
}


def load_table(cluster, path, row_count, key_count):
    duckdb.execute(
        f"""COPY (SELECT TIMESTAMP '2020-01-01' + to_microseconds(id * 100) AS ts, id, hash(id) % {key_count} AS k,
                         hash(id + 1) % 10 AS site, random() AS x FROM range({row_count}) rows(id)) TO '{path}'"""
    )
    cluster.execute_sql(
        f"""CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, id BIGINT, k INT, site INT, x DOUBLE) WITH (retention = 'unlimited');
            CREATE STREAM 's' INTO t WITH (region = 'r01');
            CREATE MODEL forest INPUT (a DOUBLE, b DOUBLE, c DOUBLE) OUTPUT (score DOUBLE)
            WITH (provider = 'onnx', data = '{base64.b64encode(MODEL_FILE.read_bytes()).decode()}')"""
    )
    cluster.run_command("ingest", "t", path, "--until=2020-02-01T00:00:00Z")


def measure_query(cluster, name, kind, options, select):
    """Returns the elapsed seconds until the record is complete, and the CPU seconds of both nodes."""
    start_time, start_cpu = time.monotonic(), get_cpu_seconds(cluster.get_process_ids())
    cluster.execute_sql(f"CREATE {kind} {name} WITH (start = 'earliest'{options}) AS {select}")
    events = cluster.open_request(f"/v1/queries/{name}/events?from=2020-01-20T00:00:00Z&until=2020-01-21T00:00:00Z").read()
    if b'"type":"error"' in events:
        raise RuntimeError(f"query {name} has failed: {events[-500:]}")
    return time.monotonic() - start_time, get_cpu_seconds(cluster.get_process_ids()) - start_cpu


def measure_lookups(cluster, view, key_count):
    """Returns the median and the 95th percentile, in milliseconds, of a SELECT by key over HTTP."""
    durations = []
    for _ in range(400):
        start_time = time.monotonic()
        cluster.execute_sql(f"SELECT * FROM {view} WHERE k = {random.randrange(key_count)}")
        durations.append(1000 * (time.monotonic() - start_time))
    return statistics.median(durations[200:]), statistics.quantiles(durations[200:], n=20)[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=3_000_000)
    parser.add_argument("--key-count", type=int, default=100_000)
    parser.add_argument("--forms", default=",".join(FORMS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory, "cluster"), 2, "3g") as cluster:
        load_table(cluster, Path(directory, "t.csv"), arguments.row_count, arguments.key_count)
        for form in arguments.forms.split(","):
            measure_query(cluster, f"{form}_warmup", *FORMS[form])
            cluster.execute_sql(f"DROP QUERY {form}_warmup PURGE")
            seconds, cpu_seconds = measure_query(cluster, f"{form}_run", *FORMS[form])
            print(f"{form}: {arguments.row_count / seconds:,.0f} rows/s, {arguments.row_count / cpu_seconds:,.0f} per CPU second", flush=True)
            if form == "group":
                median, high = measure_lookups(cluster, f"{form}_run", arguments.key_count)
                print(f"lookup: median {median:.1f} ms, p95 {high:.1f} ms", flush=True)
            cluster.execute_sql(f"DROP QUERY {form}_run PURGE")


if __name__ == "__main__":
    main()
