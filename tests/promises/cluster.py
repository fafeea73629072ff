"""Node processes on loopback, and the faults that they undergo."""

import json
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from enum import Enum
from pathlib import Path
from typing import IO, Any

NODE_COUNT, NODES_PER_FIRM, MAX_FAULTY = 7, 3, 2
PORT_COUNT = 3 * NODE_COUNT
# Reached only by a process that hangs, even on a busy machine.
HANG_TIMEOUT_S = 120
CONSUMER = "ledger"

Stream = int | IO[bytes]


class DiskLoss(Enum):
    EMPTY = "empty disks"
    RESTORED = "old disks with --restored"
    ROLLED_BACK = "old disks without --restored"


def find_base_port(port_count: int = PORT_COUNT) -> int:
    """Stays below the ephemeral range, so no outgoing connection takes a killed node's port."""
    candidates = range(2000, 7000, port_count)
    for base_port in random.sample(candidates, len(candidates)):
        with suppress(OSError), ExitStack() as listeners:
            for port in range(base_port, base_port + port_count):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"no {port_count} consecutive free ports in {candidates}")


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

    def set_range_bytes(self, range_bytes: int) -> None:
        """A data directory is bound to the committee's limits, so each is formatted again."""
        path = self.directory / "committee.toml"
        setting = f"range_bytes = {range_bytes}"
        path.write_text(re.sub(r"range_bytes = \d+", setting, path.read_text()))
        for config_path in self.directory.glob("node-*/node.toml"):
            shutil.rmtree(config_path.parent / "data")
            self.run_command("node", "init", f"--config={config_path}").check_returncode()

    def configure_retention(self, disk_budget_bytes: int, consumers: list[str]) -> None:
        for path in self.directory.glob("node-*/node.toml"):
            config = path.read_text().replace('"20GiB"', f'"{disk_budget_bytes}B"')
            path.write_text(config.replace("consumers = []", f"consumers = {consumers}"))

    def get_status(self, node: int) -> dict[str, Any]:
        """Returns no fields if `node` is unreachable."""
        profile = f"--profile={self.directory}/node-{node}/client.toml"
        return dict(json.loads(self.run_command("status", "--json", profile).stdout or "{}"))

    def measure_store_bytes(self, node: int) -> int:
        """Counts by inode, since the node renames files during the scan."""
        sizes = {}
        with suppress(FileNotFoundError):
            for path in (self.directory / f"node-{node}/data").rglob("*"):
                metadata = path.stat()
                sizes[metadata.st_ino] = metadata.st_size
        return sum(sizes.values())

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
                log = self.read_log(node)
                raise RuntimeError(f"node {node} exited with status {process.returncode}:\n{log}")

    def restore_node(self, node: int, *flags: str) -> None:
        """Resumes `node` if it has a process, and otherwise starts one with `flags`."""
        if node in self.nodes:
            self.nodes[node].send_signal(signal.SIGCONT)
            return
        directory = self.directory / f"node-{node}"
        if (directory / "data/checkpoint").exists() and any(directory.glob("data/*.index")):
            self.fault_counts["checkpoint restarts"] += 1
        arguments = ["node", "run", f"--config={directory}/node.toml", "--stop-on-stdin-close"]
        with (directory / "node.log").open("ab") as log:
            self.nodes[node] = self.spawn_process([*arguments, *flags], log, log)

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

    def inject_disk_loss(self, rng: random.Random, kind: DiskLoss) -> None:
        """Replaces one node's data directory, and injects another fault during its recovery."""
        node = rng.randrange(NODE_COUNT)
        data_directory = self.directory / f"node-{node}/data"
        replacement_directory = data_directory.with_name("replacement")
        if kind is DiskLoss.EMPTY:
            replacement_directory.mkdir()
        else:
            self.kill_nodes([node])
            shutil.copytree(data_directory, replacement_directory)
            self.restore_node(node)
            self.wait_until_ready(node)
            time.sleep(rng.uniform(0.5, 3))
        self.kill_nodes([node])
        shutil.rmtree(data_directory)
        replacement_directory.rename(data_directory)
        self.restore_node(node, *(["--restored"] if kind is DiskLoss.RESTORED else []))
        self.fault_counts[kind.value] += 1
        time.sleep(rng.uniform(0, 0.5))
        self.inject_fault(rng, MAX_FAULTY - 1)
        self.wait_until_ready(node)

    def wait_until_ready(self, node: int) -> None:
        deadline_s = time.monotonic() + HANG_TIMEOUT_S
        while not (status := self.get_status(node)).get("ready"):
            if time.monotonic() > deadline_s or self.nodes[node].poll() is not None:
                raise RuntimeError(f"node {node} is not ready: {status}\n{self.read_log(node)}")
            time.sleep(0.2)

    def read_log(self, node: int) -> str:
        return (self.directory / f"node-{node}/node.log").read_text()[-2000:]
