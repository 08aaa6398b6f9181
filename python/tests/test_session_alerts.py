"""Alerts of a query whose plan gives no withdrawal delay."""

from pathlib import Path

from test_client import SECOND, START, create_table

from australis import Client


def test_false_alert_is_withdrawn_after_its_session_and_a_restart(client: Client, tmp_path: Path) -> None:
    writer = create_table(client, "session_hits", "n INT")
    client.execute_sql("""
        CREATE STREAM 'late' INTO session_hits WITH (region = 'r01', start = 'earliest');
        CREATE QUERY single_hits AS SELECT n
        FROM TABLE(SESSION(TABLE session_hits PARTITION BY n, DESCRIPTOR(ts), INTERVAL '2' SECOND))
        GROUP BY window_start, window_end, n HAVING COUNT(*) = 1""")
    late_writer = client.open_writer("session_hits", "late")
    late_writer.send_rows([], START)
    writer.send_rows([], START)
    writer.send_rows([{"ts": START, "n": 1}], START + 10 * SECOND)
    alerts = client.subscribe_alerts("single_hits", state_file=tmp_path / "state")
    assert next(alerts).type == "new"
    alerts.close()
    late_writer.send_rows([{"ts": START + SECOND, "n": 1}], START + 10 * SECOND)

    alerts = client.subscribe_alerts("single_hits", state_file=tmp_path / "state")
    assert next(alerts).type == "withdrawn"
    late_writer.send_rows([{"ts": START + 10 * SECOND, "n": 2}], START + 20 * SECOND)
    writer.send_rows([], START + 20 * SECOND)
    assert [(alert.type, alert.values["n"]) for alert in (next(alerts), next(alerts))] == [("new", 2), ("confirmed", 2)]
    alerts.close()
