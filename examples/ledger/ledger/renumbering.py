"""Gives free numbers to the rows that a restored database accepted under published ones."""

from collections.abc import Collection

from .database import Connection, LedgerError
from .instructions import LIMIT_SUBJECT


def find_first_reused_sequence(
    connection: Connection,
    firm: str,
    producer: str,
    used_sequence: int,
    unpublished_keys: Collection[str] | None,
) -> int:
    """Returns the first number up to `used_sequence` whose instruction the outbox lacks, or else a
    higher one. Stores the receipts of the rows before it.

    An unsent row that equals the published instruction is either that instruction, from the backup,
    or a second payment. The incarnation in which it was submitted usually tells which.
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
    first_sequence, undecided_keys = last_sequence + 1, []
    for sequence, subject, incarnation, message_id in rows:
        key = f"{prefix}{sequence}"
        is_published = message_id is not None
        if is_published and sequence > sent_sequence:
            is_published = incarnation == backup_incarnation
            # Repeating the last limit change has no effect, so either decision is right.
            has_effect = subject != LIMIT_SUBJECT or sequence < used_sequence
            if has_effect and is_published == (incarnation == current_incarnation):
                undecided_keys.append(key)
                is_published = key not in (unpublished_keys or ())
            is_published |= not has_effect
        if not is_published:
            first_sequence = sequence
            break
        statement = (
            "UPDATE outbox SET message_id = %s WHERE (producer, producer_sequence) = (%s, %s)"
        )
        connection.execute(statement, (message_id, producer, sequence))
    if undecided_keys and unpublished_keys is None:
        raise LedgerError(
            f"the rows {', '.join(undecided_keys)} equal published instructions, and may be from "
            "the backup or submitted after it; repeat this with --unpublished, followed by those "
            "keys that the backup lacked, if any"
        )
    return int(first_sequence)


def renumber_rows(
    connection: Connection, firm: str, producer: str, first_sequence: int, free_sequence: int
) -> None:
    """Moves all rows from `first_sequence` to `free_sequence`, which keeps their order."""
    offset, prefix = free_sequence - first_sequence, f"{firm}/{producer}/"
    rows = connection.execute(
        """DELETE FROM outbox WHERE producer = %s AND producer_sequence >= %s
           RETURNING producer_sequence, subject, requires, payload""",
        (producer, first_sequence),
    )
    new_keys = {}
    for sequence, *content in sorted(rows):
        statement = "INSERT INTO outbox VALUES (%s, %s, %s, %s, %s)"
        connection.execute(statement, (producer, sequence + offset, *content))
        new_keys[f"{prefix}{sequence}"] = f"{prefix}{sequence + offset}"
    statement = "UPDATE outbox_producers SET last_sequence = last_sequence + %s WHERE producer = %s"
    connection.execute(statement, (offset, producer))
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
