"""Continues from the alert state that each release has stored. cli/src/test/released-data/generate.py describes it."""

import csv
import json
import shutil
import subprocess
from pathlib import Path

import pandas as pd
import pytest
from local_cluster import REPOSITORY, LocalCluster

import australis

ARCHIVES = sorted((REPOSITORY / "cli/src/test/released-data").glob("*.zip"))
BRIGHT_SNR = 30


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.stem)
def test_alert_state_of_a_release_triggers_no_alert_again(archive: Path, tmp_path: Path) -> None:
    shutil.unpack_archive(archive, tmp_path)
    stored_changes = [json.loads(line) for line in (tmp_path / "alerts/python.jsonl").read_text().splitlines()]
    assert not all(change["stable"] for change in stored_changes)

    cluster = LocalCluster(tmp_path / "cluster")
    has_stored_boundaries = (cluster.directory / "boundaries").exists()
    cluster.run_command("cluster", "up", "--regions", "3", "--nodes-per-region", "1", "--wan", "off")
    try:
        # An ingest of standard input also sends the rows in the spool.
        command = cluster.build_command("ingest", "detections", "--stream", "1", "--from=boundary", "--close")
        subprocess.run(command, input=(tmp_path / "remaining/1.csv").read_bytes(), check=True)
        cluster.run_command("ingest", "detections", tmp_path / "remaining/2.csv", "--close")
        if not has_stored_boundaries:
            # The nodes have no boot memory, so an ingest without a spool or a stored boundary leaves a hole.
            cluster.run_command("sql", "-e", "ALTER STREAM '2' INTO detections ABANDON HOLES")
        with australis.connect(
            cluster.directory, token=(cluster.directory / "admin.token").read_text().strip()
        ) as client:
            alerts = list(client.subscribe_alerts("bright_rows", state_file=tmp_path / "alerts/python.state"))
            confirmed_alerts = [alert for alert in client.subscribe_alerts("bright_rows") if alert.type == "confirmed"]
    finally:
        cluster.run_command("cluster", "down")

    with (tmp_path / "input/detections.csv").open() as file:
        bright_rows = [row for row in csv.DictReader(file) if float(row["snr"]) > BRIGHT_SNR]
    expected_keys = sorted((pd.Timestamp(row["ts"]), int(row["stream_id"])) for row in bright_rows)
    assert sorted((alert.time, alert.values["stream_id"]) for alert in confirmed_alerts) == expected_keys

    expected_ids = [alert.id for alert in confirmed_alerts]
    changes = [(change["type"], change["id"]) for change in stored_changes]
    changes += [(alert.type, alert.id) for alert in alerts]
    assert sorted(changes) == sorted((change_type, id) for id in expected_ids for change_type in ("new", "confirmed"))
