"""Shows that every check can fail, by corrupting copies of a record that passed."""

from collections.abc import Iterator
from dataclasses import replace

import checks
from record import REFUSED, Attempt, Delivery, History, Record


def generate_corruptions(record: Record) -> Iterator[tuple[checks.Check, Record]]:
    """Uses only the markers, which every record has, whatever the faults did to the load."""
    history = next(history for history in record.histories if not history.subject_prefix)
    rows = history.deliveries
    first, *_, last = (r for r in rows if r.id.sequence == record.marker_sequences[r.id.sender])
    attempt = next(attempt for attempt in record.attempts if first.message in attempt.messages)

    def add_history(*deliveries: Delivery) -> Record:
        return replace(record, histories=[history, History("corrupted", "", list(deliveries))])

    def replace_attempt(corrupted: Attempt) -> Record:
        return replace(record, histories=[history], attempts=[corrupted])

    second_copy = first._replace(id=first.id._replace(sequence=first.id.sequence + 1))
    altered = first._replace(message=first.message._replace(payload_digest="altered"))
    renumbered = first._replace(message=first.message._replace(number=2))
    dependent = first.message._replace(requires=(last.message.format_requirement(),))
    early_cause = last._replace(node=first.id.sender, received_s=attempt.started_s - 1)
    wrong_receipts = [attempt.receipts[0]._replace(number=2)]
    certificate = record.certificates[0]._replace(accepts_other_payload=True)
    overtaken = History("corrupted", deletion_error="deleted")
    overtaken_consumer = replace(overtaken, is_named_consumer=True)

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
    yield checks.check_p7_disk_budget, replace(record, max_store_bytes=record.disk_budget_bytes + 1)
    yield checks.check_retention, replace(record, histories=[overtaken_consumer])
    yield checks.check_retention, replace(record, histories=[overtaken], max_store_bytes=0)
    yield checks.check_integrity, add_history(altered)
    yield checks.check_refusals, replace_attempt(attempt._replace(receipts=[], exit_status=REFUSED))
    yield checks.check_outcomes, replace_attempt(attempt._replace(receipts=[]))
    yield checks.check_outcomes, replace_attempt(attempt._replace(receipts=wrong_receipts))
    yield checks.check_certificates, replace(record, certificates=[certificate])


def find_ineffective_checks(record: Record) -> Iterator[str]:
    untested = set(checks.CHECKS)
    for index, (check, corrupted) in enumerate(generate_corruptions(record)):
        untested.discard(check)
        if not any(check(corrupted)):
            yield f"{check.__name__} accepts corruption {index}"
    yield from (f"{check.__name__} has no corruption" for check in untested)
