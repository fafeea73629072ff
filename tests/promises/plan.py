"""A run's topology, configuration files and fault schedule. Every machine derives the same."""

import re
import shutil
import time
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from random import Random
from typing import NamedTuple

from commands import Commands

CONSUMER = "ledger"
DEFAULT_BUDGET_BYTES, DEFAULT_RANGE_BYTES = 20 << 30, 2 << 20
# 6 s exceeds the failover timeout of clients and the idle timeout of peer connections.
FAULT_DURATIONS_S = (0, 0.1, 0.3, 0.5, 1, 2, 6)
# These exceed the timeouts, an unnamed producer's lifetime and the replay retention.
CLOCK_OFFSETS_S = (10, 3600, 8 * 86400)


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    FULL_DISK = "full file system"
    CLOCK_JUMP = "clock jump"


class Fault(NamedTuple):
    node: int
    kind: FaultKind
    start_s: float
    end_s: float
    clock_offset_s: int = 0


class DiskKind(StrEnum):
    EMPTY = "empty disk"
    RESTORED = "old disk with --restored"
    ROLLED_BACK = "old disk without --restored"


class DiskLoss(NamedTuple):
    name: str
    node: int
    kind: DiskKind
    backup_s: float
    start_s: float
    # The barrier of the recovery that must end first, so that at most f nodes are faulty.
    requires: list[str]


class Clock:
    """Seconds since the start of the run, unaffected by later jumps of the system clock."""

    def __init__(self, start_time: float) -> None:
        self.origin_s = time.monotonic() + start_time - time.time()

    def skip_to_start(self) -> None:
        self.origin_s = min(self.origin_s, time.monotonic())

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.origin_s

    def get_remaining_s(self, deadline_s: float) -> float:
        return max(0, deadline_s - self.get_elapsed_s())


