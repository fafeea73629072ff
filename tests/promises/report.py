"""Merges the outputs of all machines, prints what the run covered, and applies the checks."""

import gzip
import pickle
from collections import Counter
from itertools import pairwise
from pathlib import Path
from statistics import median

from checks import CHECKS, list_identities, list_recoveries
from corruptions import find_ineffective_checks
from plan import Plan
from record import (
    CERTIFIED,
    KILLED,
    MEMORY_BYTES,
    REFUSED,
    STORE_BYTES,
    UNKNOWN,
    Record,
    read_events,
)


def merge_outputs(plan: Plan, output_directory: Path) -> Record:
    record = Record(plan)
    names = [f"{index}.record" for index in range(plan.recorder_count)]
    for name in names + [f"node-{node}.events" for node in plan.nodes]:
        paths = sorted(output_directory.rglob(name))
        if not paths:
            record.errors.append(f"{output_directory} has no {name}")
        for path in paths:
            if path.suffix == ".events":
                record.events += read_events(path)
            else:
                with gzip.open(path) as file:
                    record.merge_record(pickle.load(file))
    return record


def print_coverage(record: Record) -> None:
    events = Counter(event.kind for event in record.events)
    del events[STORE_BYTES], events[MEMORY_BYTES]
    statuses = Counter(attempt.exit_status for attempt in record.attempts)
    identities = list_identities(record)
    copies = Counter(message for _, _, message in identities)
    durations_s = [end_s - loss.time_s for loss, end_s in list_recoveries(record)] or [0]
    seconds = sorted({max(0, int(row.received_s)) for row in record.list_deliveries()})
    gap_s, gap_start_s = max(((b - a, a) for a, b in pairwise(seconds)), default=(0, 0))
    print("events:", ", ".join(f"{count} x {kind}" for kind, count in sorted(events.items())))
    print(
        f"publish commands: {statuses[CERTIFIED]} certified, {statuses[REFUSED]} refused, "
        f"{statuses[UNKNOWN]} unknown, {statuses[KILLED]} killed\n"
        f"messages: {len(copies)}, {sum(count > 1 for count in copies.values())} with several IDs, "
        f"{sum(row[0].sender in record.plan.liars for row in identities)} from liars, "
        f"{sum(receipt.duplicate for _, receipt in record.list_certified())} duplicate receipts\n"
        f"deliveries: {len(record.list_deliveries())} to {len(record.histories)} subscribers; "
        f"the longest interval without one is {gap_s} s from {gap_start_s} s\n"
        f"idle timeouts: {sum(len(row.idle_exits) for row in record.histories)}; conflicts: "
        f"{sum('SEQUENCE_CONFLICT' in row.error for row in record.attempts)}\n"
        f"dependent commands: {sum(bool(row.after) for row in record.attempts)} with --after, "
        f"{sum(bool(row.messages[0].requires) for row in record.attempts)} with --requires\n"
        f"proofs: {len(record.certificates)} certificates, {len(record.accusations)} accusations, "
        f"{sum(len(row) > 1 for row in record.digests)} ranges with compared digests\n"
        f"recoveries: median {median(durations_s):.0f} s, longest {max(durations_s):.0f} s\n"
        f"peak usage: {record.get_peak(STORE_BYTES) >> 20} MiB of disk, "
        f"{record.get_peak(MEMORY_BYTES) >> 20} MiB of memory\n"
        f"retention: {len(record.deleted_retries)} retries of deleted messages, "
        f"{sum(bool(row.deletion_error) for row in record.histories)} subscribers overtaken",
        flush=True,
    )


def check_outputs(plan: Plan, output_directory: Path) -> int:
    """Returns the exit status."""
    record = merge_outputs(plan, output_directory)
    print_coverage(record)
    failures = []
    for check in CHECKS:
        if violations := list(check(record)):
            failures += [f"{check.__name__}: {len(violations)} violations", *violations[:5]]
    failures = failures or list(find_ineffective_checks(record))
    print("\n".join(failures) or f"{len(CHECKS)} checks pass, and each rejects a corrupted record")
    return 1 if failures else 0
