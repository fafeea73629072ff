from collections.abc import Iterator
from pathlib import Path

import pytest
from deployment import Firm
from rivenhall.testing import LocalCluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path / "cluster", consumers=["ledger"]) as cluster:
        yield cluster


@pytest.fixture
def firm(cluster: LocalCluster) -> Iterator[Firm]:
    with Firm(cluster, "firm-0") as firm:
        yield firm
