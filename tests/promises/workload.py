"""One recorder's share of a run: the load during the faults, then markers and final reads."""

import gzip
import pickle
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path
from random import Random

from commands import HANG_TIMEOUT_S
from plan import CONSUMER, Clock, FaultKind
from record import MARKER_SUBJECT, History
from recorder import Recorder

# Firm offset, producer name and the most messages per command. Firms reuse a name on purpose.
PRODUCERS = [(0, "a", 300), (0, "b", 60), (1, "a", 30), (2, "a", 5)]

Tasks = dict[Future[None], str]


class Workload:
    def __init__(self, recorder: Recorder, clocks: list[Clock]) -> None:
        """`clocks` skip to the start of the faults once a disk is full."""
        self.clocks = clocks
        self.recorder, self.plan, self.commands = recorder, recorder.plan, recorder.commands
        self.rng = Random(f"{self.plan.seed} recorder {recorder.index}")
        self.pool = ThreadPoolExecutor(max_workers=32 + 3 * len(self.plan.nodes))
        # The nodes whose whole output this recorder reads.
        self.nodes = self.plan.honest_nodes[recorder.index :: self.plan.recorder_count]
        self.blocked_consumer = Tasks()

    def write_record(self, output_directory: Path) -> None:
        # `commands` closes first: killing its processes ends the tasks that the pool waits for.
        with self.pool, closing(self.commands):
            try:
                subscribers = self.start_subscribers()
                self.run_load()
                self.read_final_state(subscribers)
            finally:
                self.recorder.load_ended.set()
        with gzip.open(output_directory / f"{self.recorder.index}.record", "wb", 3) as file:
            pickle.dump(self.recorder.record, file)

    def fork_rng(self) -> Random:
        return Random(self.rng.getrandbits(64))

    def start_task(self, name: str, function: Callable[..., None], *arguments: object) -> Tasks:
        """A task's failure is recorded, and the others continue so that the record is complete."""

        def record_failure(task: Future[None]) -> None:
            if task.exception() and not self.commands.closed.is_set():
                self.recorder.record_error(f"{name}: {task.exception()!r}")

        task = self.pool.submit(function, *arguments)
        task.add_done_callback(record_failure)
        return {task: name}

    def wait_for_tasks(self, phase: str, tasks: Tasks) -> None:
        for task in wait(tasks, 2 * HANG_TIMEOUT_S).not_done:
            self.recorder.record_error(f"{tasks[task]} exceeded {2 * HANG_TIMEOUT_S} s")
        self.recorder.log_progress(f"{phase} ended")

    def start_subscriber(self, history: History, node: int | None = None) -> Tasks:
        arguments = self.fork_rng(), history, node
        return self.start_task(history.name, self.recorder.run_subscriber, *arguments)

    def start_subscribers(self) -> Tasks:
        index, tasks = self.recorder.index, Tasks()
        for name, prefix in ("moving-a", ""), ("moving-b", ""), ("filtered", "order."):
            tasks |= self.start_subscriber(History(f"{name}-{index}", index, prefix))
        for node in self.nodes if self.plan.has_small_disks else []:
            history = History(f"{CONSUMER}-{node}", index, is_named_consumer=True)
            delay = Tasks()
            if node == Random(self.plan.seed).choice(self.plan.honest_nodes):
                delay = self.start_task(f"filling node {node}", self.wait_until_full, node)
                self.blocked_consumer = delay
            arguments = delay, self.fork_rng(), history, node
            tasks |= self.start_task(history.name, self.run_consumer, *arguments)
        return tasks

    def run_consumer(self, delay: Tasks, rng: Random, history: History, node: int) -> None:
        wait(delay)
        self.recorder.run_subscriber(rng, history, node)

    def wait_until_full(self, node: int) -> None:
        """Waits until `node` names its consumer as the holder, then for a kill and an outage."""
        status = self.commands.get_status(node)
        while f"consumer {CONSUMER}" not in status.get("retention_holders", []) or status["ready"]:
            self.commands.closed.wait(0.5)
            status = self.commands.get_status(node)
        for clock in self.clocks:
            clock.skip_to_start()
        self.recorder.log_progress(f"node {node} is full")
        kills = (row for row in self.plan.list_faults() if row[:2] == (node, FaultKind.KILL))
        delays_s = (self.recorder.clock.get_remaining_s(kill.end_s) for kill in kills)
        self.commands.closed.wait(next(filter(None, delays_s), 0))
        outage_end_s = self.plan.find_outage_end_s()
        self.commands.closed.wait(self.recorder.clock.get_remaining_s(outage_end_s))

    def run_load(self) -> None:
        recorder, plan, index = self.recorder, self.plan, self.recorder.index
        firms = sorted({plan.get_firm(node) for node in plan.honest_nodes})
        tasks = Tasks()
        for offset, name, max_count in PRODUCERS:
            firm, name = firms[(2 * index + offset) % len(firms)], f"{name}{index}"
            arguments = self.fork_rng(), firm, name, max(5, max_count // (index + 1) ** 2)
            tasks |= self.start_task(f"{firm}/{name}", recorder.run_producer, *arguments)
        functions = [recorder.provoke_refusals] * 2
        functions += [recorder.sample_certificates, recorder.sample_digests]
        for function in functions + [recorder.publish_through_liars] * bool(plan.liars):
            tasks |= self.start_task(function.__name__, function, self.fork_rng())
        while remaining_s := recorder.clock.get_remaining_s(plan.duration_s):
            if self.commands.closed.wait(min(10, remaining_s)):
                return
            counts = [len(history.deliveries) for history in recorder.record.histories]
            if remaining_s <= plan.duration_s:
                recorder.log_progress(f"subscribers have {counts} messages")
        requires = plan.format_recoveries(plan.list_disk_losses()[-plan.max_disk_losses :])
        barrier = self.nodes[0], f"recorder-{index}", requires
        recoveries = self.start_task("recoveries", self.commands.publish_barrier, *barrier)
        self.wait_for_tasks("faults", recoveries | self.blocked_consumer)
        recorder.load_ended.set()
        self.wait_for_tasks("publishers", tasks)

    def read_final_state(self, subscribers: Tasks) -> None:
        recorder, tasks = self.recorder, Tasks()
        for node in self.plan.honest_nodes:
            arguments = self.fork_rng(), node
            tasks |= self.start_task(f"marker {node}", recorder.publish_final_messages, *arguments)
        self.wait_for_tasks("markers", tasks)
        for node in self.nodes:
            subscribers |= self.start_subscriber(History(f"node-{node}", recorder.index), node)
        self.wait_for_tasks("subscribers", subscribers)
        for node in self.nodes:
            tasks |= self.start_task(f"audit {node}", self.audit_node, self.fork_rng(), node)
        self.wait_for_tasks("audits", tasks)

    def audit_node(self, rng: Random, node: int) -> None:
        self.recorder.record_accusations(node)
        certified = self.recorder.record.list_certified()
        if self.plan.has_small_disks:
            # Only the markers are certain to be retained.
            certified = [pair for pair in certified if pair[0].subject == MARKER_SUBJECT]
        for message, receipt in rng.sample(certified, 3):
            if error := self.recorder.verify_certificate(node, message, receipt):
                raise RuntimeError(f"no certificate for {receipt.id}: {error}")
