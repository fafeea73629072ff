"""Kills a release's cluster under load, and checks that the present binary continues it.

    python3 tests/released/upgrade_under_load.py RELEASE_DIRECTORY target/release --seed 1

The release's publishers keep running, and retry across the upgrade. The seed chooses the size, the
time of the kill, and a node that is absent or returns from a backup. Every node must then show each
number of each producer once, in order, and with the fingerprint of its receipt.
"""

import argparse
import json
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import generate
from generate import Cluster, wait_until

PRODUCERS_PER_FIRM = 3
LINES_PER_WRITE = 20


class Publisher:
    """Publishes about 2,000 messages a second. Each payload starts with its number."""

    def __init__(self, cluster: Cluster, firm: int, producer: str | None) -> None:
        flags = f"--profile firm-{firm}/client.toml --lines --subject orders --timeout 5m"
        flags += f" --producer {producer}" if producer else ""
        self.process = subprocess.Popen(
            [cluster.binary_directory / "rivenhall", "publish", *flags.split()],
            cwd=cluster.directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.fingerprints: list[str] = []
        self.sent_count, self.is_stopping = 0, False
        self.threads = [threading.Thread(target=it, daemon=True) for it in (self.write, self.read)]
        for thread in self.threads:
            thread.start()

    def write(self) -> None:
        assert self.process.stdin is not None
        with self.process.stdin as stdin:
            while not self.is_stopping:
                for _ in range(LINES_PER_WRITE):
                    self.sent_count += 1
                    stdin.write(f"{self.sent_count} {'.' * 200}\n")
                stdin.flush()
                time.sleep(0.01)

    def read(self) -> None:
        assert self.process.stdout is not None
        for line in self.process.stdout:
            self.fingerprints.append(json.loads(line)["fingerprint"])

    def wait_for_progress(self) -> None:
        count = self.sent_count
        wait_until(lambda: len(self.fingerprints) > count)

    def stop(self) -> None:
        self.is_stopping = True
        assert self.process.wait(generate.TIMEOUT_S) == 0
        for thread in self.threads:
            thread.join()
        assert len(self.fingerprints) == self.sent_count


def check_node(cluster: Cluster, node: int, publishers: list[Publisher]) -> None:
    cursor = cluster.get_status(node)["cursor"]
    fingerprints: dict[tuple[str, str], list[str]] = defaultdict(list)
    for line in cluster.run_client(node, f"subscribe --until {cursor}").splitlines():
        message = json.loads(line)
        shown = fingerprints[message["firm"], message["producer"]]
        shown.append(message["fingerprint"])
        assert message["producer_sequence"] == len(shown) == int(message["payload"].split()[0])
    assert sorted(fingerprints.values()) == sorted(it.fingerprints for it in publishers)


def run_upgrade(cluster: Cluster, node_count: int, directory: Path, draw: random.Random) -> None:
    cluster.start_nodes(range(node_count))
    names = [None, *(f"payments-{index}" for index in range(PRODUCERS_PER_FIRM - 1))]
    firms = range(node_count // 2)
    publishers = [Publisher(cluster, firm, name) for firm in firms for name in names]
    try:
        odd_node = draw.randrange(node_count)
        fault = draw.choice(["none", "absent", "backup", "empty"])
        data_path = cluster.directory / f"node-{odd_node}/data"
        backup_path = cluster.directory / "backup"
        time.sleep(draw.uniform(1, 2))
        if fault != "none":
            cluster.kill_node(odd_node)
            shutil.copytree(data_path, backup_path)
        if fault in ("backup", "empty"):
            cluster.spawn_node(odd_node)
        time.sleep(draw.uniform(0.5, 5))
        # Each kill leaves the publishers a little time to fail over.
        for node in draw.sample(list(cluster.processes), len(cluster.processes)):
            cluster.kill_node(node)
            time.sleep(draw.choice([0, 0, 0.02, 0.5]))
        if fault in ("backup", "empty"):
            shutil.rmtree(data_path)
        if fault == "backup":
            backup_path.rename(data_path)

        cluster.binary_directory, started_at = directory, time.monotonic()
        cluster.start_nodes(it for it in range(node_count) if fault != "absent" or it != odd_node)
        ready_s = time.monotonic() - started_at
        for publisher in publishers:
            publisher.wait_for_progress()
        if fault == "absent":
            cluster.start_nodes([odd_node])
        cluster.kill_node(draw.choice([node for node in range(4) if node != odd_node]))
        for publisher in publishers:
            publisher.wait_for_progress()
        for publisher in publishers:
            publisher.stop()
    finally:
        for publisher in publishers:
            publisher.process.kill()
    cluster.start_nodes([node for node in range(node_count) if node not in cluster.processes])
    cluster.wait_for_deliveries()
    for node in range(node_count):
        check_node(cluster, node, publishers)
    message_count = sum(publisher.sent_count for publisher in publishers)
    print(f"{node_count} nodes, fault {fault}: ready in {ready_s:.1f} s, {message_count} messages")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_directory", type=Path, help="has the release's rivenhall")
    parser.add_argument("binary_directory", type=Path, help="has the present rivenhall")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--base-port", type=int, default=generate.BASE_PORT)
    arguments = parser.parse_args()
    draw = random.Random(arguments.seed)
    node_count = draw.choice([4, 7])
    with tempfile.TemporaryDirectory() as root:
        release_directory, directory = arguments.release_directory.resolve(), Path(root, "cluster")
        generate.build_stall_library(root)
        cluster = Cluster(release_directory, directory, node_count, arguments.base_port)
        with closing(cluster):
            run_upgrade(cluster, node_count, arguments.binary_directory.resolve(), draw)


if __name__ == "__main__":
    main()
