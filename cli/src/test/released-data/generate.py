"""Writes the stored data of a release to a ZIP archive, which ReleasedDataTest and test_released_data.py continue from.

    source python/environment.sh
    python cli/src/test/released-data/generate.py CHECKOUT_OF_THE_RELEASE cli/src/test/released-data/RELEASE.zip

It takes about four minutes. The archive has these entries:

    cluster/     A stopped cluster without credentials, and in `spool` the unacknowledged rows of a killed ingest.
                 From 8c515bd9 on, it was stopped while r02 was cut off and held uncommitted rows, and `boundaries` has
                 the state files of that ingest.
    input/       All rows of each table, as TABLE.csv.
    remaining/   The rows of `detections` that no source has read, as STREAM.csv, and `notices.csv`.
    offline.sql  The script for `australis run` whose results equal the final records.
    records/     The stable record of each query at the time of the stop.
    alerts/      The Java and Python states of the query `bright_rows`, and the changes that each has delivered.
    failed.csv   The record of the failed query `pairs`. Not in b29907f. In cc10a336, a log of its table `bursts` has
                 a refused stream.

The ingest logs of `detections` are trimmed past the start of the open state, so only a restored checkpoint gives the
correct results. The logs of `notices` are complete, and include a sealed chunk.
"""

import csv
import importlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

# Event times are milliseconds after START_TIME. It is in the past, so no clock check depends on the date.
START_TIME = datetime(2020, 1, 1, tzinfo=UTC)
REPLACEMENT_MS = 22_000
TRIMMED_MS = 40_000
CHECKPOINT_MS = 52_000
UNCOMMITTED_MS = 54_000
ACKNOWLEDGED_MS = 55_000
SPOOLED_BOUNDARY_MS = 57_000
SPOOLED_MS = 59_000
END_MS = 130_000

CHUNK_ENTRY_COUNT = 4096
CHECKPOINT_INTERVAL_SECONDS = 10
BRIGHT_SNR = 30

SCHEMA = """
CREATE TABLE detections (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT, sky_cell INT, snr DOUBLE,
                         fluence DECIMAL(12, 3), label VARCHAR)
  WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site', retention = '1s');
CREATE STREAM '1' INTO detections WITH (region = 'r01', site = '11');
CREATE STREAM '2' INTO detections WITH (region = 'r02', site = '12');
CREATE TABLE notices (ts TIMESTAMP(6) NOT NULL, sky_cell INT, title VARCHAR) WITH (time_column = 'ts');
CREATE STREAM 'broker' INTO notices WITH (region = 'r03');
CREATE REFERENCE TABLE known_sources (sky_cell INT NOT NULL, name VARCHAR);
CREATE VIEW significant AS SELECT * FROM detections WHERE snr > 10;
CREATE VIEW throttled AS
  SELECT * FROM TABLE(THROTTLE(TABLE detections PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND));
"""
# The open pane of a window over a table is recomputed from the ingest logs, which retain it. So such panes are at most
# 10 s long here, and longer windows read a stateful view, which puts their open state in the checkpoint.
MINUTE_WINDOWS = "TABLE(TUMBLE(TABLE throttled, DESCRIPTOR(ts), INTERVAL '1' MINUTE))"
QUERIES = {
    "bright_rows": f"""WITH (key = 'ts,stream_id') AS SELECT ts, stream_id, snr, name
        FROM significant d LEFT JOIN known_sources k ON k.sky_cell = d.sky_cell WHERE snr > {BRIGHT_SNR}""",
    "tumbling": f"""WITH (replicas = 1) AS
        SELECT window_end, sky_cell, COUNT(*) AS row_count, COUNT(DISTINCT label) AS label_count, SUM(snr) AS snr_sum,
               AVG(snr) AS mean_snr, MAX(label) AS last_label, ARG_MAX(site, snr) AS best_site
        FROM {MINUTE_WINDOWS} GROUP BY window_start, window_end, sky_cell""",
    "decimal_sums": f"""AS SELECT window_end, site, SUM(fluence) AS fluence_sum, MIN(fluence) AS min_fluence
        FROM {MINUTE_WINDOWS} GROUP BY window_start, window_end, site""",
    "hopping": """AS SELECT window_end, site, COUNT(*) AS row_count, MAX(snr) AS max_snr
        FROM TABLE(HOP(TABLE significant, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '40' SECOND))
        GROUP BY window_start, window_end, site""",
    "cumulative": """AS SELECT window_end, site, SUM(fluence) AS fluence_sum, COUNT(DISTINCT sky_cell) AS cell_count
        FROM TABLE(CUMULATE(TABLE detections, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '1' MINUTE))
        GROUP BY window_start, window_end, site""",
    "sessions": """AS SELECT window_start, window_end, sky_cell, COUNT(*) AS row_count
        FROM TABLE(SESSION(TABLE detections PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '4' SECOND))
        GROUP BY window_start, window_end, sky_cell""",
    "joined": """AS SELECT n.ts, n.title, d.ts AS detection_ts, d.snr FROM notices n JOIN significant d
        ON d.sky_cell = n.sky_cell AND d.ts BETWEEN n.ts - INTERVAL '30' SECOND AND n.ts""",
    "top_rows": f"""AS SELECT window_end, ts, sky_cell, snr FROM {MINUTE_WINDOWS}
        QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY snr DESC) <= 5""",
    "running": """AS SELECT ts, sky_cell, SUM(fluence) OVER recent AS fluence_sum, COUNT(*) OVER recent AS row_count
        FROM significant
        WINDOW recent AS (PARTITION BY sky_cell ORDER BY ts
                          RANGE BETWEEN INTERVAL '30' SECOND PRECEDING AND CURRENT ROW)""",
    "staged": """WITH (placement = 'staged') AS
        WITH counts AS (SELECT window_time AS ts, sky_cell, COUNT(*) AS row_count
                        FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '5' SECOND))
                        GROUP BY window_start, window_end, window_time, sky_cell)
        SELECT window_end, SUM(row_count) AS row_count, MAX(row_count) AS max_row_count
        FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end""",
    "partitioned": """WITH (placement = 'staged', parallelism = 3) AS
        WITH counts AS (SELECT window_time AS ts, sky_cell, site, COUNT(*) AS row_count
                        FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '20' SECOND))
                        GROUP BY window_start, window_end, window_time, sky_cell, site)
        SELECT window_end, site, SUM(row_count) AS row_count, MAX(row_count) AS max_row_count
        FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '40' SECOND))
        GROUP BY window_start, window_end, site""",
}
REPLACED_QUERY = """QUERY replaced AS SELECT window_end, {version} AS version, COUNT(*) AS row_count
    FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY window_start, window_end"""
