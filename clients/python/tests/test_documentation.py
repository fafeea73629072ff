"""Runs the examples of docs/usage/python.md and docs/usage/api.md as they are printed."""

import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from rivenhall.testing import LocalCluster

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[LocalCluster]:
    monkeypatch.chdir(tmp_path)
    with LocalCluster("cluster") as cluster:
        yield cluster


def extract_code_blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", (DOCS_DIRECTORY / page).read_text(), re.DOTALL)


def test_python_examples(cluster: LocalCluster) -> None:
    outputs = [
        subprocess.check_output([sys.executable, "-c", program], text=True)
        for program in extract_code_blocks("usage/python.md", "python")
    ]
    assert len(outputs) == 3
    assert all("pay 100 EUR" in output for output in outputs)


@pytest.mark.skipif(not shutil.which("grpcurl"), reason="grpcurl is not on PATH")
def test_grpcurl_example(cluster: LocalCluster) -> None:
    [script] = extract_code_blocks("usage/api.md", "sh")
    [endpoint] = tomllib.loads(cluster.get_profile("node-0").read_text())["endpoints"]
    script = script.replace("127.0.0.1:7101", endpoint["address"])
    result = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, check=False)
    assert "DeadlineExceeded" in result.stderr
    for expected in [
        "rpc Publish",
        "SERVING",
        '"quorum": 3',
        '"receipts"',
        '"payload": "aGVsbG8="',
    ]:
        assert expected in result.stdout
