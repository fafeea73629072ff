"""Node processes on loopback, and the faults that they undergo."""

import random
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO

NODE_COUNT, NODES_PER_FIRM, MAX_FAULTY = 7, 3, 2
PORT_COUNT = 3 * NODE_COUNT
# Reached only by a process that hangs, even on a busy machine.
HANG_TIMEOUT_S = 120

Stream = int | IO[bytes]


def find_base_port() -> int:
    """Stays below the ephemeral range, so no outgoing connection takes a killed node's port."""
    candidates = range(2000, 7000, PORT_COUNT)
    for base_port in random.sample(candidates, len(candidates)):
        with suppress(OSError), ExitStack() as listeners:
            for port in range(base_port, base_port + PORT_COUNT):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"no {PORT_COUNT} consecutive free ports in {candidates}")


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.spawn_lock = threading.Lock()
        self.is_closed = False
        self.fault_counts: Counter[str] = Counter()
        self.run_command(
            *("dev", "--generate-only", f"--dir={directory}", f"--base-port={find_base_port()}"),
            *(f"--nodes={NODE_COUNT}", f"--nodes-per-firm={NODES_PER_FIRM}"),
        ).check_returncode()

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        command = [str(self.binary), *arguments]
        return subprocess.run(command, capture_output=True, timeout=HANG_TIMEOUT_S, check=False)

    def spawn_process(
        self, arguments: list[str], stdout: Stream, stderr: Stream
    ) -> subprocess.Popen[bytes]:
        with self.spawn_lock:
            if self.is_closed:
                raise RuntimeError(f"cannot run {arguments}: the cluster is closed")
            command = [str(self.binary), *arguments]
            process = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr
            )
            self.processes.append(process)
            return process

    def close(self) -> None:
        with self.spawn_lock:
            self.is_closed = True
        for process in self.processes:
            process.kill()
            process.wait()

    def kill_nodes(self, nodes: list[int]) -> None:
        for node in nodes:
            self.nodes[node].kill()
        for node in nodes:
            process = self.nodes.pop(node)
            process.communicate()
            if process.returncode != -signal.SIGKILL:
                log = (self.directory / f"node-{node}/node.log").read_text()[-2000:]
                raise RuntimeError(f"node {node} exited with status {process.returncode}:\n{log}")

    def restore_node(self, node: int) -> None:
        """Resumes `node` if it has a process, and otherwise starts one."""
        if node in self.nodes:
            self.nodes[node].send_signal(signal.SIGCONT)
            return
        directory = self.directory / f"node-{node}"
        if (directory / "data/checkpoint").exists() and any(directory.glob("data/*.index")):
            self.fault_counts["checkpoint restarts"] += 1
        arguments = ["node", "run", f"--config={directory}/node.toml", "--stop-on-stdin-close"]
        with (directory / "node.log").open("ab") as log:
            self.nodes[node] = self.spawn_process(arguments, log, log)

    def inject_fault(self, rng: random.Random, faulty_count: int) -> None:
        """Kills or pauses `faulty_count` nodes at once, then restores them one by one."""
        nodes = rng.sample(range(NODE_COUNT), faulty_count)
        kill_count = rng.choice([faulty_count, rng.randint(0, faulty_count)])
        for node in nodes[kill_count:]:
            self.nodes[node].send_signal(signal.SIGSTOP)
        self.kill_nodes(nodes[:kill_count])
        self.fault_counts.update(kills=kill_count, pauses=faulty_count - kill_count)
        self.fault_counts["quorum losses"] += faulty_count > MAX_FAULTY
        # 6 s exceeds the failover timeout of clients and the idle timeout of peer connections.
        time.sleep(rng.choice([0, 0.1, 0.3, 0.5, 1, 2, 6]))
        for node in nodes:
            self.restore_node(node)
            time.sleep(rng.uniform(0, 0.2))
