"""Alerts at the end of a dropped query's record."""

from pathlib import Path

import pytest
from test_client import SECOND, START, create_table

from australis import AustralisError, Client


def test_end_of_a_dropped_record_withdraws_an_open_alert_once(client: Client, tmp_path: Path) -> None:
    writer = create_table(client, "vetoes", "n INT")
    client.execute_sql("""
        CREATE STREAM 'veto' INTO vetoes WITH (region = 'r01', start = 'earliest');
        CREATE QUERY unvetoed AS SELECT n FROM vetoes h
        WHERE n = 1 AND NOT EXISTS (SELECT 1 FROM vetoes v WHERE v.n = 2 AND v.ts = h.ts)""")
    veto_writer = client.open_writer("vetoes", "veto")
    veto_writer.send_rows([], START)
    writer.send_rows([], START)
    writer.send_rows([{"ts": START, "n": 1}], START + SECOND)
    alerts = client.subscribe_alerts("unvetoed", state_file=tmp_path / "state")
    assert next(alerts).type == "new"
    veto_writer.send_rows([{"ts": START, "n": 2}], START + SECOND)
    client.execute_sql("DROP QUERY unvetoed")

    assert next(alerts).type == "withdrawn"
    with pytest.raises(AustralisError, match="was dropped"):
        next(alerts)
    with pytest.raises(AustralisError, match="was dropped"):
        next(client.subscribe_alerts("unvetoed", state_file=tmp_path / "state"))
