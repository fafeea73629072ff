"""Gives free numbers to the rows that a restored database accepted under published ones."""

from collections.abc import Collection
from typing import NamedTuple

from .database import Connection, LedgerError
from .instructions import CANCEL_SUBJECT, LIMIT_SUBJECT


class Comparison(NamedTuple):
    """How one producer's unsent rows relate to its published instructions."""

    # The first published number whose instruction the outbox lacks, or else a higher one.
    first_sequence: int
    # The rows that only the operator can tell from a published instruction.
    undecided_keys: list[str]
    # By number, the later rows that repeat a published instruction, and its key.
    repeated_keys: dict[int, str]


def compare_rows(
    connection: Connection,
    firm: str,
    producer: str,
    used_sequence: int,
    unpublished_keys: Collection[str],
) -> Comparison:
    """Also stores the receipts of the rows before the result's `first_sequence`.

    An unsent row that equals the instruction under its number is that instruction if it is from the
    backup. Any other equal row is either a repetition or a second payment.
    """
    [(last_sequence, sent_sequence, backup_incarnation, current_incarnation)] = connection.execute(
        """SELECT last_sequence, sent_sequence, incarnation, get_incarnation()
           FROM outbox_producers JOIN outbox_publishers USING (producer) WHERE producer = %s""",
        [producer],
    )
    prefix = f"{firm}/{producer}/"
    rows = connection.execute(
        """SELECT producer_sequence, subject, incarnation, (
               SELECT min(message_id) FROM instructions AS applied
               WHERE key = %s || producer_sequence
                 AND (applied.subject, applied.requires, applied.payload)
                   = (outbox.subject, outbox.requires, outbox.payload))
           FROM outbox WHERE producer = %s AND message_id IS NULL AND producer_sequence <= %s
           ORDER BY producer_sequence""",
        (prefix, producer, used_sequence),
    )
    first_sequence, undecided_sequences = last_sequence + 1, []
    for sequence, subject, incarnation, message_id in rows:
        is_published = message_id is not None
        if is_published and sequence > sent_sequence:
            is_from_backup = incarnation == backup_incarnation != current_incarnation
            # Repeating the last limit change has no effect, so either decision is right.
            has_effect = subject != LIMIT_SUBJECT or sequence < used_sequence
            if has_effect and not is_from_backup:
                undecided_sequences.append(sequence)
                is_published = f"{prefix}{sequence}" not in unpublished_keys
        if not is_published:
            first_sequence = sequence
            break
        statement = (
            "UPDATE outbox SET message_id = %s WHERE (producer, producer_sequence) = (%s, %s)"
        )
        connection.execute(statement, (message_id, producer, sequence))

    # The question must not depend on its answer, which can lower `first_sequence` this far.
    lowest_sequence = min([first_sequence, *undecided_sequences])
    equal_keys = _find_equal_instructions(connection, prefix, producer, lowest_sequence)
    repeated_keys: dict[int, str] = {}
    for sequence, keys in equal_keys.items():
        undecided_sequences.append(sequence)
        if f"{prefix}{sequence}" not in unpublished_keys:
            unmatched_keys = (key for key in keys if key not in repeated_keys.values())
            repeated_keys[sequence] = next(unmatched_keys, keys[0])
    undecided_keys = [f"{prefix}{sequence}" for sequence in sorted(set(undecided_sequences))]
    return Comparison(first_sequence, undecided_keys, repeated_keys)


def _find_equal_instructions(
    connection: Connection, prefix: str, producer: str, first_sequence: int
) -> dict[int, list[str]]:
    """For each row without a receipt, the equal instructions from `first_sequence` on.

    An earlier renumbering or limit may have changed `requires`. A second cancellation has no effect.
    """
    query = """SELECT producer_sequence, array_agg(key ORDER BY length(key), key)
               FROM outbox JOIN instructions USING (subject, payload)
               WHERE producer = %s AND outbox.message_id IS NULL AND subject <> %s
                 AND starts_with(key, %s) AND split_part(key, '/', 3)::numeric >= %s
               GROUP BY producer_sequence ORDER BY producer_sequence"""
    rows = connection.execute(query, (producer, CANCEL_SUBJECT, prefix, first_sequence))
    return {sequence: keys for sequence, keys in rows if sequence >= first_sequence}


def create_question(connection: Connection, undecided_keys: list[str]) -> LedgerError:
    query = "SELECT key, request_id FROM outbox_requests WHERE key = ANY(%s)"
    request_ids = {
        key: request_id for key, request_id in connection.execute(query, [undecided_keys])
    }
    descriptions = [
        f"{key} (request ID {request_ids[key]})" if key in request_ids else key
        for key in undecided_keys
    ]
    return LedgerError(
        f"the rows {', '.join(descriptions)} equal published instructions; repeat this with "
        "--unpublished, followed by the keys, if any, of those that are further instructions and "
        "not the published ones or their repetitions"
    )


def renumber_rows(
    connection: Connection, firm: str, producer: str, comparison: Comparison, free_sequence: int
) -> None:
    """Moves the rows from `first_sequence` on to `free_sequence`, in order and without repetitions."""
    prefix = f"{firm}/{producer}/"
    rows = connection.execute(
        """DELETE FROM outbox WHERE producer = %s AND producer_sequence >= %s
           RETURNING producer_sequence, subject, requires, payload, incarnation""",
        (producer, comparison.first_sequence),
    )
    new_keys = {}
    for sequence, *content in sorted(rows):
        if not (new_key := comparison.repeated_keys.get(sequence)):
            statement = "INSERT INTO outbox VALUES (%s, %s, %s, %s, %s, NULL, %s)"
            connection.execute(statement, (producer, free_sequence, *content))
            new_key, free_sequence = f"{prefix}{free_sequence}", free_sequence + 1
        if new_key != f"{prefix}{sequence}":
            new_keys[f"{prefix}{sequence}"] = new_key
    statement = "UPDATE outbox_producers SET last_sequence = %s WHERE producer = %s"
    connection.execute(statement, (free_sequence - 1, producer))
    for statement in [
        """UPDATE outbox SET requires = ARRAY[new_key] FROM moved
           WHERE requires = ARRAY[old_key] AND message_id IS NULL""",
        "UPDATE outbox_requests SET key = new_key FROM moved WHERE key = old_key",
        """UPDATE outbox_renumbered AS earlier SET new_key = moved.new_key FROM moved
           WHERE earlier.new_key = moved.old_key""",
        "INSERT INTO outbox_renumbered SELECT * FROM moved",
    ]:
        connection.execute(
            "WITH moved (old_key, new_key) AS (SELECT * FROM unnest(%s::text[], %s::text[])) "
            + statement,
            (list(new_keys), list(new_keys.values())),
        )
