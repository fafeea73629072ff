"""Gives free numbers to the rows that a restored database accepted under published ones."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from .database import Connection
from .instructions import CANCEL_SUBJECT, LIMIT_SUBJECT
from .questions import Answer, check_answers, describe_rows


class Comparison(NamedTuple):
    """How one producer's unsent rows relate to its published instructions."""

    # The first published number whose instruction the outbox may lack, or else a higher one.
    first_sequence: int
    # The rows that only the operator can tell from published instructions, with their keys.
    undecided_keys: dict[str, list[str]]
    # The rows that count as the published instruction under their own key, without a question.
    equivalent_keys: list[str]


def compare_rows(
    connection: Connection, firm: str, producer: str, used_sequence: int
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
    first_sequence, equivalent_keys = last_sequence + 1, []
    for sequence, subject, incarnation, message_id in rows:
        is_from_backup = incarnation == backup_incarnation != current_incarnation
        if message_id is None or not (is_from_backup or sequence <= sent_sequence):
            first_sequence = sequence
            # A second copy of the only lost limit change has no effect, so either answer is right.
            if message_id is not None and (subject, sequence) == (LIMIT_SUBJECT, used_sequence):
                equivalent_keys.append(f"{prefix}{sequence}")
            break
        statement = (
            "UPDATE outbox SET message_id = %s WHERE (producer, producer_sequence) = (%s, %s)"
        )
        connection.execute(statement, (message_id, producer, sequence))

    equal_keys = _find_equal_instructions(connection, prefix, producer, first_sequence)
    undecided_keys = {key: it for key, it in equal_keys.items() if key not in equivalent_keys}
    return Comparison(first_sequence, undecided_keys, equivalent_keys)


def _find_equal_instructions(
    connection: Connection, prefix: str, producer: str, first_sequence: int
) -> dict[str, list[str]]:
    """For each row without a receipt, the equal instructions from `first_sequence` on.

    An earlier renumbering or limit may have changed `requires`. A second cancellation has no effect.
    """
    query = """SELECT producer_sequence, array_agg(key ORDER BY length(key), key)
               FROM outbox JOIN instructions USING (subject, payload)
               WHERE producer = %s AND outbox.message_id IS NULL AND subject <> %s
                 AND starts_with(key, %s) AND split_part(key, '/', 3)::numeric >= %s
               GROUP BY producer_sequence ORDER BY producer_sequence"""
    rows = connection.execute(query, (producer, CANCEL_SUBJECT, prefix, first_sequence))
    return {f"{prefix}{sequence}": keys for sequence, keys in rows if sequence >= first_sequence}


def resolve_repetitions(
    connection: Connection, comparisons: Collection[Comparison], answers: Iterable[Answer]
) -> dict[str, str]:
    """Returns the published key of each row that is a published instruction or its repetition."""
    undecided_keys = {key: keys for it in comparisons for key, keys in it.undecided_keys.items()}
    groups: dict[str, list[str]] = {}
    for key, description in describe_rows(connection, undecided_keys).items():
        groups.setdefault(", ".join(undecided_keys[key]), []).append(description)
    question = "".join(
        f"the rows {', '.join(descriptions)} equal the published instructions {published_keys}; "
        for published_keys, descriptions in groups.items()
    ) + (
        "repeat this with --unpublished ROW for each row that is a further instruction, and with "
        "--repeats ROW=PUBLISHED for each that is a published one or its repetition"
    )
    choices = {key: [None, *keys] for key, keys in undecided_keys.items()}
    repeated_keys = {key: it for key, it in check_answers(choices, answers, question).items() if it}
    return repeated_keys | {key: key for it in comparisons for key in it.equivalent_keys}


def renumber_rows(
    connection: Connection,
    firm: str,
    producer: str,
    first_sequence: int,
    free_sequence: int,
    repeated_keys: dict[str, str],
) -> dict[str, str]:
    """Moves the rows from `first_sequence` on to `free_sequence`, in order and without repetitions.

    Returns the new key of each of those rows, by its old key.
    """
    prefix = f"{firm}/{producer}/"
    rows = connection.execute(
        """DELETE FROM outbox WHERE producer = %s AND producer_sequence >= %s
           RETURNING producer_sequence, subject, requires, payload, incarnation""",
        (producer, first_sequence),
    )
    new_keys, required_keys = {}, {}
    # By account, the last limit change so far that is not a repetition.
    limit_keys: dict[bytes, str] = {}
    for sequence, subject, requires, payload, incarnation in sorted(rows):
        old_key, account = f"{prefix}{sequence}", payload.partition(b" ")[0]
        if not (new_key := repeated_keys.get(old_key)):
            connection.execute(
                "INSERT INTO outbox VALUES (%s, %s, %s, %s, %s, NULL, %s)",
                (producer, free_sequence, subject, requires, payload, incarnation),
            )
            new_key, free_sequence = f"{prefix}{free_sequence}", free_sequence + 1
            if subject == LIMIT_SUBJECT:
                limit_keys[account] = new_key
        new_keys[old_key] = new_key
        # A repeated limit change has no effect, so its orders require the one that it followed.
        required_keys[old_key] = limit_keys.get(account, new_key)
    statement = "UPDATE outbox_producers SET last_sequence = %s WHERE producer = %s"
    connection.execute(statement, (free_sequence - 1, producer))
    statement = """UPDATE outbox SET requires = ARRAY[new_key] FROM moved
                   WHERE requires = ARRAY[old_key] AND message_id IS NULL"""
    _replace_keys(connection, statement, required_keys)
    for statement in [
        "UPDATE outbox_requests SET key = new_key FROM moved WHERE key = old_key",
        """UPDATE outbox_renumbered AS earlier SET new_key = moved.new_key FROM moved
           WHERE earlier.new_key = moved.old_key""",
        "INSERT INTO outbox_renumbered SELECT * FROM moved",
    ]:
        _replace_keys(connection, statement, new_keys)
    return new_keys


def _replace_keys(connection: Connection, statement: str, new_keys: dict[str, str]) -> None:
    """Runs `statement` with the entries of `new_keys` that change a key as the table `moved`."""
    connection.execute(
        """WITH moved AS (SELECT * FROM unnest(%s::text[], %s::text[]) AS entry (old_key, new_key)
                          WHERE old_key <> new_key) """
        + statement,
        (list(new_keys), list(new_keys.values())),
    )
