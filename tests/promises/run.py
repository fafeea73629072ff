"""Records clients while nodes fail under load, and checks the record against the promises."""

import argparse
import signal
import sys
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from contextlib import closing
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from checks import CHECKS, list_identities
from cluster import CONSUMER, HANG_TIMEOUT_S, MAX_FAULTY, NODE_COUNT, Cluster, DiskLoss
from corruptions import find_ineffective_checks
from record import CERTIFIED, KILLED, REFUSED, UNKNOWN, History, Record
from recorder import MARKER_SUBJECT, Recorder

# Firm, producer name and the most messages per command. Firms reuse a name on purpose.
PRODUCERS = [("firm-0", "a", 300), ("firm-0", "b", 60), ("firm-1", "a", 30), ("firm-2", "a", 5)]
# A run at least this long continues until a node has restarted from a checkpoint.
LONG_RUN_S = 60
# With these ranges, the smallest budget that 7 nodes accept is 28 MiB.
SMALL_RANGE_BYTES = 384 << 10
SMALL_BUDGET_BYTES, LARGE_BUDGET_BYTES = 32 << 20, 20 << 30


def inject_faults(cluster: Cluster, rng: Random, duration_s: float) -> None:
    deadline_s = time.monotonic() + duration_s
    faulty_counts: list[int] = []
    while time.monotonic() < deadline_s or (
        duration_s >= LONG_RUN_S and not cluster.fault_counts["checkpoint restarts"]
    ):
        if time.monotonic() > deadline_s + 5 * HANG_TIMEOUT_S:
            raise TimeoutError("no node has sealed a segment and written a checkpoint")
        if not faulty_counts:
            faulty_counts = rng.sample([1, MAX_FAULTY, MAX_FAULTY, MAX_FAULTY + 1, NODE_COUNT], 5)
        time.sleep(rng.uniform(0.1, 2))
        cluster.inject_fault(rng, faulty_counts.pop())


def wait_until_consumer_blocks(cluster: Cluster, node: int) -> None:
    deadline_s = time.monotonic() + 5 * HANG_TIMEOUT_S
    while time.monotonic() < deadline_s and cluster.nodes[node].poll() is None:
        status = cluster.get_status(node)
        if f"consumer {CONSUMER}" in status.get("retention_holders", []) and not status["ready"]:
            return
        time.sleep(0.5)
    raise RuntimeError(
        f"node {node} reports no full disk held by {CONSUMER}:\n{cluster.read_log(node)}"
    )


def wait_for_tasks(tasks: list[Future[None]], timeout_s: float) -> None:
    for task in as_completed(tasks, timeout_s):
        task.result()


