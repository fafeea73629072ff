"""Shows that every check can fail, by corrupting copies of a record that passed."""

from collections.abc import Iterator
from dataclasses import replace

import checks
from record import (
    EXITED,
    MARKER_SUBJECT,
    MEMORY_BYTES,
    REFUSED,
    REPLACED,
    STORE_BYTES,
    Accusation,
    Attempt,
    Delivery,
    Event,
    History,
    IdleExit,
    Record,
)


def generate_corruptions(record: Record) -> Iterator[tuple[checks.Check, Record]]:
    """Uses only the markers, which every record has, whatever the faults did to the load."""
    history = next(
        row for row in record.histories if not (row.subject_prefix or row.deletion_error)
    )
    rows = [row for row in history.deliveries if row.message.subject == MARKER_SUBJECT]
    history = replace(history, deliveries=rows, idle_exits=[])
    first, *_, last = rows
    attempts = [row for row in record.attempts if row.messages[0].subject == MARKER_SUBJECT]
    attempt = next(attempt for attempt in attempts if first.message in attempt.messages)
    record = replace(record, attempts=attempts, histories=[history], deleted_retries=[])

    def add_history(*deliveries: Delivery) -> Record:
        corrupted = History("corrupted", attempt.recorder, "", list(deliveries))
        return replace(record, histories=[history, corrupted])

    def replace_events(kind: str, value: int = 0) -> Record:
        return replace(record, events=[Event(node, 0, kind, value) for node in record.plan.nodes])

    def replace_attempt(corrupted: Attempt) -> Record:
        return replace(record, histories=[history], attempts=[corrupted])

    second_copy = first._replace(id=first.id._replace(sequence=first.id.sequence + 1))
    altered = first._replace(message=first.message._replace(payload_digest="altered"))
    renumbered = first._replace(message=first.message._replace(number=2))
    dependent = first.message._replace(requires=(last.message.format_requirement(),))
    early_cause = last._replace(node=first.id.sender, received_s=attempt.started_s - 1)
    wrong_receipts = [attempt.receipts[0]._replace(number=2)]
    certificate = record.certificates[0]._replace(accepts_other_payload=True)
    overtaken = History("corrupted", 0, deletion_count=1)
    unfiltered = replace(history, subject_prefix="other.")
    without_pressure = replace(
        record, plan=replace(record.plan, has_machine_faults=False), events=[]
    )
    overtaken_consumer = replace(overtaken, is_named_consumer=True)
    readers = [replace(history, deliveries=[first._replace(node=n)]) for n in record.plan.nodes]
    idle_exit = IdleExit(first.received_s + checks.MAX_CURRENT_LAG_S + 1, 0)
    stale_reader = History("corrupted", history.recorder, idle_exits=[idle_exit])

    yield checks.check_p1_certified_delivery, add_history(*rows[:-1])
    yield checks.check_p2_consistency, add_history(altered)
    yield checks.check_p2_consistency, add_history(last._replace(id=first.id))
    yield checks.check_p3_single_delivery, add_history(*rows, first)
    yield checks.check_p4_sender_order, add_history(second_copy, first)
    yield checks.check_p4_declared_order, replace_attempt(attempt._replace(after=last.id))
    yield checks.check_p4_declared_order, add_history(first._replace(message=dependent), last)
    yield checks.check_p4_observed_order, add_history(early_cause)
    yield checks.check_p5_totality, replace(add_history(*rows[:-1]), attempts=[])
    yield checks.check_p6_exactly_once, add_history(*rows, second_copy)
    yield checks.check_p6_exactly_once, add_history(renumbered)
    yield checks.check_p6_deleted_retries, replace(record, deleted_retries=[altered.message])
    yield checks.check_p7_bounds, replace_events(STORE_BYTES, record.plan.disk_budget_bytes + 1)
    yield checks.check_p7_bounds, replace_events(MEMORY_BYTES, checks.MAX_MEMORY_BYTES + 1)
    yield checks.check_retention, replace(record, histories=[overtaken_consumer])
    yield checks.check_retention, replace(without_pressure, histories=[overtaken])
    yield checks.check_idle_exits, replace(record, histories=[*readers, stale_reader])
    yield checks.check_integrity, add_history(altered)
    yield checks.check_refusals, replace_attempt(attempt._replace(receipts=[], exit_status=REFUSED))
    yield checks.check_outcomes, replace_attempt(attempt._replace(receipts=[]))
    yield checks.check_outcomes, replace_attempt(attempt._replace(receipts=wrong_receipts))
    yield checks.check_certificates, replace(record, certificates=[certificate])
    yield checks.check_digests, replace(record, digests=[[b"first", b"second"]])
    yield checks.check_filters, replace(record, histories=[unfiltered])
    yield checks.check_accusations, replace(record, accusations=[Accusation(0, 1, False)])
    yield checks.check_progress, replace(record, errors=["timeout"])
    yield checks.check_progress, replace_events(REPLACED)
    yield checks.check_exits, replace_events(EXITED)
    yield checks.check_fault_budget, replace_events(REPLACED)


def find_ineffective_checks(record: Record) -> Iterator[str]:
    untested = set(checks.CHECKS)
    for index, (check, corrupted) in enumerate(generate_corruptions(record)):
        untested.discard(check)
        if not any(check(corrupted)):
            yield f"{check.__name__} accepts corruption {index}"
    yield from (f"{check.__name__} has no corruption" for check in untested)
