"""One check per promise. Each yields a description of every violation in a record."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate
from math import inf

from commands import BARRIER_SUBJECT
from plan import DiskKind
from record import (
    CERTIFIED,
    CHECKPOINT_START,
    EXITED,
    KILLED,
    MARKER_SUBJECT,
    MEMORY_BYTES,
    RECOVERED,
    REFUSED,
    REPLACED,
    STORE_BYTES,
    UNKNOWN,
    Event,
    Message,
    MessageId,
    Record,
)

# What docs/operations/capacity.md tells operators to provision.
MAX_MEMORY_BYTES = 2 << 30
MAX_CLOCK_ERROR_S = 1
# How far a current node may be behind, according to docs/usage/guarantees.md.
MAX_CURRENT_LAG_S = 6

Check = Callable[[Record], Iterator[str]]


def list_identities(record: Record) -> set[tuple[MessageId, str, Message]]:
    return {(row.id, row.fingerprint, row.message) for row in record.list_deliveries()} | {
        (receipt.id, receipt.fingerprint, message) for message, receipt in record.list_certified()
    }


def list_recoveries(record: Record) -> list[tuple[Event, float]]:
    """Returns each disk loss, and when its node next certified a message."""
    ends_s = {event.detail: event.time_s for event in record.list_honest_events(RECOVERED)}
    losses = record.list_honest_events(*DiskKind, REPLACED)
    return [(loss, ends_s.get(loss.detail, inf)) for loss in losses]


def find_missing(record: Record, expected: set[Message]) -> Iterator[str]:
    for history in (history for history in record.histories if not history.deletion_error):
        for message in expected - {row.message for row in history.deliveries}:
            if message.subject.startswith(history.subject_prefix):
                yield f"{history.name} lacks {message}"


def check_p1_certified_delivery(record: Record) -> Iterator[str]:
    return find_missing(record, {message for message, _ in record.list_certified()})


def check_p2_consistency(record: Record) -> Iterator[str]:
    identities = list_identities(record)
    contents = {(fingerprint, message) for _, fingerprint, message in identities}
    counts: Counter[object] = Counter(message_id for message_id, _, _ in identities)
    counts.update(key for content in contents for key in content)
    return (f"{key} has {n} contents or fingerprints" for key, n in counts.items() if n > 1)


def check_p3_single_delivery(record: Record) -> Iterator[str]:
    for history in record.histories:
        counts = Counter(row.id for row in history.deliveries)
        yield from (f"{history.name} has {key} {n} times" for key, n in counts.items() if n > 1)


def check_p4_sender_order(record: Record) -> Iterator[str]:
    for history in record.histories:
        latest: dict[int, MessageId] = {}
        for row in history.deliveries:
            if row.id < latest.get(row.id.sender, row.id):
                yield f"{history.name} has {row.id} after {latest[row.id.sender]}"
            latest[row.id.sender] = row.id


def check_p4_declared_order(record: Record) -> Iterator[str]:
    """`--after` and `--requires`. Any copy of the cause counts, since subscribers get one."""
    identities = list_identities(record)
    causes = {str(message_id): message for message_id, _, message in identities}
    causes |= {message.format_requirement(): message for _, _, message in identities}
    after = {m: (str(row.after),) for row in record.attempts if row.after for m in row.messages}
    for history in record.histories:
        seen = set()
        for row in history.deliveries:
            for name in row.message.requires + after.get(row.message, ()):
                cause = causes.get(name)
                is_filtered = cause and not cause.subject.startswith(history.subject_prefix)
                if cause not in seen and not is_filtered:
                    yield f"{history.name} has {row.id} before its dependency {name}"
            seen.add(row.message)


def check_p4_observed_order(record: Record) -> Iterator[str]:
    """A node that serves a subscriber has delivered that subscriber's whole history so far.

    That history therefore precedes every message that the node is first given afterwards. Only
    times of one recorder are compared.
    """
    attempts = sorted(record.attempts, key=lambda attempt: -attempt.started_s)
    first_attempts = {message: attempt for attempt in attempts for message in attempt.messages}
    messages = {message_id: message for message_id, _, message in list_identities(record)}
    # Integer keys, because every pair of histories is compared.
    keys: dict[Message, int] = defaultdict(lambda: len(keys))
    orders = [[keys[row.message] for row in history.deliveries] for history in record.histories]
    # Per observer and message ID: how many of the observer's messages precede that message.
    prefix_lengths: list[dict[MessageId, int]] = []
    for observer in record.histories:
        reads: dict[int | None, list[tuple[float, int]]] = defaultdict(list)
        for length, row in enumerate(observer.deliveries, 1):
            reads[row.node].append((row.received_s, length))
        prefix_lengths.append({})
        for message_id, message in messages.items():
            attempt, node_reads = first_attempts.get(message), reads[message_id.sender]
            is_comparable = attempt and attempt.recorder == observer.recorder
            if (
                attempt
                and is_comparable
                and (count := bisect_left(node_reads, (attempt.started_s, 0)))
            ):
                prefix_lengths[-1][message_id] = node_reads[count - 1][1]
    for history, order in zip(record.histories, orders, strict=True):
        id_indexes = {row.id: index for index, row in enumerate(history.deliveries)}
        indexes = [-1] * len(keys)
        for index, key in enumerate(order):
            indexes[key] = index
        for observed, lengths in zip(orders, prefix_lengths, strict=True):
            highest_indexes = list(accumulate((indexes[key] for key in observed), max))
            for message_id, length in lengths.items():
                if (cause_index := highest_indexes[length - 1]) >= id_indexes.get(message_id, inf):
                    cause = history.deliveries[cause_index].id
                    yield f"{history.name} has {message_id} before {cause}, which its sender had"


def check_p5_totality(record: Record) -> Iterator[str]:
    """Histories end at the markers, which follow all but a liar's latest messages."""
    markers = (row for row in record.attempts if row.messages[0].subject == MARKER_SUBJECT)
    end_s = min((attempt.started_s for attempt in markers), default=inf) - MAX_CLOCK_ERROR_S
    rows, liars = record.list_deliveries(), record.plan.liars
    expected = {row.message for row in rows if row.id.sender not in liars or row.received_s < end_s}
    return find_missing(record, expected)


