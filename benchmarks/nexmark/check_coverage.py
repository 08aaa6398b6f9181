"""Runs NEXMark q0 to q22 on a local cluster, and compares each stable record, or the fold of a view's log, with DuckDB.

Exits with 1 if an accepted query fails or differs, or if fewer than --minimum queries are accepted and equal.
"""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from generate_input import generate_input
from harness import Cluster, SqlError, count_differences, load_reference_database
from queries import QUERIES, TABLE_COLUMNS


def create_query(cluster, name, query):
    """Creates the first form that the cluster accepts, and returns that form's name or None."""
    for form in ("direct", "equivalent", "restricted"):
        if getattr(query, form):
            try:
                cluster.execute_sql(query.format_statement(name, getattr(query, form)))
                return form
            except SqlError as error:
                print(f"{name}: {form} form refused: {error}")
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input-directory", help="person, auction, bid and side_input as JSON Lines; default: 500,000 generated events")
    parser.add_argument("--queries", default=",".join(QUERIES), help="comma-separated names; default: all")
    parser.add_argument("--heap", default="3g")
    parser.add_argument("--minimum", type=int, default=20)
    arguments = parser.parse_args()
    equal_counts, failure_count = Counter(), 0
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory, "cluster"), 2, arguments.heap) as cluster:
        input_directory = Path(arguments.input_directory or Path(directory, "input"))
        if not arguments.input_directory:
            generate_input(input_directory)
        cluster.create_tables(TABLE_COLUMNS)
        cluster.load_side_input(input_directory)
        forms = {name: create_query(cluster, name, QUERIES[name]) for name in arguments.queries.split(",")}
        for table in TABLE_COLUMNS:
            cluster.run_command("ingest", table, input_directory / f"{table}.jsonl", "--close")
        database = load_reference_database(input_directory)
        for name, form in forms.items():
            if form is None:
                continue
            path = Path(directory, f"{name}.parquet")
            try:
                cluster.run_command("export", name, "--output", path, "--until=2199-01-01")
                row_count, difference_count = count_differences(database, QUERIES[name], path)
                is_equal, message = difference_count == 0 and row_count > 0, f"{row_count} rows expected, {difference_count} differences"
            except RuntimeError as error:
                is_equal, message = False, str(error)
            equal_counts[form] += is_equal
            failure_count += not is_equal
            print(f"{name}: {form} form: {message}", flush=True)
    accepted_count = equal_counts["direct"] + equal_counts["equivalent"]
    print(f"{equal_counts['direct']} direct, {equal_counts['equivalent']} by an equivalent rewrite, {failure_count} failed or different")
    print(f"{equal_counts['restricted']} others have an equal final result in a restricted form, and are not counted")
    print(f"{accepted_count} of {len(QUERIES)} accepted and equal")
    return int(failure_count > 0 or accepted_count < arguments.minimum)


if __name__ == "__main__":
    sys.exit(main())
