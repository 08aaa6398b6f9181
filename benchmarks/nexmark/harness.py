"""Starts a local Australis cluster for the NEXMark scripts, and compares results with DuckDB."""

import json
import os
import re
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import duckdb

from queries import SIDE_INPUT_COLUMNS, TABLE_COLUMNS

LAUNCHER = os.environ.get("AUSTRALIS_LAUNCHER", "./australis")


class SqlError(Exception):
    """A statement that the cluster has refused."""


class Cluster:
    """The nodes of one region, without the WAN emulator."""

    def __init__(self, directory, node_count, heap, jvm_options=()):
        self.directory = Path(directory)
        options = [f"--jvm-option={option}" for option in jvm_options]
        self.run_command("cluster", "up", "--regions=1", f"--nodes-per-region={node_count}", "--wan=off", f"--heap={heap}", *options)
        self.urls = re.findall(r"http://[0-9.]+:[0-9]+", (self.directory / "cluster.yaml").read_text())
        self.token = (self.directory / "admin.token").read_text().strip()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down")

    def build_command(self, *arguments):
        return [LAUNCHER, *map(str, arguments), f"--cluster={self.directory}"]

    def run_command(self, *arguments):
        result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True, timeout=600)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()[-600:]}")
        return result.stdout

    def open_request(self, path, body=None, node_index=0):
        request = urllib.request.Request(self.urls[node_index] + path, body, {"Authorization": f"Bearer {self.token}"})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120)

    def execute_sql(self, sql):
        try:
            return json.load(self.open_request("/v1/sql", sql.encode()))
        except urllib.error.HTTPError as error:
            raise SqlError(json.load(error)["message"]) from None

    def create_tables(self, tables):
        for table in tables:
            self.execute_sql(
                f"CREATE TABLE {table} ({TABLE_COLUMNS[table]}) WITH (time_column = 'dateTime');"
                f"CREATE STREAM 'events' INTO {table} WITH (region = 'r01')"
            )

    def load_side_input(self, input_directory):
        self.execute_sql(f"CREATE REFERENCE TABLE side_input ({SIDE_INPUT_COLUMNS})")
        self.run_command("ingest", "side_input", Path(input_directory) / "side_input.jsonl")

    def get_process_ids(self):
        return [json.loads(path.read_text())["pid"] for path in sorted((self.directory / "pids").glob("r01-*.json"))]


def load_reference_database(input_directory):
    database = duckdb.connect()
    database.execute("SET TimeZone = 'UTC'")
    for table, columns in {**TABLE_COLUMNS, "side_input": SIDE_INPUT_COLUMNS}.items():
        database.execute(f"CREATE TABLE {table} ({columns.replace('`', chr(34)).replace('(3)', '')})")
        database.execute(f"COPY {table} FROM '{input_directory}/{table}.jsonl' (FORMAT json)")
    database.execute("CREATE MACRO date_format(t, pattern) AS IF(pattern = 'HH:mm', strftime(t, '%H:%M'), strftime(t, '%Y-%m-%d'))")
    database.execute("CREATE MACRO split_index(text, separator, index) AS string_split(text, separator)[index + 1]")
    return database


def count_differences(database, query, parquet_path):
    """Returns the reference's row count, and the size of the multiset difference in both directions."""
    reference = (query.reference or query.equivalent or query.direct).replace("`", '"')
    database.execute(f"CREATE OR REPLACE TABLE expected AS {reference}")
    rows = f"FROM '{parquet_path}'"
    if query.view_key:
        rows = (
            f"SELECT * EXCLUDE (file_row_number) FROM read_parquet('{parquet_path}', file_row_number = true) "
            f"QUALIFY ROW_NUMBER() OVER (PARTITION BY {', '.join(query.view_key)} ORDER BY file_row_number DESC) = 1"
        )
    database.execute(f"CREATE OR REPLACE TABLE actual AS FROM expected LIMIT 0; INSERT INTO actual {rows}")
    return database.execute(
        "SELECT (SELECT COUNT(*) FROM expected), (SELECT COUNT(*) FROM (FROM expected EXCEPT ALL FROM actual))"
        " + (SELECT COUNT(*) FROM (FROM actual EXCEPT ALL FROM expected))"
    ).fetchone()
