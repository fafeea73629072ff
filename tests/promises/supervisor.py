"""Runs one node, applies the plan's faults to it, and logs them as events."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from random import Random

from commands import Commands
from plan import Clock, DiskKind, DiskLoss, FaultKind, Plan
from record import (
    CHECKPOINT_START,
    EXITED,
    MEMORY_BYTES,
    RECOVERED,
    REPLACED,
    STORE_BYTES,
    Event,
    read_events,
)

TICK_S = 0.1
BEHAVIORS = """ack_everything withhold_acks false_progress zero_progress false_incarnations
    false_replies selective_batches selective_acks selective_certificates selective_relay
    lossy_relay delay_frames ignore_fetches wrong_repair_data wrong_shards claim_deleted
    wrong_attestations replay"""
# These can close the liar's chain or stop its replica, so they start in the second half of a run.
FINAL_BEHAVIORS = """equivocate invent_dependencies omit_dependencies skip_heights reuse_numbers
    conflicting_content fork_by_recovery bogus_opening withhold_opening flood bad_signatures"""


def copy_durably(source: str, destination: str) -> None:
    with open(shutil.copy2(source, destination), "rb") as file:
        os.fsync(file.fileno())


class Supervisor:
    """Continues from its event log when it is started again after a power loss."""

    def __init__(
        self, plan: Plan, node: int, commands: Commands, start_time: float, output_directory: Path
    ) -> None:
        self.plan, self.node, self.commands = plan, node, commands
        self.directory = commands.directory / f"node-{node}"
        self.log_path = output_directory / f"node-{node}.log"
        self.events_path = output_directory / f"node-{node}.events"
        self.events = read_events(self.events_path) if self.events_path.exists() else []
        self.clock_offset_s = sum(self.list_values(FaultKind.CLOCK_JUMP))
        self.clock = Clock(start_time + self.clock_offset_s)
        self.rng = Random(f"{plan.seed} node {node} {len(self.events)}")
        # Guards the process and its files.
        self.lock = threading.Lock()
        self.process: subprocess.Popen[bytes] | None = None
        self.next_flags: list[str] = []
        self.may_fail_to_start = False
        # Where the log of the current process begins.
        self.log_offset = 0
        if self.events:
            self.log_event("machine restart")
        elif node in plan.replaced_nodes and self.clock.get_elapsed_s() > 0:
            self.log_event(REPLACED, detail=f"replacement-{node}-{self.clock.get_elapsed_s():.0f}")
        else:
            config = f"--config={self.directory}/node.toml"
            commands.run_command("node", "init", config).check_returncode()
            self.log_event("first start")

    def log_event(self, kind: str, value: int = 0, detail: str = "") -> None:
        event = Event(self.node, round(self.clock.get_elapsed_s(), 3), kind, value, detail)
        self.events.append(event)
        with self.events_path.open("a") as file:
            print(json.dumps(event), file=file, flush=True)
            os.fsync(file.fileno())

    def list_values(self, kind: str) -> list[int]:
        return [event.value for event in self.events if event.kind == kind]

    def list_details(self, *kinds: str) -> list[str]:
        return [event.detail for event in self.events if event.kind in kinds]

    def run_node(self) -> None:
        """Keeps the node in the state that the active faults demand, until `commands` closes."""
        faults = [fault for fault in self.plan.list_faults() if fault.node == self.node]
        previous_s = self.clock.get_elapsed_s()
        try:
            while not self.commands.closed.wait(TICK_S):
                with self.lock:
                    now_s = self.clock.get_elapsed_s()
                    active = [f for f in faults if f.start_s <= now_s and f.end_s > previous_s]
                    for fault in active:
                        if fault.start_s > previous_s and fault.kind != FaultKind.CLOCK_JUMP:
                            self.log_event(fault.kind)
                    previous_s = now_s
                    kinds = {fault.kind for fault in active}
                    self.set_clock_offset(sum(fault.clock_offset_s for fault in active))
                    self.set_disk_full(FaultKind.FULL_DISK in kinds)
                    self.update_process(kinds)
                    self.sample_usage()
        finally:
            self.set_clock_offset(0)
            self.set_disk_full(False)

    def set_clock_offset(self, offset_s: int) -> None:
        if step_s := offset_s - self.clock_offset_s:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + step_s)
            self.clock_offset_s = offset_s
            self.log_event(FaultKind.CLOCK_JUMP, step_s)

    def set_disk_full(self, is_full: bool) -> None:
        """Also takes the space that the node frees while the fault lasts."""
        path = self.directory / "filler"
        if not is_full:
            path.unlink(missing_ok=True)
            return
        with suppress(OSError), path.open("ab") as file:
            for size_bytes in (1 << 28, 1 << 20, 1 << 12):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), path.stat().st_size, size_bytes)

    def update_process(self, kinds: set[FaultKind]) -> None:
        if FaultKind.KILL in kinds or (self.process and self.process.poll() is not None):
            self.kill_process()
        elif self.process:
            self.process.send_signal(signal.SIGSTOP if FaultKind.PAUSE in kinds else signal.SIGCONT)
        else:
            # Without a free byte, a node cannot mark a loss or complete a snapshot.
            loss_count = len(self.list_details(*DiskKind, REPLACED))
            is_recovering = loss_count > len(self.list_details(RECOVERED))
            self.may_fail_to_start = is_recovering and FaultKind.FULL_DISK in kinds
            self.start_process()

    def start_process(self) -> None:
        if is_liar := self.node in self.plan.liars:
            self.choose_behaviors()
        if (self.directory / "data/checkpoint").exists():
            self.log_event(CHECKPOINT_START)
        arguments = ["node", "run", f"--config={self.directory}/node.toml", "--stop-on-stdin-close"]
        with self.log_path.open("ab") as log:
            self.log_offset = log.tell()
            self.process = self.commands.spawn_process(
                arguments + self.next_flags, log, log, is_liar
            )
        self.next_flags = []

    def choose_behaviors(self) -> None:
        names = self.rng.sample(BEHAVIORS.split(), self.rng.randint(2, 8))
        if self.clock.get_elapsed_s() > self.plan.duration_s / 2:
            names += self.rng.sample(FINAL_BEHAVIORS.split(), 2)
        lines = [f"liars = {self.plan.liars}", f"seed = {self.plan.seed}", "[behaviors]"]
        lines += [f'{name} = "0s"' for name in names]
        (self.directory / "liar.toml").write_text("\n".join(lines))
        self.log_event("liar start", detail=" ".join(names))

    def kill_process(self) -> None:
        if process := self.process:
            self.process = None
            process.kill()
            process.communicate()
            if process.returncode != -signal.SIGKILL:
                log = self.log_path.read_bytes()[self.log_offset :].decode(errors="replace")
                has_started = " started node=" in log
                log = "\n".join(log.splitlines()[-3:])
                is_expected = self.may_fail_to_start and not has_started and "No space left" in log
                self.log_event("failed start" if is_expected else EXITED, process.returncode, log)
                self.commands.closed.wait(1)

    def sample_usage(self) -> None:
        """Logs each new maximum. Files count by inode, as the node renames some during the scan."""
        sizes, status = {}, ""
        with suppress(FileNotFoundError, ProcessLookupError):
            for path in (self.directory / "data").rglob("*"):
                metadata = path.stat()
                sizes[metadata.st_ino] = metadata.st_size
            if self.process:
                status = Path(f"/proc/{self.process.pid}/status").read_text()
        memory_bytes = sum(int(kib) << 10 for kib in re.findall(r"VmHWM:\s*(\d+)", status))
        for kind, size_bytes in (STORE_BYTES, sum(sizes.values())), (MEMORY_BYTES, memory_bytes):
            if size_bytes > max(self.list_values(kind), default=0):
                # Limits are whole MiB, so rounding up saves events and changes no verdict.
                self.log_event(kind, size_bytes + -size_bytes % (1 << 20))

    def run_disk_losses(self) -> None:
        """Returns once the node has recovered from its last disk loss."""
        for name in self.list_details(REPLACED):
            self.wait_until_recovered(name)
        for loss in self.plan.list_disk_losses():
            if loss.node == self.node:
                if loss.name not in self.list_details(loss.kind):
                    self.replace_disk(loss)
                self.wait_until_recovered(loss.name)

    def wait_until_time(self, time_s: float) -> None:
        while self.clock.get_remaining_s(time_s):
            if self.commands.closed.wait(TICK_S):
                raise RuntimeError(f"the run has ended before {time_s:.0f} s")

    def wait_until_recovered(self, name: str) -> None:
        if name not in self.list_details(RECOVERED):
            self.commands.publish_barrier(self.node, f"{name}-ready", [])
            self.log_event(RECOVERED, detail=name)
        self.commands.publish_barrier(self.node, name, [])

    def replace_disk(self, loss: DiskLoss) -> None:
        data_directory, backup_directory = self.directory / "data", self.directory / "backup"
        if loss.kind != DiskKind.EMPTY and loss.name not in self.list_details("backup"):
            self.wait_until_time(loss.backup_s)
            with self.lock:
                self.kill_process()
                self.set_disk_full(False)
                shutil.rmtree(backup_directory, ignore_errors=True)
                shutil.copytree(data_directory, backup_directory, copy_function=copy_durably)
                self.log_event("backup", detail=loss.name)
        self.wait_until_time(loss.start_s)
        # A quorum then holds a batch that the backup lacks, so the rollback is detectable.
        self.commands.publish_barrier(self.node, f"{loss.name}-start", loss.requires)
        with self.lock:
            self.kill_process()
            self.set_disk_full(False)
            self.log_event(loss.kind, detail=loss.name)
            backup_directory.mkdir(exist_ok=True)
            lost_directory = data_directory.rename(self.directory / loss.name)
            backup_directory.rename(data_directory)
            shutil.rmtree(lost_directory)
            self.next_flags = ["--restored"] if loss.kind == DiskKind.RESTORED else []
        if self.rng.random() < 0.5:
            self.commands.closed.wait(self.rng.uniform(TICK_S, 1) * self.plan.time_scale)
            with self.lock:
                self.kill_process()
                self.log_event(FaultKind.KILL)
