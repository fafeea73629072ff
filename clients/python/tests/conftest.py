"""Clusters of the `rivenhall` on PATH, with two firms of two nodes."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from rivenhall import Client
from rivenhall.testing import LocalCluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("shared") / "cluster"
    with LocalCluster(directory, nodes_per_firm=2, consumers=["ledger", "audit"]) as cluster:
        yield cluster


@pytest.fixture
def private_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """For a test that stops nodes."""
    with LocalCluster(tmp_path / "cluster", nodes_per_firm=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Client:
    return Client.connect(cluster.get_profile("firm-0"))


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    """A subject and producer name that no other test uses."""
    return str(request.node.name)
