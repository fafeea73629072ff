"""Runs a release's binaries, and packs what they wrote for `crates/rivenhall/tests/cli/upgrade.rs`.

    python3 tests/released/generate.py target/release tests/released/COMMIT.tar.xz

The archive has several development clusters, each with its throwaway keys and an `expected`
directory that holds the release's own answers. Never regenerate an archive: add one for each new
format. This script suits the newest release's configuration.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import closing
from pathlib import Path
from typing import Any

# The test replaces both.
BASE_PORT = 24000
ROOT_PLACEHOLDER = "/ROOT"
TIMEOUT_S = 120
STALL_LIBRARY_NAME = "stall_sync.so"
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
    def __init__(
        self, binary_directory: Path, directory: Path, node_count: int, base_port: int = BASE_PORT
    ) -> None:
        self.binary_directory, self.directory = binary_directory, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.next_numbers: dict[str, int] = {}
        self.message_count = 0
        directory.mkdir()
        self.run_command(
            f"dev --nodes {node_count} --nodes-per-firm 2 --dir . --base-port {base_port}"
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

    def get_member(self, node: int, member: int) -> Any:
        """Returns what `node` knows of the chain of `member`."""
        return self.get_status(node)["members"][member]

    def spawn_node(self, node: int, binary: str = "rivenhall") -> None:
        arguments = ["node", "run", "--config", f"node-{node}/node.toml"]
        environment = {
            **os.environ,
            "LD_PRELOAD": str(self.directory.parent / STALL_LIBRARY_NAME),
            "STALL_SYNC_PATH": f"node-{node}/stall",
        }
        self.processes[node] = subprocess.Popen(
            [self.binary_directory / binary, *arguments], cwd=self.directory, env=environment
        )

    def start_nodes(self, nodes: Iterable[int], binary: str = "rivenhall") -> None:
        for node in nodes:
            self.spawn_node(node, binary)
        wait_until(lambda: all(self.get_status(node).get("ready") for node in self.processes))

    def kill_node(self, node: int) -> None:
        self.processes[node].kill()
        self.processes.pop(node).wait()

    def erase_node(self, node: int) -> None:
        self.kill_node(node)
        shutil.rmtree(self.directory / f"node-{node}/data")

    def send_signal(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def publish_next(self, node: int, payload: str, timeout_ms: int) -> None:
        """Publishes the next number of the firm's producer. The outcome may stay unknown."""
        producer = f"payments-{node // 2}"
        flags = f"--producer {producer} --first-sequence {self.next_numbers[producer]}"
        command = f"publish --lines --subject orders {flags} --timeout {timeout_ms}ms"
        self.run_client(node, command, payload, check=False)

    def publish_twice(self, node: int, unsent_payload: str, sibling_payload: str) -> None:
        """Kills `node` with an unsent batch in its log. Its sibling certifies the same number."""
        stall_path = self.directory / f"node-{node}/stall"
        # Lets the acks of the previous message become durable.
        time.sleep(2)
        stall_path.touch()
        self.publish_next(node, unsent_payload, 1000)
        self.kill_node(node)
        stall_path.unlink()
        segments = self.directory.glob(f"node-{node}/data/*.log")
        assert any(unsent_payload.encode() in path.read_bytes() for path in segments)
        self.publish_next(node ^ 1, sibling_payload, 30_000)
        self.next_numbers[f"payments-{node // 2}"] += 1
        self.wait_for_deliveries()

    def create_evidence(self) -> None:
        """Node 3 must run as a liar. It equivocates, and is killed."""
        wait_until(lambda: self.get_status(3)["connected_peer_count"] == 3)
        self.run_client(3, "publish --subject orders.3 --timeout 2s", "pay 100", check=False)
        wait_until(lambda: all(self.get_member(node, 3)["equivocating"] for node in range(3)))
        self.kill_node(3)
        self.write_expected("evidence.json", self.run_client(0, "evidence export 3"))

    def start_equivocator(self) -> None:
        (self.directory / "node-3/liar.toml").write_text('behaviors.equivocate = "0s"')
        self.start_nodes([3], "rivenhall-testbed")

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

    def wait_for_delivered_count(self, count: int) -> None:
        wait_until(lambda: self.get_status(0)["delivered_count"] == count)
        self.wait_for_deliveries()

    def write_expected(self, name: str, content: str) -> None:
        (self.directory / "expected" / name).write_text(content)

    def record_answers(self) -> None:
        """Saves node 0's messages, digest and some certificates."""
        status = self.get_status(0)
        earliest, cursor = status["earliest_cursor"], status["cursor"]
        messages = self.run_client(0, f"subscribe --cursor {earliest} --until {cursor}")
        self.write_expected("messages.jsonl", messages)
        digest = self.run_client(0, f"digest --since {earliest} --at {cursor}")
        self.write_expected("digest.json", digest)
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
    cluster.start_equivocator()
    cluster.publish_round(range(3), 5, 100)
    cluster.run_client(2, "publish --lines --subject notes", "an unnamed producer's message\n")
    cluster.run_client(0, "subscribe --consumer ledger --count 12")
    cluster.erase_node(1)
    cluster.start_nodes([1])
    cluster.publish_round(range(3), 5, 100)

    cluster.create_evidence()
    cluster.publish_round(range(3), 5, 100)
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


