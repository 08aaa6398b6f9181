"""A real cluster of three regions with TLS, shared by all tests."""

from collections.abc import Iterator

import pytest
from astropy.utils import iers
from local_cluster import LocalCluster, run_cluster

import australis

# Time scales use the bundled leap seconds, without a download.
iers.conf.auto_download = False


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with pytest.MonkeyPatch.context() as patch:
        for name in ("AUSTRALIS_TOKEN", "AUSTRALIS_TOKEN_FILE"):
            patch.delenv(name, raising=False)
        with run_cluster("--tls", "--wan", "ring") as running_cluster:
            yield running_cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[australis.Client]:
    with australis.connect(cluster.directory, region="r01", timeout=300) as connected_client:
        yield connected_client
