"""One-shot SELECTs through `read_sql`, psycopg, pandas and psql."""

import json
import subprocess
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pandas as pd
import psycopg
import pytest
import sqlalchemy
from local_cluster import LocalCluster

import australis

START = datetime(2020, 1, 1, tzinfo=UTC)
BRIGHT_PULSES = "SELECT ts, snr FROM bright_flares ORDER BY snr DESC"


@pytest.fixture(scope="module")
def postgres_url(cluster: LocalCluster) -> Iterator[str]:
    """Create the table `flares` and the record `bright_flares`, and put the credentials into the environment."""
    with australis.connect(cluster.directory, timeout=300) as client, pytest.MonkeyPatch.context() as patch:
        client.execute_sql("""
            CREATE TABLE flares (ts TIMESTAMP(6) NOT NULL, snr DOUBLE, name VARCHAR);
            CREATE STREAM 'dish' INTO flares WITH (region = 'r01');
            CREATE QUERY bright_flares AS SELECT * FROM flares WHERE snr > 7""")
        writer = client.open_writer("flares", "dish")
        rows = [{"ts": START + timedelta(seconds=index), "snr": index, "name": f"p'{index}"} for index in range(10)]
        writer.send_rows(rows, until=START + timedelta(seconds=10))
        assert len(client.read_dataframe("bright_flares", until=START + timedelta(seconds=10))) == 2
        patch.setenv("PGPASSWORD", (cluster.directory / "admin.token").read_text().strip())
        patch.setenv("PGSSLROOTCERT", str(cluster.directory / "ca.crt"))
        yield client.get_status()["nodes"][0]["postgres_url"]


pytestmark = pytest.mark.usefixtures("postgres_url")


def run_psql(url: str, command: str) -> str:
    arguments = ["psql", "--no-psqlrc", "--tuples-only", "--no-align", "--command", command, url]
    process = subprocess.run(arguments, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_read_sql_returns_typed_columns_and_the_frontier(client: australis.Client) -> None:
    frame = client.read_sql("SELECT MAX(ts) AS ts, COUNT(*) AS n, 0.12345678901234567890 AS exact FROM flares")
    assert frame.iloc[0].tolist() == [START + timedelta(seconds=9), 10, Decimal("0.12345678901234567890")]
    assert "complete up to 2020-01-01T00:00:10Z" in frame.attrs["message"]


def test_read_sql_raises_a_failure_that_follows_rows(client: australis.Client) -> None:
    with pytest.raises(australis.AustralisError, match="more than one row"):
        client.read_sql("SELECT REPEAT(name, 20000) FROM flares; SELECT (SELECT snr FROM flares)")


def test_pandas_reads_through_sqlalchemy(postgres_url: str, client: australis.Client) -> None:
    engine = sqlalchemy.create_engine(postgres_url.replace("postgresql:", "postgresql+psycopg:"))
    frame = pd.read_sql(BRIGHT_PULSES, engine)
    engine.dispose()
    assert frame.to_dict("records") == client.read_sql(BRIGHT_PULSES).to_dict("records")
    assert frame["snr"].tolist() == [9, 8]


def test_sqlalchemy_reflects_tables_and_streams_results(postgres_url: str) -> None:
    engine = sqlalchemy.create_engine(postgres_url.replace("postgresql:", "postgresql+psycopg:"))
    inspector = sqlalchemy.inspect(engine)
    assert "public" in inspector.get_schema_names()
    assert {"flares", "bright_flares"} <= set(inspector.get_table_names())
    assert sorted(pd.read_sql_table("bright_flares", engine)["snr"]) == [8, 9]
    with engine.connect().execution_options(stream_results=True) as connection:
        assert [len(chunk) for chunk in pd.read_sql(BRIGHT_PULSES, connection, chunksize=1)] == [1, 1]
    engine.dispose()


@pytest.mark.parametrize("is_binary", [False, True])
def test_psycopg_parameters_stay_values(postgres_url: str, is_binary: bool) -> None:
    values = (True, -3, 2**40, 0.1, Decimal("-10000.050"), "' OR 1=1 --", START, timedelta(hours=-30.5), None)
    with psycopg.connect(postgres_url) as connection:
        cursor = connection.cursor(binary=is_binary)
        assert cursor.execute("SELECT %s, %s, %s, %s, %s, %s, %s, %s, %s", values).fetchall() == [values]
        for name, expected_rows in [("p'3", [([3.0],)]), ("' OR ''='", [(None,)])] * 4:
            assert (
                cursor.execute("SELECT ARRAY_AGG(snr) FROM flares WHERE name = %s", [name]).fetchall() == expected_rows
            )


@pytest.mark.parametrize(
    ("command", "expected_line"),
    [
        (BRIGHT_PULSES, "2020-01-01 00:00:09+00|9.0"),
        (r"\dt", "public|bright_flares|table|australis"),
        (r"\d flares", "ts|timestamp with time zone||not null|"),
        (r"\dn", "public|australis"),
        (
            'SELECT floor(extract(epoch from ts)/5)*5 AS "time", avg(snr) FROM flares'
            " WHERE ts BETWEEN '2020-01-01T00:00:00Z' AND '2020-01-01T06:00:00Z' GROUP BY 1 ORDER BY 1",
            "1577836805|7.0",
        ),
    ],
)
def test_psql_selects_and_lists(postgres_url: str, command: str, expected_line: str) -> None:
    assert expected_line in run_psql(postgres_url, command).splitlines()


def test_time_zone_of_the_environment_is_refused(postgres_url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PGTZ", "Australia/Perth")
    with pytest.raises(psycopg.OperationalError, match="timezone is always UTC"):
        psycopg.connect(postgres_url)
    monkeypatch.setenv("PGTZ", "UTC")
    assert run_psql(postgres_url, "SELECT 1") == "1\n"


def test_psql_subscribes(postgres_url: str) -> None:
    lines = run_psql(postgres_url, "COPY (SUBSCRIBE bright_flares UNTIL '2020-01-01 00:00:10') TO STDOUT").splitlines()
    assert [row["values"]["snr"] for line in lines for row in json.loads(line).get("rows", [])] == [8, 9]