def check_p6_exactly_once(record: Record) -> Iterator[str]:
    """Not even a lying firm can reuse a number, or skip one."""
    for history in record.histories:
        counts = Counter(row.message for row in history.deliveries)
        yield from (f"{history.name} has {key} {n} times" for key, n in counts.items() if n > 1)
        numbers: Counter[tuple[str, str]] = Counter()
        for message in (message for message in counts if message.producer):
            previous = numbers[message.firm, message.producer]
            has_gap = message.number > previous + 1 and not history.subject_prefix
            if has_gap or message.number <= previous:
                yield f"{history.name} has {message} directly after number {previous}"
            numbers[message.firm, message.producer] = max(previous, message.number)


def check_p6_deleted_retries(record: Record) -> Iterator[str]:
    return find_missing(record, set(record.deleted_retries))


def check_p7_bounds(record: Record) -> Iterator[str]:
    limits = {STORE_BYTES: record.plan.disk_budget_bytes, MEMORY_BYTES: MAX_MEMORY_BYTES}
    events = record.list_honest_events(*limits)
    return (f"{row} exceeds {limits[row.kind]}" for row in events if row.value > limits[row.kind])


def check_idle_exits(record: Record) -> Iterator[str]:
    """A message counts once the same recorder has read it from f+1 nodes."""
    for recorder in range(record.plan.recorder_count):
        histories = [history for history in record.histories if history.recorder == recorder]
        rows = [row for history in histories for row in history.deliveries if row.node is not None]
        sources: dict[Message, set[int | None]] = defaultdict(set)
        deadlines_s: dict[Message, float] = {}
        for row in sorted(rows, key=lambda row: row.received_s):
            sources[row.message].add(row.node)
            if len(sources[row.message]) > record.plan.max_faulty:
                deadlines_s.setdefault(row.message, row.received_s + MAX_CURRENT_LAG_S)
        for history in histories:
            indexes = {row.message: index for index, row in enumerate(history.deliveries)}
            for message, deadline_s in deadlines_s.items():
                first = bisect_left(history.idle_exits, (deadline_s, 0))
                for idle_exit in history.idle_exits[first : first + 1]:
                    is_missing = indexes.get(message, inf) >= idle_exit.delivery_count
                    if is_missing and message.subject.startswith(history.subject_prefix):
                        yield f"{history.name} lacks {message} after {idle_exit}"


