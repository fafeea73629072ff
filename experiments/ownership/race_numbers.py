"""Tries to get two messages certified under one number, on real processes under faults.

    python3 experiments/ownership/race_numbers.py target/release --seed 1

Every node of a firm has its own instance of each producer, and each line is unique. The seed chooses the
layout, the liar and the faults. The exit status is 1 if a promise is broken, or an honest firm stays blocked.
"""

import argparse
import asyncio
import itertools
import json
import random
import shutil
import signal
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from delayed_cluster import Cluster, create_cluster, wait_until

REFUSED = 3
SMALL_LIMITS = (
    "max_payload_bytes = 8192\nmax_batch_bytes = 65536\nwindow_batches = 16\nrange_bytes = 65536"
)
BEHAVIORS = [
    *["conflicting_content", "reuse_numbers", "hoard_tokens", "repeat_takeovers", "fork_handover"],
    *["equivocate", "ack_everything", "omit_dependencies", "fork_by_recovery", "false_replies"],
]
FAULTS = ["kill", "stop", "pause", "cut", "cut in", "cut out", "siblings", "empty", "backup", "all"]
Key = tuple[str, str, int]


@dataclass
class Race:
    cluster: Cluster
    firm_size: int
    draw: random.Random
    is_running: bool = True
    receipts: dict[str, Any] = field(default_factory=dict)
    """By payload, which starts with the node that it was sent to."""
    refused: set[str] = field(default_factory=set)
    shown: list[tuple[int, Any]] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    line_numbers: "itertools.count[int]" = field(default_factory=itertools.count)

    async def publish_lines(self, node: int, producer: str, line_count: int) -> bool:
        """Sends new lines from the node's next number on, and returns whether all are certified."""
        answers = await self.cluster.query_node(node, f"producer show --json {producer}")
        first = 1 + max((it.get("delivered_sequence", 0) for it in answers), default=0)
        flags = f"--producer {producer} --first-sequence {first} --timeout 8s --lines"
        command = f"publish --profile node-{node}/client.toml --subject orders {flags}"
        process = await self.cluster.spawn_command(command)
        assert process.stdin
        lines: list[str] = []
        interval_s = self.draw.choice([0, 0.005, 0.05])
        with suppress(ConnectionError):
            while len(lines) < line_count and not process.stdin.is_closing():
                lines.append(f"{node} {next(self.line_numbers)} {'.' * 3000}")
                process.stdin.write(f"{lines[-1]}\n".encode())
                await asyncio.sleep(interval_s)
        process.stdin.close()
        output, _ = await process.communicate()
        receipts = [json.loads(line) for line in output.splitlines()]
        self.receipts.update(zip(lines, receipts, strict=False))
        if process.returncode == REFUSED:
            self.refused.update(lines[len(receipts) :])
        self.counts[f"status {process.returncode}"] += 1
        return process.returncode == 0

    async def race_producers(self, node: int) -> None:
        while self.is_running:
            new_name = f"new-{int(time.monotonic())}"
            producer = self.draw.choice(["payments", "payments", "risk", new_name])
            await self.publish_lines(node, producer, self.draw.choice([1, 5, 40]))
            await asyncio.sleep(self.draw.uniform(0, 0.3))

    async def record_messages(self, node: int) -> None:
        """A live subscriber also sees what a node later loses or deletes."""
        flags = "--from earliest"
        while True:
            command = f"subscribe --profile node-{node}/client.toml {flags}"
            process = await self.cluster.spawn_command(command)
            assert process.stdout
            try:
                async for line in process.stdout:
                    self.shown.append((node, json.loads(line)))
                    flags = f"--cursor {self.shown[-1][1]['cursor']}"
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
            if b"deleted" in (await process.communicate())[1]:
                flags = "--from earliest"
            await asyncio.sleep(0.2)

    async def inject_fault(self, node: int, fault: str) -> None:
        cluster, duration_s = self.cluster, self.draw.choice([0.2, 0.7, 1.5, 3, 6])
        data_path = cluster.directory / f"node-{node}/data"
        backup_path = data_path.with_name("backup")
        stopped = list(cluster.processes) if fault == "all" else [node]
        if fault in ("pause", "siblings") or fault.startswith("cut"):
            stopped = []
        for it in stopped:
            await cluster.stop_node(it, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        is_restored = fault == "backup" and backup_path.exists()
        if fault == "empty" or is_restored:
            shutil.rmtree(data_path)
        if is_restored:
            backup_path.rename(data_path)
        elif fault in ("kill", "backup") and not backup_path.exists():
            shutil.copytree(data_path, backup_path)
        elif fault == "pause":
            cluster.processes[node].send_signal(signal.SIGSTOP)
        elif fault == "siblings":
            firm = [it for it in cluster.nodes if it // self.firm_size == node // self.firm_size]
            cluster.cut_links |= set(itertools.product(firm, firm))
        elif fault.startswith("cut"):
            cluster.cut_node(node, fault.removeprefix("cut") or "in out")
        await asyncio.sleep(duration_s)
        cluster.cut_links.clear()
        for it in stopped:
            await cluster.start_node(it, *["--restored"] * is_restored)
        cluster.processes[node].send_signal(signal.SIGCONT)
        if fault == "empty" or is_restored:
            await wait_until(lambda: self.has_recovered(node))

    async def has_recovered(self, node: int) -> bool:
        """A lying sibling can keep it from becoming ready, but not from voting."""
        statuses = await self.cluster.query_node(node, "status --json")
        return any(
            it["current"] and "recovering" not in str(it["not_ready_reason"]) for it in statuses
        )

    def check_record(self) -> None:
        messages: dict[Key, tuple[str, str]] = {}
        for node, it in self.shown:
            key = (it["firm"], it["producer"], it["producer_sequence"])
            value = (it["id"], it["payload"])
            assert messages.setdefault(key, value) == value, f"two messages under {key} at {node}"
        by_payload = {payload: (key, it) for key, (it, payload) in messages.items()}
        for payload, receipt in self.receipts.items():
            key, message_id = by_payload[payload]
            assert (message_id, key[2]) == (receipt["id"], receipt["producer_sequence"]), receipt
        assert not self.refused & by_payload.keys(), "a refused line is delivered"
        for (firm, producer, number), (message_id, payload) in messages.items():
            assert number == 1 or (firm, producer, number - 1) in messages, (producer, number)
            sender = message_id.split(":")[0]
            assert int(sender) in self.cluster.liars or payload.split()[0] == sender, message_id


async def run_race(cluster: Cluster, firm_size: int, seed: int, duration_s: float) -> None:
    race, draw = Race(cluster, firm_size, random.Random(seed)), random.Random(seed)
    honest = [node for node in cluster.nodes if node not in cluster.liars]
    await asyncio.gather(*map(cluster.start_node, cluster.nodes))
    await asyncio.gather(*map(cluster.wait_until_ready, honest))
    recorders = [asyncio.create_task(race.record_messages(node)) for node in honest]
    racers = [
        asyncio.create_task(race.race_producers(node)) for node in honest[: 2 * firm_size] * 2
    ]
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        await asyncio.sleep(draw.uniform(0, 2))
        node, fault = draw.choice(honest), draw.choice(FAULTS)
        print(f"{time.strftime('%T')} {fault} {node}", flush=True)
        await race.inject_fault(node, fault)
    race.is_running = False
    await asyncio.gather(*racers)
    lying_firms = {node // firm_size for node in cluster.liars}
    for node in (it for it in honest if it // firm_size not in lying_firms):
        await wait_until(lambda: race.publish_lines(node, "payments", 1), 60)  # noqa: B023

    async def is_shown_everywhere() -> bool:
        last_ids = {(it["sender"], it["sequence"]) for it in race.receipts.values()}
        last_ids = set(dict(sorted(last_ids)).items())
        shown = {(node, it["sender"], it["sequence"]) for node, it in race.shown}
        return last_ids <= {it[1:] for it in shown} and all(
            (node, *it) in shown
            for node in honest
            for it in last_ids
            if it[0] // firm_size not in lying_firms
        )

    await wait_until(is_shown_everywhere, 60)
    for task in recorders:
        task.cancel()
    race.check_record()
    print(
        f"PASS {len(race.receipts)} receipts, {len(race.refused)} refused lines", dict(race.counts)
    )


async def run_seed(arguments: argparse.Namespace) -> None:
    draw = random.Random(arguments.seed)
    node_count, firm_size = draw.choice([(4, 2), (7, 2), (7, 3)])
    delay_factor, has_small_disks = draw.choice([0, 0.1, 0.5]), draw.random() < 0.5
    async with create_cluster(arguments.binary_directory, node_count, delay_factor) as cluster:
        await cluster.generate_files(firm_size, arguments.base_port, SMALL_LIMITS * has_small_disks)
        for node in cluster.nodes if has_small_disks else []:
            shutil.rmtree(cluster.directory / f"node-{node}/data")
            await (await cluster.spawn_command(f"node init --config node-{node}/node.toml")).wait()
            cluster.edit_config(node, "20GiB", "16MiB")
            cluster.edit_config(node, "7days", "5s")
        behaviors = draw.sample(BEHAVIORS, draw.randint(0, 3)) if node_count > 4 else []
        if behaviors:
            cluster.liars = {draw.randrange(firm_size)}
            text = "".join(f'behaviors.{name} = "3s"\n' for name in behaviors)
            (cluster.directory / f"node-{min(cluster.liars)}/liar.toml").write_text(text)
        print(
            f"{node_count=} {firm_size=} {delay_factor=} {has_small_disks=}",
            cluster.liars,
            behaviors,
        )
        await run_race(cluster, firm_size, arguments.seed, arguments.duration_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration-s", type=float, default=45)
    parser.add_argument("--base-port", type=int, default=24000, help="the first of 70 ports")
    asyncio.run(run_seed(parser.parse_args()))


if __name__ == "__main__":
    main()
