"""A cluster of real processes, whose nodes a browser test can stop and start with faults."""

import itertools
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from commands import HANG_TIMEOUT_S, find_base_port

REGIONS = ["virginia", "oregon", "sao-paulo", "dublin", "frankfurt", "mumbai", "singapore", "tokyo"]
# The firm of nodes 2 and 3. Nodes 0 and 1 belong to firm-0.
OTHER_FIRM = "bank-of-new-amsterdam"


@dataclass
class Deployment:
    binary: Path
    directory: Path
    url: str
    node_count: int
    processes: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)

    def start_node(self, node: int, binary: Path | None = None, **environment: str) -> None:
        self.processes[node] = subprocess.Popen(
            [binary or self.binary, "node", "run", f"--config=node-{node}/node.toml"],
            cwd=self.directory,
            env=os.environ | {"RUST_LOG": "error"} | environment,
        )

    def kill_node(self, node: int) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def run_command(self, arguments: str, input_bytes: bytes = b"") -> None:
        subprocess.run(
            [self.binary, *arguments.split()],
            cwd=self.directory,
            input=input_bytes,
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def publish_lines(self, line_count: int, node: int = 0) -> None:
        flags = f"--profile=node-{node}/client.toml --subject=test --timeout={HANG_TIMEOUT_S}s"
        self.run_command(f"publish --lines {flags}", b"order\n" * line_count)


@contextmanager
def start_deployment(binary: Path, node_count: int) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory() as name:
        directory, base_port = Path(name), find_base_port(3 * node_count)
        url = f"http://127.0.0.1:{base_port + 2}/"
        deployment = Deployment(binary.resolve(), directory, url, node_count)
        flags = f"--nodes={node_count} --nodes-per-firm=2 --base-port={base_port}"
        deployment.run_command(f"dev --dir=. --generate-only {flags}")
        committee, regions = directory / "committee.toml", itertools.cycle(REGIONS)
        text = committee.read_text().replace('"firm-1"', f'"{OTHER_FIRM}"')
        committee.write_text(re.sub('"local"', lambda _: f'"{next(regions)}"', text))
        config, consumers = directory / "node-0/node.toml", 'consumers = ["audit", "ledger"]'
        config.write_text(re.sub(r"(?m)^consumers = .*", consumers, config.read_text()))
        try:
            for node in range(node_count):
                # The committee digest covers the renamed firm.
                shutil.rmtree(directory / f"node-{node}/data")
                deployment.run_command(f"node init --config=node-{node}/node.toml")
                deployment.start_node(node)
            yield deployment
        finally:
            for node in list(deployment.processes):
                deployment.kill_node(node)
