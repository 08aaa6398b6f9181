"""A writer that repeats rows which the retention has removed."""

import time

import pandas as pd

from australis import AustralisError, Client

START = pd.Timestamp("2027-01-01", tz="UTC")
SECOND = pd.Timedelta(seconds=1)
# Enough to fill a chunk of the ingest log, which is the unit of trimming.
PADDING = "x" * (1 << 20)
ROW_COUNT = 40


def test_writer_continues_after_rows_that_cannot_be_compared(client: Client) -> None:
    client.execute_sql(
        "CREATE TABLE expiring (ts TIMESTAMP(6), text VARCHAR) WITH (retention = '1s');"
        "CREATE STREAM 's' INTO expiring WITH (region = 'r01')"
    )
    rows = [{"ts": START + index * SECOND, "text": PADDING} for index in range(ROW_COUNT)]
    writer = client.open_writer("expiring", "s")
    for index in range(0, ROW_COUNT, 2):
        writer.send_rows(rows[index : index + 2], until=START + (index + 2) * SECOND)

    deadline = time.monotonic() + 60
    error_code = None
    while error_code is None and time.monotonic() < deadline:
        time.sleep(0.2)
        writer = client.open_writer("expiring", "s")
        try:
            writer.send_rows(rows[:1], until=START + SECOND)
        except AustralisError as error:
            error_code = error.code

    assert error_code == "trimmed"
    assert writer.boundary == START + SECOND