def write_duplicates_cluster(cluster: Cluster) -> None:
    """Nodes 0 and 1 have certified linked copies, and nodes 2 and 3 two contents of one number."""
    cluster.start_nodes(range(4))
    cluster.publish_round(range(4), 6, 100)
    for node, unsent_payload, sibling_payload in [(0, "pay 7", "pay 7"), (2, "pay 8", "pay 9")]:
        delivered_count = cluster.get_status(1)["delivered_count"]
        cluster.publish_twice(node, unsent_payload, sibling_payload)
        cluster.start_nodes([node])
        cluster.wait_for_delivered_count(delivered_count + 2)
    cluster.publish_round(range(4), 2, 100)
    cluster.record_answers()
    # The nodes may differ in the order of the copies, and so in the one that they show.
    for node in range(4):
        command = f"subscribe --until {cluster.get_status(node)['cursor']}"
        cluster.write_expected(f"messages-{node}.jsonl", cluster.run_client(node, command))


def write_interrupted_cluster(cluster: Cluster) -> None:
    """Three batches are in progress. Only node 3 lacks "delivered", and no node has confirmed it.

    Node 1 has acked it without a certificate. Nodes 0 and 2 have also acked "acked", which has no
    certificate. Node 3 has an unsent copy of "copied", which node 2 has certified.
    """
    cluster.start_nodes(range(4))
    cluster.publish_round(range(4), 6, 100)
    cluster.publish_twice(3, "copied", "copied")
    cluster.record_answers()
    height = cluster.get_member(0, 0)["delivered_height"]

    def get_heights(node: int) -> tuple[int, int]:
        member = cluster.get_member(node, 0)
        return member["acked_height"] - height, member["delivered_height"] - height

    cluster.send_signal([2], signal.SIGSTOP)
    cluster.publish_next(0, "delivered", 500)
    assert get_heights(1) == (1, 0)
    cluster.send_signal([1], signal.SIGSTOP)
    cluster.send_signal([2], signal.SIGCONT)
    wait_until(lambda: get_heights(0) == get_heights(2) == (1, 1))
    cluster.run_client(0, "publish --subject notes --timeout 500ms", "acked", check=False)
    assert get_heights(0) == get_heights(2) == (2, 1)


def write_closed_cluster(cluster: Cluster) -> None:
    """Node 3 has equivocated, and then closed its chain."""
    cluster.start_nodes(range(3))
    cluster.start_equivocator()
    cluster.publish_round(range(3), 5, 100)
    cluster.create_evidence()
    height = cluster.get_member(0, 3)["delivered_height"]
    cluster.spawn_node(3)

    def is_closed(node: int) -> bool:
        member = cluster.get_member(node, 3)
        return bool(member["recovery_count"] and member["delivered_height"] > height)

    wait_until(lambda: all(map(is_closed, range(3))))
    cluster.publish_round(range(3), 5, 100)
    cluster.record_answers()


def write_recovering_cluster(cluster: Cluster) -> None:
    """Node 1 has lost its disk. It has announced that, and waits for the stopped node 3."""
    cluster.start_nodes(range(4))
    cluster.publish_round(range(4), 6, 100)
    cluster.record_answers()
    cluster.kill_node(3)
    cluster.erase_node(1)
    cluster.spawn_node(1)
    time.sleep(5)
    assert "recover" in cluster.get_status(1)["not_ready_reason"]


def write_snapshot_cluster(cluster: Cluster) -> None:
    """Node 0 has recovered from a snapshot, and the expected messages start there."""
    cluster.edit_configs(range(4), "20GiB", "8MiB")
    cluster.edit_configs(range(1, 4), "100years", "1s")
    cluster.apply_small_limits(4)
    cluster.start_nodes(range(4))
    beginning = cluster.get_status(0)["earliest_cursor"]
    for _ in range(8):
        cluster.publish_round(range(4), 2, 8000)
        time.sleep(0.5)
    cluster.erase_node(0)
    cluster.start_nodes([0])
    wait_until(lambda: cluster.get_status(0)["earliest_cursor"] != beginning)
    cluster.publish_round(range(4), 6, 100)
    cluster.record_answers()
    cluster.write_expected("earliest", cluster.get_status(0)["earliest_cursor"])


CLUSTERS = {
    "default": (4, write_default_cluster),
    "compacted": (7, write_compacted_cluster),
    "repaired": (4, write_repaired_cluster),
    "duplicates": (4, write_duplicates_cluster),
    "interrupted": (4, write_interrupted_cluster),
    "closed": (4, write_closed_cluster),
    "recovering": (4, write_recovering_cluster),
    "snapshot": (4, write_snapshot_cluster),
}


def build_stall_library(directory: str) -> None:
    source_path = Path(__file__).resolve().parents[1] / "stall_sync.c"
    compiler_arguments = ["-shared", "-fPIC", str(source_path), "-o", STALL_LIBRARY_NAME]
    subprocess.run(["cc", *compiler_arguments], cwd=directory, check=True)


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
        build_stall_library(root)
        for name, (node_count, write_cluster) in CLUSTERS.items():
            directory = Path(root, name)
            # Every node ends by SIGKILL, so its next start also replays the log.
            with closing(Cluster(binary_directory, directory, node_count)) as cluster:
                write_cluster(cluster)
            archive.add(directory, name)


if __name__ == "__main__":
    main()
