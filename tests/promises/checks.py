"""One check per promise. Each yields a description of every violation in a record."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from record import CERTIFIED, KILLED, REFUSED, UNKNOWN, Message, MessageId, Record

Check = Callable[[Record], Iterator[str]]


def list_identities(record: Record) -> set[tuple[MessageId, str, Message]]:
    return {(row.id, row.fingerprint, row.message) for row in record.list_deliveries()} | {
        (receipt.id, receipt.fingerprint, message) for message, receipt in record.list_certified()
    }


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

    That history therefore precedes every message that the node is first given afterwards.
    """
    attempts = sorted(record.attempts, key=lambda attempt: -attempt.started_s)
    first_sent_s = {message: row.started_s for row in attempts for message in row.messages}
    for history in record.histories:
        indexes = {row.message: index for index, row in enumerate(history.deliveries)}
        for observer in record.histories:
            # Per node: (time, the highest index in `history` that it had delivered by then).
            bounds: dict[int | None, list[tuple[float, int]]] = defaultdict(list)
            highest_index = -1
            for row in observer.deliveries:
                highest_index = max(highest_index, indexes.get(row.message, -1))
                bounds[row.node].append((row.received_s, highest_index))
            for index, row in enumerate(history.deliveries):
                count = bisect_left(bounds[row.id.sender], (first_sent_s.get(row.message, 0), -1))
                if count and (cause_index := bounds[row.id.sender][count - 1][1]) >= index:
                    cause = history.deliveries[cause_index].id
                    yield f"{history.name} has {row.id} before {cause}, which its sender had"


def check_p5_totality(record: Record) -> Iterator[str]:
    """Histories end at the markers, so only messages up to those must be in all of them."""
    markers = record.marker_sequences
    rows = (row for row in record.list_deliveries() if row.id.sequence <= markers[row.id.sender])
    return find_missing(record, {row.message for row in rows})


def check_p6_exactly_once(record: Record) -> Iterator[str]:
    for history in record.histories:
        counts = Counter(row.message for row in history.deliveries)
        yield from (f"{history.name} has {key} {n} times" for key, n in counts.items() if n > 1)
        numbers: Counter[tuple[str, str]] = Counter()
        for message in (message for message in counts if message.producer):
            previous = numbers[message.firm, message.producer]
            has_gap = message.number > previous + 1 and not history.subject_prefix
            if message.number <= previous or has_gap:
                yield f"{history.name} has {message} directly after number {previous}"
            numbers[message.firm, message.producer] = message.number


def check_p6_deleted_retries(record: Record) -> Iterator[str]:
    return find_missing(record, set(record.deleted_retries))


def check_p7_disk_budget(record: Record) -> Iterator[str]:
    if record.max_store_bytes > record.disk_budget_bytes:
        yield f"a store has {record.max_store_bytes} bytes, above {record.disk_budget_bytes}"


def check_retention(record: Record) -> Iterator[str]:
    has_disk_pressure = record.max_store_bytes > record.disk_budget_bytes // 2
    for history in record.histories:
        if history.deletion_error and (history.is_named_consumer or not has_disk_pressure):
            yield f"{history.name} lost retained messages: {history.deletion_error}"


def check_integrity(record: Record) -> Iterator[str]:
    sent = {message for attempt in record.attempts for message in attempt.messages}
    return (f"never sent: {row}" for row in record.list_deliveries() if row.message not in sent)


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
    for messages, _, _, receipts, status, error in record.attempts:
        expected = (CERTIFIED,) if len(receipts) == len(messages) else (REFUSED, UNKNOWN)
        if status not in (*expected, KILLED):
            yield f"exit status {status} with {len(receipts)} of {len(messages)} receipts: {error}"
        if [row.number for row in receipts] != [row.number for row in messages[: len(receipts)]]:
            yield f"the receipts from {messages[0]} are not in input order"


def check_certificates(record: Record) -> Iterator[str]:
    for result in record.certificates:
        if result != (result.receipt, result.receipt.fingerprint, True, False):
            yield f"invalid: {result}"


CHECKS: list[Check] = [value for name, value in list(globals().items()) if name[:6] == "check_"]
