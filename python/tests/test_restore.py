"""Writers after the cluster is restored from a copy that lacks acknowledged rows."""

import shutil
from pathlib import Path

import pandas as pd
import pytest
from local_cluster import LocalCluster

import australis
from australis import AustralisError

TIMES = list(pd.date_range("2020-01-01", periods=4, freq="s", tz="UTC"))


def test_only_writers_that_have_all_rows_continue(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "cluster")
    data_directory = cluster.directory / "nodes" / "r01-n01"
    cluster.run_command("cluster", "up", "--regions", "1", "--nodes-per-region", "1")
    try:
        with australis.connect(cluster.directory) as client:
            client.execute_sql("CREATE TABLE t (ts TIMESTAMP(6), n INT); CREATE STREAM 's' INTO t")
            writer = client.open_writer("t", "s")
            writer.send_rows([{"ts": TIMES[0], "n": 0}], until=TIMES[1])
            cluster.run_command("cluster", "pause", "r01-n01")
            shutil.copytree(data_directory, tmp_path / "backup")
            cluster.run_command("cluster", "resume", "r01-n01")
            writer.send_rows([{"ts": TIMES[1], "n": 1}], until=TIMES[2])
            cluster.run_command("cluster", "kill", "r01-n01")
            shutil.rmtree(data_directory)
            shutil.move(tmp_path / "backup", data_directory)
            cluster.run_command("cluster", "restart", "r01-n01")
            cluster.run_command("nodes", "release")

            with pytest.raises(AustralisError, match="has_all_rows=True") as refusal:
                client.open_writer("t", "s", start=TIMES[1]).send_boundary(TIMES[3])
            assert refusal.value.code == "restored"
            writer.send_rows([{"ts": TIMES[2], "n": 2}], until=TIMES[3])
            resender = client.open_writer("t", "s", start=TIMES[1], has_all_rows=True)
            resender.send_rows([{"ts": TIMES[1], "n": 1}], until=TIMES[2])
            client.execute_sql("CREATE QUERY q WITH (replicas = 1, start = 'earliest') AS SELECT n FROM t")
            assert client.read_dataframe("q", until=TIMES[3])["n"].tolist() == [0, 1, 2]
    finally:
        cluster.run_command("cluster", "down")
