"""Controls a local cluster through the `australis` command."""

import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class LocalCluster:
    directory: Path

    def build_command(self, *arguments: str | Path) -> list[str | Path]:
        return [REPOSITORY / "australis", *arguments, "--cluster", self.directory]

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output(self.build_command(*arguments), text=True)


@contextmanager
def run_cluster(*options: str) -> Iterator[LocalCluster]:
    """Run 3 regions of 2 nodes. `options` go to `cluster up`."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory) / "cluster")
        try:
            cluster.run_command("cluster", "up", "--regions", "3", "--nodes-per-region", "2", *options)
            yield cluster
        finally:
            if cluster.directory.exists():
                cluster.run_command("cluster", "down")


def wait_until(condition: Callable[[], object], timeout: float = 240) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"condition is still false after {timeout} s"
        time.sleep(0.05)
