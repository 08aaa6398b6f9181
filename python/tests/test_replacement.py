"""Subscriptions and state files across CREATE OR REPLACE QUERY."""

from contextlib import closing
from pathlib import Path

import pandas as pd
import pytest

from australis import AustralisError, Client
from australis._subscription import read_events
from australis._time import BEGINNING, END

START = pd.Timestamp("2027-01-01", tz="UTC")
SECOND = pd.Timedelta(seconds=1)


def create_table(client: Client, table: str) -> None:
    client.execute_sql(f"""
        CREATE TABLE {table} (ts TIMESTAMP(6) NOT NULL, n INT) WITH (time_column = 'ts');
        CREATE STREAM 's' INTO {table} WITH (region = 'r01')""")


def test_state_file_resumes_in_each_version_but_not_in_a_recreated_query(client: Client, tmp_path: Path) -> None:
    create_table(client, "versions")
    writer = client.open_writer("versions", "s")
    for index in range(3):
        client.execute_sql(f"CREATE OR REPLACE QUERY versions_all AS SELECT n FROM versions WHERE n <= {index}")
        until = START + (index + 1) * SECOND
        writer.send_rows([{"ts": until - SECOND / 2, "n": index}], until)
        alerts = client.subscribe_alerts("versions_all", state_file=tmp_path / "state", until=until)
        assert [(alert.type, alert.values["n"]) for alert in alerts] == [("new", index), ("confirmed", index)]

    client.execute_sql("DROP QUERY versions_all PURGE; CREATE QUERY versions_all AS SELECT n FROM versions")
    with pytest.raises(AustralisError, match="another query"):
        next(client.subscribe_alerts("versions_all", state_file=tmp_path / "state"))


def test_subscription_reconnects_to_a_replaced_query(client: Client) -> None:
    create_table(client, "reconnected")
    client.execute_sql("CREATE QUERY reconnected_all AS SELECT n FROM reconnected")
    first_version = client.describe_query("reconnected_all")
    client.execute_sql("CREATE OR REPLACE QUERY reconnected_all AS SELECT n FROM reconnected WHERE n > 0")
    writer = client.open_writer("reconnected", "s")
    writer.send_rows([{"ts": START, "n": 7}])
    writer.close_streams()
    # Each connection of a subscription begins with the description that the subscription started with.
    with closing(read_events(client._transport, first_version, BEGINNING, END)) as events:
        assert [row["values"] for event in events if event["type"] == "stable" for row in event["rows"]] == [{"n": 7}]


def test_alert_timing_follows_a_replacement_within_one_connection(client: Client) -> None:
    create_table(client, "timed")
    client.execute_sql("CREATE QUERY timed_all AS SELECT ts FROM timed")
    writer = client.open_writer("timed", "s")
    writer.send_rows([{"ts": START, "n": 7}], START + SECOND)
    description = client.describe_query("timed_all")
    with closing(read_events(client._transport, description, BEGINNING, END, includes_timing=True)) as events:
        delays = (event["withdrawal_delay_nanos"] for event in events if event["type"] == "alert_timing")
        assert next(delays) == 0
        client.execute_sql("""CREATE OR REPLACE QUERY timed_all AS SELECT a.ts FROM timed a JOIN timed b
            ON a.n = b.n AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1' MINUTE""")
        writer.close_streams()
        assert list(delays) == [60 * 10**9]