def check_retention(record: Record) -> Iterator[str]:
    has_disk_pressure = record.get_peak(STORE_BYTES) > record.plan.disk_budget_bytes // 2
    has_disk_pressure |= record.plan.has_machine_faults
    # With the default settings, nobody commits as the consumer `default`.
    has_disk_pressure &= record.plan.has_small_disks
    for history in record.histories:
        if history.deletion_count and (history.is_named_consumer or not has_disk_pressure):
            yield f"{history.name} lost retained messages: {history.deletion_error}"


def check_integrity(record: Record) -> Iterator[str]:
    sent = {message for attempt in record.attempts for message in attempt.messages}
    for message_id, _, message in list_identities(record):
        is_recorded = (
            message_id.sender not in record.plan.liars and message.subject != BARRIER_SUBJECT
        )
        if message.firm != record.plan.get_firm(message_id.sender) or (
            is_recorded and message not in sent
        ):
            yield f"{message_id} was never sent: {message}"


def check_filters(record: Record) -> Iterator[str]:
    for history in record.histories:
        for row in history.deliveries:
            if not row.message.subject.startswith(history.subject_prefix):
                yield f"{history.name} has {row.id} with the subject {row.message.subject}"


def check_refusals(record: Record) -> Iterator[str]:
    refused: dict[Message, str] = {}
    deliverable = set()
    for attempt in record.attempts:
        for index, message in enumerate(attempt.messages):
            if attempt.exit_status == REFUSED and index >= len(attempt.receipts):
                refused[message] = attempt.error
            else:
                deliverable.add(message)
    for row in record.list_deliveries():
        if row.message in refused and row.message not in deliverable:
            yield f"{row} was refused in every attempt: {refused[row.message]}"


def check_outcomes(record: Record) -> Iterator[str]:
    for messages, _, _, _, receipts, status, error in record.attempts:
        expected = (CERTIFIED,) if len(receipts) == len(messages) else (REFUSED, UNKNOWN)
        if status not in (*expected, KILLED):
            yield f"exit status {status} with {len(receipts)} of {len(messages)} receipts: {error}"
        if [row.number for row in receipts] != [row.number for row in messages[: len(receipts)]]:
            yield f"the receipts from {messages[0]} are not in input order"


def check_certificates(record: Record) -> Iterator[str]:
    for result in record.certificates:
        if result != (result.receipt, result.receipt.fingerprint, True, False):
            yield f"invalid: {result}"


def check_digests(record: Record) -> Iterator[str]:
    return (f"one range has the digests {row}" for row in record.digests if len(set(row)) > 1)


def check_accusations(record: Record) -> Iterator[str]:
    for accusation in record.accusations:
        if accusation.accused not in record.plan.liars or accusation.lacks_valid_evidence:
            yield f"unjustified: {accusation}"


def check_progress(record: Record) -> Iterator[str]:
    yield from record.errors
    if record.plan.duration_s >= 60 and not record.list_honest_events(CHECKPOINT_START):
        yield "invalid run: no honest node started from a checkpoint"
    yield from (f"no recovery: {loss}" for loss, end_s in list_recoveries(record) if end_s == inf)


def check_exits(record: Record) -> Iterator[str]:
    return (f"a node exited by itself: {event}" for event in record.list_honest_events(EXITED))


def check_fault_budget(record: Record) -> Iterator[str]:
    """Checks the run itself: beyond f faulty nodes, nothing is promised."""
    recoveries = list_recoveries(record)
    for loss, _ in recoveries:
        nodes = {other.node for other, end_s in recoveries if other.time_s <= loss.time_s < end_s}
        if len(nodes) + len(record.plan.liars) > record.plan.max_faulty:
            yield f"invalid run: the liars and nodes {nodes} exceed f at {loss.time_s} s"


CHECKS: list[Check] = [value for name, value in list(globals().items()) if name[:6] == "check_"]