BURST_SCHEMA = """
CREATE TABLE bursts (ts TIMESTAMP(6) NOT NULL, n BIGINT);
CREATE STREAM 'first' INTO bursts WITH (region = 'r02');
CREATE STREAM 'second' INTO bursts WITH (region = 'r03');
"""
FAILING_QUERY = "CREATE QUERY pairs AS SELECT a.n, b.n AS partner FROM bursts a JOIN bursts b ON b.ts = a.ts"
BURST_MS = 10_000
BURST_ROW_COUNT = 6000

Row = dict[str, object]


def format_time(milliseconds: int) -> str:
    return (START_TIME + timedelta(milliseconds=milliseconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def select_rows(rows: list[Row], start_ms: int, end_ms: int) -> list[Row]:
    return [row for row in rows if format_time(start_ms) <= str(row["ts"]) < format_time(end_ms)]


def generate_detections(stream_id: int) -> list[Row]:
    generator = random.Random(stream_id)
    return [
        {
            "ts": format_time(milliseconds + generator.randrange(10, 250)),
            "stream_id": stream_id,
            "site": 10 + stream_id,
            "sky_cell": generator.randrange(8),
            "snr": round(generator.uniform(5, 40), 2),
            "fluence": f"{generator.uniform(0, 1000):.3f}",
            "label": generator.choice([None, "pulse", "burst", "rfi"]),
        }
        for milliseconds in range(0, END_MS, 250)
    ]


def write_csv(path: Path, rows: list[Row]) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def format_lines(rows: list[Row]) -> str:
    return "".join(json.dumps(row) + "\n" for row in rows)


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float = 180) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected within {timeout_seconds} s: {description}")
        time.sleep(0.2)


class Generator:
    def __init__(self, checkout: Path, directory: Path) -> None:
        self.launcher = checkout / "australis"
        self.directory = directory
        self.cluster_directory = directory / "cluster"
        sys.dont_write_bytecode = True
        sys.path.insert(0, str(checkout / "python/src"))
        self.australis = importlib.import_module("australis")
        self.streams = {
            ("detections", "1"): generate_detections(1),
            ("detections", "2"): generate_detections(2),
            ("notices", "broker"): [
                {"ts": format_time(second * 1000), "sky_cell": second % 8, "title": f"GCN {second}"}
                for second in range(2, END_MS // 1000, 3)
            ],
        }

    def build_command(self, *arguments: str | Path) -> list[str | Path]:
        return [self.launcher, *arguments, "--cluster", self.cluster_directory]

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run(self.build_command(*arguments), check=True)

    def write_inputs(self) -> None:
        first, second, notices = self.streams.values()
        write_csv(self.directory / "input/detections.csv", first + second)
        write_csv(self.directory / "input/notices.csv", notices)
        write_csv(self.directory / "input/known_sources.csv", [{"sky_cell": n, "name": f"PSR {n}"} for n in (1, 4, 6)])
        write_csv(self.directory / "remaining/1.csv", select_rows(first, SPOOLED_MS, END_MS))
        write_csv(self.directory / "remaining/2.csv", select_rows(second, CHECKPOINT_MS, END_MS))
        write_csv(self.directory / "remaining/notices.csv", select_rows(notices, CHECKPOINT_MS, END_MS))

    def create_queries(self) -> None:
        queries = "".join(f"CREATE QUERY {name} {text};\n" for name, text in QUERIES.items())
        self.run_command("sql", "-e", SCHEMA)
        self.run_command("ingest", "known_sources", self.directory / "input/known_sources.csv")
        self.run_command("sql", "-e", queries + "CREATE " + REPLACED_QUERY.format(version=1))
        version = f"CASE WHEN window_end < TIMESTAMP '{format_time(REPLACEMENT_MS)}' THEN 1 ELSE 2 END"
        (self.directory / "offline.sql").write_text(
            SCHEMA + queries + "CREATE " + REPLACED_QUERY.format(version=version)
        )

    def create_failed_query(self) -> None:
        """The pairs of the last timestamp exceed every memory quota."""
        self.run_command("sql", "-e", f"{BURST_SCHEMA}{FAILING_QUERY}; ALTER STREAM 'second' INTO bursts CLOSE")
        with self.australis.connect(self.cluster_directory) as client:
            writer = client.open_writer("bursts", "first")
            rows = [{"ts": format_time(ms), "n": ms // 1000} for ms in range(0, BURST_MS, 1000)]
            writer.send_rows(rows, until=format_time(BURST_MS))
            time.sleep(2 * CHECKPOINT_INTERVAL_SECONDS)
            self.run_command("export", "pairs", "--output", self.directory / "failed.csv")
            rows = [{"ts": format_time(BURST_MS), "n": n} for n in range(BURST_ROW_COUNT)]
            writer.send_rows(rows, until=format_time(BURST_MS + 1))
        command = self.build_command("sql", "-e", "SHOW QUERIES")
        wait_until(lambda: b"failed" in subprocess.check_output(command), "the query 'pairs' has failed")

    def send_committed_rows(self) -> None:
        with self.australis.connect(self.cluster_directory) as client:
            writers = {key: client.open_writer(*key) for key in self.streams}

            def send_span(start_ms: int, end_ms: int) -> None:
                for key, writer in writers.items():
                    writer.send_rows(select_rows(self.streams[key], start_ms, end_ms), until=format_time(end_ms))

            send_span(0, REPLACEMENT_MS)
            self.run_command("sql", "-e", "CREATE OR REPLACE " + REPLACED_QUERY.format(version=2))
            send_span(REPLACEMENT_MS, TRIMMED_MS)

            def fill_chunk(writer: Any) -> None:
                """Only a sealed chunk is trimmed. Each boundary is one log entry."""
                for index in range(1, CHUNK_ENTRY_COUNT):
                    writer.send_boundary(START_TIME + timedelta(milliseconds=TRIMMED_MS, microseconds=index))

            with ThreadPoolExecutor() as executor:
                list(executor.map(fill_chunk, writers.values()))
            send_span(TRIMMED_MS, CHECKPOINT_MS)

    def wait_for_checkpoints(self) -> None:
        def is_first_chunk_trimmed() -> bool:
            chunks = list(self.cluster_directory.glob("nodes/*/ingest/detections@*/*/log/*.log"))
            return bool(chunks) and all(int(chunk.stem) > CHUNK_ENTRY_COUNT for chunk in chunks)

        wait_until(is_first_chunk_trimmed, "every copy of detections has trimmed its first chunk")
        time.sleep(2 * CHECKPOINT_INTERVAL_SECONDS)
        (self.directory / "records").mkdir()
        for name in [*QUERIES, "replaced"]:
            self.run_command("export", name, "--output", self.directory / f"records/{name}.csv")

    def record_alerts(self) -> None:
        """Stops both subscribers after the last alert of stream 1, which is tentative because stream 2 is silent."""
        rows = select_rows(self.streams["detections", "1"], 0, ACKNOWLEDGED_MS)
        rows += select_rows(self.streams["detections", "2"], 0, CHECKPOINT_MS)
        alert_count = sum(float(str(row["snr"])) > BRIGHT_SNR for row in rows)
        directory = self.directory / "alerts"
        directory.mkdir()

        log = directory / "java.jsonl"
        command = self.build_command("subscribe", "bright_rows", "--region", "r01", "--state", directory / "java.state")
        with log.open("w") as output, subprocess.Popen(command, stdout=output) as subscriber:
            try:
                wait_until(lambda: log.read_text().count('"type":"new"') == alert_count, f"{alert_count} new alerts")
            finally:
                subscriber.terminate()

        changes: list[Row] = []
        with self.australis.connect(self.cluster_directory, region="r01") as client:
            alerts = client.subscribe_alerts("bright_rows", state_file=directory / "python.state")
            while sum(change["type"] == "new" for change in changes) < alert_count:
                alert = next(alerts)
                changes.append({"type": alert.type, "id": alert.id, "stable": alert.stable})
            alerts.close()
        (directory / "python.jsonl").write_text(format_lines(changes))

    def send_uncommitted_rows(self) -> None:
        """The primary of r02 logs the rows, but reaches neither its other member nor the catalog."""
        rows = select_rows(self.streams["detections", "2"], CHECKPOINT_MS, UNCOMMITTED_MS)
        with self.australis.connect(self.cluster_directory, region="r02", timeout=3) as client:
            writer = client.open_writer("detections", "2", start=format_time(CHECKPOINT_MS))
            try:
                writer.send_rows(rows, until=format_time(UNCOMMITTED_MS))
            except self.australis.AustralisError as error:
                if error.code != "unavailable":
                    raise
            else:
                raise RuntimeError("expected no acknowledgement in r02 during the split")

    def stop_cluster_during_ingest(self) -> None:
        """Leaves in the spool a segment that is not acknowledged, and rows that no boundary has passed."""
        rows = self.streams["detections", "1"]
        options = ["--region", "r01", "--stream", "1", "--marker", "#end", "--from", "boundary"]
        command = self.build_command("ingest", "detections", *options)
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as ingest:

            def write_rows(start_ms: int, end_ms: int, has_marker: bool) -> None:
                marker = f"#end {format_time(end_ms)}\n" if has_marker else ""
                print(format_lines(select_rows(rows, start_ms, end_ms)) + marker, end="", file=ingest.stdin, flush=True)

            try:
                self.run_command("cluster", "split", "r01,r03", "r02")
                write_rows(CHECKPOINT_MS, ACKNOWLEDGED_MS, has_marker=True)
                self.record_alerts()
                self.send_uncommitted_rows()
                time.sleep(CHECKPOINT_INTERVAL_SECONDS)
                self.run_command("cluster", "down")
                write_rows(ACKNOWLEDGED_MS, SPOOLED_BOUNDARY_MS, has_marker=True)
                write_rows(SPOOLED_BOUNDARY_MS, SPOOLED_MS, has_marker=False)
                time.sleep(3)  # An ingest does not report when it has spooled a row.
            finally:
                ingest.kill()

    def delete_transient_files(self) -> None:
        """`cluster up` creates new credentials, and chooses new ports."""
        # An upgrade keeps its files. With these, which name their own inodes, the extracted archive would be a restore.
        for path in list(self.cluster_directory.glob("nodes/*/identity/*")):
            path.unlink()
        for path in self.cluster_directory.iterdir():
            if path.name not in ("nodes", "spool", "boundaries", "cluster.yaml", "local-cluster.json"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()


def main(checkout: Path, archive: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        generator = Generator(checkout, Path(directory))
        generator.write_inputs()
        generator.run_command("cluster", "up", "--regions", "3", "--nodes-per-region", "1")
        try:
            generator.create_queries()
            generator.create_failed_query()
            generator.send_committed_rows()
            generator.wait_for_checkpoints()
            generator.stop_cluster_during_ingest()
        finally:
            generator.run_command("cluster", "down")
        generator.delete_transient_files()
        shutil.make_archive(str(archive.with_suffix("")), "zip", directory)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