@dataclass
class Plan:
    seed: int
    duration_s: float
    hosts: list[str]  # HOST or HOST@REGION, one per node.
    base_port: int
    nodes_per_firm: int = 3
    recorder_count: int = 1
    disk_budget_bytes: int = DEFAULT_BUDGET_BYTES
    time_scale: float = 1
    has_lying_firm: bool = False
    has_machine_faults: bool = False
    replaced_nodes: list[int] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.nodes = list(range(len(self.hosts)))
        self.max_faulty = (len(self.nodes) - 1) // 3
        lying_firm = self.get_firm(self.nodes[-1]) if self.has_lying_firm else None
        self.liars = [node for node in self.nodes if self.get_firm(node) == lying_firm]
        self.honest_nodes = [node for node in self.nodes if node not in self.liars]
        self.has_small_disks = self.disk_budget_bytes < DEFAULT_BUDGET_BYTES
        self.max_disk_losses = self.max_faulty - len(self.liars) - bool(self.replaced_nodes)
        if self.max_disk_losses < 1:
            raise ValueError(f"liars and replacements leave no disk loss in f = {self.max_faulty}")

    def get_firm(self, node: int) -> str:
        return f"firm-{node // self.nodes_per_firm}"

    def list_profiles(self, firm: str) -> list[str]:
        return [firm] + [f"node-{node}" for node in self.nodes if self.get_firm(node) == firm]

    def list_faults(self) -> list[Fault]:
        """Groups of nodes fail at once and return one by one. Groups can overlap."""
        rng, scale = Random(f"{self.seed} faults"), self.time_scale
        tolerated_counts = range(1, self.max_faulty - len(self.liars) + 1)
        group_sizes = [*tolerated_counts, 2, self.max_faulty + 1, len(self.nodes)]
        pending_sizes: list[int] = []
        faults, start_s = [], 0.0
        while (start_s := start_s + rng.uniform(0.1, 5) * scale) < self.duration_s:
            pending_sizes = pending_sizes or rng.sample(group_sizes, len(group_sizes))
            nodes = rng.sample(self.nodes, pending_sizes.pop())
            kill_count = rng.choice([len(nodes), rng.randint(0, len(nodes))])
            end_s = start_s + rng.choice(FAULT_DURATIONS_S) * scale
            for index, node in enumerate(nodes):
                kind = FaultKind.KILL if index < kill_count else FaultKind.PAUSE
                faults.append(Fault(node, kind, start_s, end_s))
                end_s += rng.uniform(0, 0.2)
            if self.has_machine_faults:
                node, length_s = rng.choice(self.honest_nodes), rng.uniform(1, 8) * scale
                interval_s = max(0, start_s - rng.uniform(0, 2) * scale), start_s + length_s
                if rng.random() < 0.4:
                    faults.append(Fault(node, FaultKind.FULL_DISK, *interval_s))
                else:
                    offset_s = rng.choice(CLOCK_OFFSETS_S) * rng.choice([-1, 1])
                    faults.append(Fault(node, FaultKind.CLOCK_JUMP, *interval_s, offset_s))
            # Most losses of the quorum end before the next fault, or little load would get through.
            if len(nodes) > self.max_faulty and rng.random() < 0.75:
                start_s = end_s
        return [row._replace(end_s=min(row.end_s, self.duration_s)) for row in faults]

    def find_outage_end_s(self) -> float:
        """Returns the end of the first fault that stops every node."""
        faults = self.list_faults()
        for fault in faults:
            group = [row for row in faults if row.start_s == fault.start_s]
            if len({row.node for row in group}) == len(self.nodes):
                return max(row.end_s for row in group)
        raise ValueError(f"no fault stops every node within duration_s = {self.duration_s}")

    def list_disk_losses(self) -> list[DiskLoss]:
        rng = Random(f"{self.seed} disks")
        kinds = rng.sample(list(DiskKind), len(DiskKind))
        loss_count = max(len(kinds), int(self.duration_s / self.time_scale / 10))
        candidates = [node for node in self.honest_nodes if node not in self.replaced_nodes]
        losses: list[DiskLoss] = []
        for index in range(loss_count):
            start_s = (index + rng.random()) * self.duration_s / loss_count
            times_s = start_s * (1 - rng.random() ** 2), start_s
            previous = [losses[-self.max_disk_losses]] if index >= self.max_disk_losses else []
            node, kind = rng.choice(candidates), kinds[index % len(kinds)]
            requires = self.format_recoveries(previous)
            losses.append(DiskLoss(f"recovery-{index}", node, kind, *times_s, requires))
        return losses

    def format_recoveries(self, losses: list[DiskLoss]) -> list[str]:
        """Returns the `--requires` values that hold once the nodes have recovered from `losses`."""
        return [f"{self.get_firm(loss.node)}/{loss.name}/1" for loss in losses]

    def generate_configuration(self, binary: Path, directory: Path) -> None:
        directory.mkdir(parents=True)
        Commands(binary, directory).run_command(
            *("dev", "--generate-only", "--dir=.", f"--base-port={self.base_port}"),
            *(f"--nodes={len(self.nodes)}", f"--nodes-per-firm={self.nodes_per_firm}"),
        ).check_returncode()
        # The minimum budget is a little over 8 ranges per node.
        range_bytes = min(DEFAULT_RANGE_BYTES, self.disk_budget_bytes // (12 * len(self.nodes)))
        hosts = [host.partition("@")[0] for host in self.hosts]
        regions = (host.partition("@")[2] or "local" for host in self.hosts)

        def replace_address(match: re.Match[str]) -> str:
            return f"{hosts[(int(match[1]) - self.base_port) // 3]}:{match[1]}"

        for path in [directory / "committee.toml", *directory.glob("*/client.toml")]:
            text = re.sub(r"127\.0\.0\.1:(\d+)", replace_address, path.read_text())
            text = re.sub(r'region = "local"', lambda _: f'region = "{next(regions)}"', text)
            path.write_text(re.sub(r"range_bytes = \d+", f"range_bytes = {range_bytes}", text))
        for node in self.nodes:
            # A data directory is bound to the committee's limits, so its supervisor formats it.
            shutil.rmtree(directory / f"node-{node}/data")
            path = directory / f"node-{node}/node.toml"
            text = path.read_text().replace('"20GiB"', f'"{self.disk_budget_bytes}B"')
            if hosts[node] != "127.0.0.1":
                text = re.sub(r'(peer|grpc) = "127\.0\.0\.1', r'\1 = "0.0.0.0', text)
            if not self.has_small_disks:
                # Only the consumer `default` then keeps the messages that the final reads expect.
                text = text.replace('replay_retention = "7days"', 'replay_retention = "0s"')
            elif node not in self.liars:
                text = text.replace("consumers = []", f'consumers = ["{CONSUMER}"]')
            else:
                text = text.replace("unread_messages = false", "unread_messages = true")
            path.write_text(text)
