"""Real nodes on the loopback interface, for an application's integration tests."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from os import PathLike
from pathlib import Path
from typing import Any, Self

from ._sync import Client
from .errors import UnavailableError

# Below the ephemeral ports, so that no outgoing connection takes the port of a stopped node.
CANDIDATE_PORTS = range(8192, 10240)
PORTS_PER_NODE = 3
# Reached only by a node that hangs, even on a busy machine.
START_TIMEOUT_SECONDS = 120


class LocalCluster:
    """The layout of `rivenhall dev` in a new `directory`. A `with` block runs its nodes.

    `binary` is the `rivenhall` program. Every node declares the named consumers in `consumers`,
    or else has the consumer `default`.
    """

    def __init__(
        self,
        directory: str | PathLike[str],
        *,
        node_count: int = 4,
        nodes_per_firm: int = 1,
        consumers: Sequence[str] = (),
        binary: str | PathLike[str] = "rivenhall",
    ) -> None:
        self.directory = Path(directory)
        self.binaries = [binary] * node_count
        """The program that `start_node` runs for each node."""
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        """The running nodes."""
        base_port, self._port_locks = _reserve_ports(PORTS_PER_NODE * node_count)
        layout = [f"--nodes={node_count}", f"--nodes-per-firm={nodes_per_firm}"]
        location = [f"--dir={self.directory}", f"--base-port={base_port}"]
        command = [binary, "dev", "--generate-only", *layout, *location]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        for path in self.directory.glob("node-*/node.toml"):
            setting = f"consumers = {json.dumps(list(consumers))}"
            path.write_text(path.read_text().replace("consumers = []", setting, 1))

    def get_profile(self, name: str) -> Path:
        """Returns the `client.toml` of a firm, such as `firm-0`, or of a node, such as `node-0`."""
        return self.directory / name / "client.toml"

    def start_node(self, node: int) -> None:
        """Returns without waiting. The node stops when this process exits."""
        directory = self.directory / f"node-{node}"
        arguments = ["node", "run", f"--config={directory}/node.toml", "--stop-on-stdin-close"]
        with (directory / "node.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(
                [self.binaries[node], *arguments], stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def kill_node(self, node: int) -> None:
        with self.processes.pop(node) as process:
            process.kill()

    def wait_until_ready(self, node: int) -> None:
        """Waits until `node` accepts publishes."""
        client = Client.connect(self.get_profile(f"node-{node}"))
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.processes[node].poll() is None:
            with suppress(UnavailableError):
                if client.get_status().ready:
                    return
            time.sleep(0.02)
        log = (self.directory / f"node-{node}/node.log").read_text()
        raise RuntimeError(f"node {node} did not become ready:\n{log[-2000:]}")

    def close(self) -> None:
        """Kills the running nodes. `directory` is kept."""
        for node in list(self.processes):
            self.kill_node(node)
        self._port_locks.close()

    def __enter__(self) -> Self:
        try:
            for node in range(len(self.binaries)):
                self.start_node(node)
            for node in self.processes:
                self.wait_until_ready(node)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def pause_process(process: subprocess.Popen[Any]) -> None:
    """Sends SIGSTOP, and waits until all threads have stopped. SIGCONT resumes the process."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)


def _reserve_ports(port_count: int) -> tuple[int, ExitStack]:
    """UDP sockets on the same ports keep other clusters away, and leave the TCP ports free."""
    candidates = CANDIDATE_PORTS[:-port_count:port_count]
    for base_port in random.SystemRandom().sample(candidates, len(candidates)):
        with suppress(OSError), ExitStack() as locks:
            for port in range(base_port, base_port + port_count):
                locks.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            return base_port, locks.pop_all()
    raise OSError(f"127.0.0.1 has no {port_count} consecutive free ports in {CANDIDATE_PORTS}")
