"""Runs a release's binaries, and packs what they wrote for `crates/rivenhall/tests/cli/upgrade.rs`.

    python3 tests/released/generate.py target/release tests/released/COMMIT.tar.xz

The archive has several development clusters, each with its throwaway keys and an `expected`
directory that holds the release's own answers. Never regenerate an archive: add one for each new
format. This script suits the newest release's configuration.
"""

import argparse
import json
import re
import shutil
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import closing
from pathlib import Path
from typing import Any

# The test replaces both.
BASE_PORT = 7400
ROOT_PLACEHOLDER = "/ROOT"
TIMEOUT_S = 120
# They allow a disk budget of 4 MiB at 7 nodes.
SMALL_LIMITS = {
    "max_payload_bytes": 8192,
    "max_batch_bytes": 65536,
    "window_batches": 16,
    "range_bytes": 65536,
}


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_S} s")
        time.sleep(0.1)


class Cluster:
    def __init__(self, binary_directory: Path, directory: Path, node_count: int) -> None:
        self.binary_directory, self.directory = binary_directory, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.next_numbers: dict[str, int] = {}
        self.message_count = 0
        directory.mkdir()
        self.run_command(
            f"dev --nodes {node_count} --nodes-per-firm 2 --dir . --base-port {BASE_PORT}"
            " --generate-only"
        )
        (directory / "expected").mkdir()
        self.edit_configs(range(node_count), "7days", "100years")
        self.edit_configs(range(node_count), "messages = false", "messages = true")

    def close(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)

    def edit_configs(self, nodes: Iterable[int], old: str, new: str) -> None:
        for node in nodes:
            path = self.directory / f"node-{node}/node.toml"
            assert old in path.read_text(), f"{path} lacks {old!r}"
            path.write_text(path.read_text().replace(old, new))

    def declare_consumer(self, nodes: Collection[int]) -> None:
        self.edit_configs(nodes, "consumers = []", 'consumers = ["ledger"]')
        self.edit_configs(nodes, "messages = true", "messages = false")

    def configure_archive(self, node: int) -> None:
        archive = f'[archive]\nurl = "file://{self.directory}/archive"\nflush_interval = "1s"\n'
        self.edit_configs([node], "[network]", f"{archive}\n[network]")

    def apply_small_limits(self, node_count: int) -> None:
        committee = self.directory / "committee.toml"
        for key, value in SMALL_LIMITS.items():
            text = re.sub(rf"{key} = \d+", f"{key} = {value}", committee.read_text())
            committee.write_text(text)
        for node in range(node_count):
            shutil.rmtree(self.directory / f"node-{node}/data")
            self.run_command(f"node init --config node-{node}/node.toml")

    def run_command(self, arguments: str, stdin: str = "", check: bool = True) -> str:
        return subprocess.run(
            [self.binary_directory / "rivenhall", *arguments.split()],
            cwd=self.directory,
            input=stdin,
            stdout=subprocess.PIPE,
            text=True,
            check=check,
            timeout=TIMEOUT_S,
        ).stdout

    def run_client(self, node: int, arguments: str, stdin: str = "", check: bool = True) -> str:
        return self.run_command(f"{arguments} --profile node-{node}/client.toml", stdin, check)

    def get_status(self, node: int) -> Any:
        return json.loads(self.run_client(node, "status --json", check=False) or "{}")

    def start_nodes(self, nodes: Iterable[int], binary: str = "rivenhall") -> None:
        for node in nodes:
            arguments = ["node", "run", "--config", f"node-{node}/node.toml"]
            self.processes[node] = subprocess.Popen(
                [self.binary_directory / binary, *arguments], cwd=self.directory
            )
        wait_until(lambda: all(self.get_status(node).get("ready") for node in self.processes))

    def kill_node(self, node: int) -> None:
        self.processes[node].kill()
        self.processes.pop(node).wait()

    def publish_round(self, nodes: Iterable[int], count: int, payload_bytes: int) -> None:
        """Each node publishes `count` messages of its firm's producer, so that nodes alternate."""
        for node in nodes:
            producer = f"payments-{node // 2}"
            first = self.next_numbers.get(producer, 1)
            texts = (f"{producer} number {number} " for number in range(first, first + count))
            lines = "".join(text.ljust(payload_bytes, ".") + "\n" for text in texts)
            flags = f"--producer {producer} --first-sequence {first} --subject orders.{node}"
            if self.message_count:
                flags += f" --requires firm-0/payments-0/{self.next_numbers['payments-0'] - 1}"
            self.run_client(node, f"publish --lines {flags}", lines)
            self.next_numbers[producer] = first + count
            self.message_count += count
            self.wait_for_deliveries()

    def wait_for_deliveries(self) -> None:
        wait_until(lambda: len({self.get_status(node)["cursor"] for node in self.processes}) == 1)

    def write_expected(self, name: str, content: str) -> None:
        (self.directory / "expected" / name).write_text(content)

    def record_answers(self) -> None:
        """Saves node 0's messages, digest and some certificates."""
        cursor = self.get_status(0)["cursor"]
        messages = self.run_client(0, f"subscribe --until {cursor}")
        self.write_expected("messages.jsonl", messages)
        self.write_expected("digest.json", self.run_client(0, f"digest --at {cursor}"))
        ids = [json.loads(line)["id"] for line in messages.splitlines()]
        lines = []
        for message_id in ids[:: len(ids) // 7]:
            certificate = json.loads(self.run_client(0, f"certificate get {message_id}"))
            lines.append(json.dumps({"id": message_id, "certificate": certificate}) + "\n")
        self.write_expected("certificates.jsonl", "".join(lines))


def write_default_cluster(cluster: Cluster) -> None:
    """Default limits. Node 0 has a consumer, node 1 has lost a disk and node 3 has equivocated."""
    cluster.declare_consumer([0])
    cluster.start_nodes(range(3))
    (cluster.directory / "node-3/liar.toml").write_text('behaviors.equivocate = "0s"')
    cluster.start_nodes([3], "rivenhall-testbed")
    cluster.publish_round(range(3), 5, 100)
    cluster.run_client(2, "publish --lines --subject notes", "an unnamed producer's message\n")
    cluster.run_client(0, "subscribe --consumer ledger --count 12")
    cluster.kill_node(1)
    shutil.rmtree(cluster.directory / "node-1/data")
    cluster.start_nodes([1])
    cluster.publish_round(range(3), 5, 100)

    wait_until(lambda: cluster.get_status(3)["connected_peer_count"] == 3)
    cluster.run_client(3, "publish --subject orders.3 --timeout 2s", "pay 100", check=False)
    wait_until(lambda: all(cluster.get_status(it)["members"][3]["equivocating"] for it in range(3)))
    cluster.kill_node(3)
    cluster.publish_round(range(3), 5, 100)
    cluster.write_expected("evidence.json", cluster.run_client(0, "evidence export 3"))
    cluster.record_answers()


def write_compacted_cluster(cluster: Cluster) -> None:
    """Node 6 is absent. Node 0 has an archive, and nodes 1 to 5 have shards and a consumer."""
    holders = range(1, 6)
    cluster.edit_configs(range(6), "20GiB", "4MiB")
    cluster.declare_consumer(holders)
    cluster.configure_archive(0)
    cluster.apply_small_limits(7)
    cluster.start_nodes(range(7))
    cluster.publish_round(range(7), 2, 100)
    cluster.kill_node(6)

    def count_shard_files(node: int) -> int:
        return len(list(cluster.directory.glob(f"node-{node}/data/*.shards")))

    while min(map(count_shard_files, holders)) < 2:
        cluster.publish_round(range(6), 4, 8000)
        for node in holders:
            cluster.run_client(node, "subscribe --consumer ledger --idle-timeout 200ms")
    # The consumer has not committed these.
    cluster.publish_round(range(6), 2, 100)
    cluster.record_answers()
    cluster.edit_configs([0], str(cluster.directory), ROOT_PLACEHOLDER)


def write_repaired_cluster(cluster: Cluster) -> None:
    """Node 0's log and node 1's archive have a patch. Node 2 abandons its consumer and node 3."""
    cluster.edit_configs([0, 1], "20GiB", "8MiB")
    cluster.edit_configs([1], "100years", "1s")
    cluster.configure_archive(1)
    cluster.declare_consumer([2])
    cluster.apply_small_limits(4)
    cluster.start_nodes(range(4))
    cluster.publish_round(range(4), 5, 100)
    cluster.run_client(2, "subscribe --consumer ledger --count 12")
    cluster.run_client(2, "retention abandon --consumer ledger")

    def find_files(pattern: str) -> list[Path]:
        return sorted(cluster.directory.glob(pattern))

    wait_until(lambda: cluster.get_status(1)["archive"]["chunk_count"])
    first_parts = find_files("archive/*/node-1/parts/*/*")
    first_segments = [find_files(f"node-{node}/data/*.log")[0] for node in (0, 1)]
    while first_segments[1].exists() or not find_files("node-0/data/checkpoint"):
        cluster.publish_round(range(4), 2, 8000)
        time.sleep(0.5)
    for node in (0, 1):
        cluster.kill_node(node)
    content = bytearray(first_segments[0].read_bytes())
    content[content.index(b"payments-1 number 1 ")] ^= 1
    first_segments[0].write_bytes(content)
    first_parts[0].unlink()
    cluster.start_nodes([0, 1])
    for node in (0, 1):
        cluster.run_client(node, f"subscribe --count {cluster.message_count}")
    wait_until(lambda: find_files("node-0/data/*.patch") and find_files("archive/*/*/patches/*"))

    cluster.kill_node(3)
    cluster.run_client(2, "retention abandon --node 3")
    cluster.publish_round(range(3), 2, 100)
    cluster.record_answers()
    cluster.edit_configs([1], str(cluster.directory), ROOT_PLACEHOLDER)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="has rivenhall and rivenhall-testbed")
    parser.add_argument("output_path", type=Path, help="the .tar.xz file to create")
    arguments = parser.parse_args()
    binary_directory = arguments.binary_directory.resolve()
    with (
        tempfile.TemporaryDirectory() as root,
        tarfile.open(arguments.output_path, "x:xz", preset=9) as archive,
    ):
        for name, node_count, write_cluster in [
            ("default", 4, write_default_cluster),
            ("compacted", 7, write_compacted_cluster),
            ("repaired", 4, write_repaired_cluster),
        ]:
            directory = Path(root, name)
            # Every node ends by SIGKILL, so its next start also replays the log.
            with closing(Cluster(binary_directory, directory, node_count)) as cluster:
                write_cluster(cluster)
            archive.add(directory, name)


if __name__ == "__main__":
    main()