def record_run(
    cluster: Cluster, pool: ThreadPoolExecutor, seed: int, duration_s: float, has_small_disks: bool
) -> Record:
    disk_budget_bytes = SMALL_BUDGET_BYTES if has_small_disks else LARGE_BUDGET_BYTES
    if has_small_disks:
        cluster.set_range_bytes(SMALL_RANGE_BYTES)
    cluster.configure_retention(disk_budget_bytes, [CONSUMER] if has_small_disks else [])
    rng, recorder = Random(seed), Recorder(cluster, disk_budget_bytes)
    timeout_s = HANG_TIMEOUT_S + duration_s
    nodes = list(range(NODE_COUNT))
    started_s = time.monotonic()

    def log_phase(name: str) -> None:
        print(f"{time.monotonic() - started_s:.0f} s: {name}", flush=True)

    def fork_rng() -> Random:
        return Random(rng.getrandbits(64))

    def start_consumer(node: int) -> Future[None]:
        history = History(f"{CONSUMER}-{node}", is_named_consumer=True)
        return pool.submit(recorder.run_subscriber, fork_rng(), history, node)

    for node in nodes:
        cluster.restore_node(node)
    sampler = pool.submit(recorder.sample_store_sizes)
    publishers = [pool.submit(recorder.run_producer, fork_rng(), *row) for row in PRODUCERS]
    publishers += [pool.submit(recorder.provoke_refusals, fork_rng()) for _ in range(2)]
    histories = [History("moving-0"), History("moving-1"), History("filtered", "order.")]
    subscribers = [pool.submit(recorder.run_subscriber, fork_rng(), row) for row in histories]
    if has_small_disks:
        full_node = rng.choice(nodes)
        subscribers += [start_consumer(node) for node in nodes if node != full_node]
        wait_until_consumer_blocks(cluster, full_node)
        log_phase(f"node {full_node} is full")
        cluster.inject_fault(rng, NODE_COUNT)
        subscribers.append(start_consumer(full_node))
    inject_faults(cluster, fork_rng(), duration_s)
    for kind in rng.sample(list(DiskLoss), len(DiskLoss)):
        log_phase(kind.value)
        cluster.inject_disk_loss(rng, kind)
    recorder.load_ended.set()
    log_phase("faults ended")
    wait_for_tasks([*publishers, sampler], timeout_s)
    log_phase("publishers finished")

    for node in nodes:
        recorder.retry_first_message(node)
        recorder.publish_marker(rng, node)
        history = History(f"node-{node}")
        subscribers.append(pool.submit(recorder.run_subscriber, fork_rng(), history, node))
    wait_for_tasks(subscribers, timeout_s)
    log_phase("subscribers finished")
    certified = recorder.record.list_certified()
    if has_small_disks:
        # Only the markers are certain to be retained.
        certified = [pair for pair in certified if pair[0].subject == MARKER_SUBJECT]
    for node in nodes * 3:
        recorder.verify_certificate(node, *rng.choice(certified))
    cluster.kill_nodes(nodes)
    return recorder.record


def print_coverage(record: Record, fault_counts: Counter[str]) -> None:
    statuses = Counter(attempt.exit_status for attempt in record.attempts)
    copies = Counter(message for _, _, message in list_identities(record))
    print("faults:", ", ".join(f"{count} {name}" for name, count in fault_counts.items()))
    print(
        f"publish commands: {statuses[CERTIFIED]} certified, {statuses[REFUSED]} refused, "
        f"{statuses[UNKNOWN]} unknown, {statuses[KILLED]} killed\n"
        f"messages: {len(copies)}, {sum(count > 1 for count in copies.values())} with several IDs, "
        f"{sum(receipt.duplicate for _, receipt in record.list_certified())} duplicate receipts\n"
        f"dependent commands: {sum(bool(row.after) for row in record.attempts)} with --after, "
        f"{sum(bool(row.messages[0].requires) for row in record.attempts)} with --requires\n"
        f"retention: stores of up to {record.max_store_bytes >> 20} MiB, "
        f"{len(record.deleted_retries)} retries of deleted messages, "
        f"{sum(bool(row.deletion_error) for row in record.histories)} subscribers overtaken"
    )


def handle_termination(*_: object) -> None:
    # `timeout` sends the signal twice, and a second exception would skip the cleanup.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    raise KeyboardInterrupt


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the rivenhall executable")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--small-disks", action="store_true", help="exceed the disk budget")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, handle_termination)
    # The cluster closes first: killing its processes ends the tasks that the pool waits for.
    with (
        TemporaryDirectory(prefix="rivenhall-promises-") as directory,
        ThreadPoolExecutor(max_workers=32) as pool,
        closing(Cluster(options.binary.resolve(), Path(directory, "cluster"))) as cluster,
    ):
        record = record_run(cluster, pool, options.seed, options.duration_s, options.small_disks)
    print_coverage(record, cluster.fault_counts)

    failures = []
    for check in CHECKS:
        if violations := list(check(record)):
            failures += [f"{check.__name__}: {len(violations)} violations", *violations[:5]]
    failures = failures or list(find_ineffective_checks(record))
    print("\n".join(failures) or f"{len(CHECKS)} checks pass, and each rejects a corrupted record")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
