"""Rebuilds the outbox rows that a restored database lacks, from the firm's own instructions.

Without them the outbox would reuse numbers, and an equal instruction would count as a retry.
"""

import logging
import time
from collections.abc import Collection
from typing import NamedTuple

from rivenhall import Client, Requirement, RivenhallError

from .database import Connection, LedgerError, check_firm
from .instructions import CANCEL_SUBJECT, LIMIT_SUBJECT, ORDER_SUBJECT, SUBJECT_PATTERN
from .outbox import PRODUCERS, RISK_PRODUCER
from .questions import Answer, check_answers, describe_rows
from .renumbering import compare_rows, renumber_rows, resolve_repetitions

# A node keeps a stopped publisher's connection for 30 s, and a request then waits up to 5 s for its
# requirements. Until then, a delayed request can still use a number.
DRAIN_SECONDS = 40


class AmbiguousRow(NamedTuple):
    """An unsent row that may require either of two instructions. All keys are the new ones."""

    kind: str
    key: str
    candidate_keys: list[str]
    # Follows "requires" in the question.
    explanation: str


def restore_outbox(
    connection: Connection,
    client: Client,
    unpublished_keys: Collection[str] = (),
    repeated_keys: Collection[Answer] = (),
    required_keys: Collection[Answer] = (),
) -> int:
    """Returns the number of added rows. Fails without effect until the consumer has caught up.

    `unpublished_keys` and `repeated_keys` decide the rows that `compare_rows` cannot, and
    `required_keys` each `AmbiguousRow`.
    """
    check_firm(connection, client)
    if missing_nodes := sorted(set(client.firm_node_ids) - set(client.node_ids)):
        raise LedgerError(
            f"the profile must list every node of the firm, but lacks {missing_nodes}"
        )
    used_sequences = {producer: _get_used_sequence(client, producer) for producer in PRODUCERS}
    _check_consumer(connection, client, used_sequences)
    logging.getLogger(__name__).info("waiting %d s for delayed requests", DRAIN_SECONDS)
    time.sleep(DRAIN_SECONDS)
    if any(_get_used_sequence(client, name) != used for name, used in used_sequences.items()):
        raise LedgerError("another instruction was published; stop the publishers and repeat this")

    row_count = 0
    new_keys: dict[str, str] = {}
    with connection.transaction():
        connection.execute("LOCK TABLE outbox_accounts, outbox, outbox_producers")
        # A submission whose snapshot precedes this transaction then gets a serialization failure.
        connection.execute("UPDATE outbox_producers SET last_sequence = last_sequence")
        # Compares all rows first, because renumbering changes the other producer's `requires`.
        comparisons = {
            name: compare_rows(connection, client.firm, name, used)
            for name, used in used_sequences.items()
        }
        answers = [*repeated_keys, *((key, None) for key in unpublished_keys)]
        published_keys = resolve_repetitions(connection, comparisons.values(), answers)
        cancelled_keys = _load_cancelled_keys(connection)
        for producer, used_sequence in used_sequences.items():
            if (first_sequence := comparisons[producer].first_sequence) <= used_sequence:
                new_keys |= renumber_rows(
                    connection,
                    client.firm,
                    producer,
                    first_sequence,
                    used_sequence + 1,
                    published_keys,
                )
                row_count += _copy_instructions(connection, producer, first_sequence)
            connection.execute(
                """UPDATE outbox_publishers SET sent_sequence = greatest(sent_sequence, %s)
                   WHERE producer = %s""",
                (used_sequence, producer),
            )
        first_sequence = comparisons[RISK_PRODUCER].first_sequence
        ambiguous_rows = _apply_lost_limits(connection, first_sequence)
        ambiguous_rows += _find_ambiguous_cancellations(connection, cancelled_keys, new_keys)
        _resolve_requirements(connection, ambiguous_rows, new_keys, required_keys)
        _select_newest_limits(connection)
    # A copy that replaces an equal row under the same key adds nothing.
    return row_count - sum(key == it for key, it in published_keys.items())


def _get_used_sequence(client: Client, producer: str) -> int:
    """Needs every node of the firm, since only one may have the newest instruction."""
    sequences = set()
    for status in client.get_producer(producer).values():
        if isinstance(status, RivenhallError):
            raise status
        sequences |= {status.acked_sequence, status.delivered_sequence}
    if len(sequences) > 1:
        raise LedgerError(
            f"a node has delivered {min(sequences)} of the {max(sequences)} instructions of "
            f"{producer}; stop the publishers, and repeat this once that node has caught up"
        )
    return sequences.pop()


def _check_consumer(connection: Connection, client: Client, used_sequences: dict[str, int]) -> None:
    [(cursor,)] = connection.execute("SELECT cursor FROM consumer_state")
    for producer, used_sequence in used_sequences.items():
        key = f"{client.firm}/{producer}/{used_sequence}"
        query = "SELECT true FROM instructions WHERE key = %s"
        if used_sequence == 0 or connection.execute(query, [key]).fetchone():
            continue
        # Another program may have used the last numbers, for subjects that the consumer skips.
        end_cursor = client.get_status().delivered
        with client.subscribe(cursor, until=end_cursor, subjects=[SUBJECT_PATTERN]) as messages:
            if any((it.firm, it.producer) == (client.firm, producer) for it in messages):
                raise LedgerError(
                    f"the database lacks {key}; repeat this once `ledger consume` has caught up"
                )


def _copy_instructions(connection: Connection, producer: str, first_sequence: int) -> int:
    """Copies one content of a key that has several. The view `conflicts` lists those."""
    connection.execute(
        """INSERT INTO outbox_restored
           SELECT key FROM (SELECT key FROM orders UNION SELECT key FROM limits) AS applied
           JOIN outbox_producers ON starts_with(key, firm || '/' || producer || '/')
           WHERE producer = %s AND split_part(key, '/', 3)::numeric >= %s""",
        (producer, first_sequence),
    )
    return connection.execute(
        """INSERT INTO outbox
           SELECT DISTINCT ON (key)
                  producer, split_part(key, '/', 3)::bigint, subject, requires, payload, message_id
           FROM instructions
           JOIN outbox_producers ON starts_with(key, firm || '/' || producer || '/')
           WHERE producer = %s AND split_part(key, '/', 3)::numeric >= %s
           ORDER BY key, rejection NULLS FIRST""",
        (producer, first_sequence),
    ).rowcount


def _load_cancelled_keys(connection: Connection) -> dict[str, str]:
    """By unsent cancellation, the key that it names, if a published order has that key."""
    query = """SELECT concat_ws('/', firm, producer, producer_sequence), requires[1]
               FROM outbox JOIN outbox_producers USING (producer)
               WHERE subject = %s AND message_id IS NULL AND requires[1] IN (SELECT key FROM orders)
               ORDER BY producer_sequence"""
    return dict(connection.execute(query, [CANCEL_SUBJECT]).fetchall())


def _find_ambiguous_cancellations(
    connection: Connection, cancelled_keys: dict[str, str], new_keys: dict[str, str]
) -> list[AmbiguousRow]:
    """The application may hold a reused key for the published order or for the renumbered one."""

    def describe_order(order_key: str) -> str:
        order = Requirement.parse(order_key)
        query = "SELECT payload FROM outbox WHERE (producer, producer_sequence) = (%s, %s)"
        [(payload,)] = connection.execute(query, (order.producer, order.producer_sequence))
        return f"{order_key} if it is for the order {payload.decode()!r}"

    rows = []
    for key, order_key in cancelled_keys.items():
        if (new_order_key := new_keys.get(order_key, order_key)) != order_key:
            explanation = (
                f"{describe_order(order_key)} that is published under that key, and "
                f"{describe_order(new_order_key)} that reused the key"
            )
            new_key, candidate_keys = new_keys.get(key, key), [order_key, new_order_key]
            rows.append(AmbiguousRow("cancellation", new_key, candidate_keys, explanation))
    return rows


def _apply_lost_limits(connection: Connection, first_sequence: int) -> list[AmbiguousRow]:
    """An order that was accepted after the loss must not require a limit that a copied one replaced.

    An order of the last incarnation that a publisher checked precedes the loss, and one of the
    current incarnation follows it. Returns the other orders, unchanged.
    """
    rows = connection.execute(
        """WITH copied AS (
               SELECT DISTINCT ON (account)
                      account, key AS limit_key, producer_sequence AS limit_sequence
               FROM outbox JOIN outbox_producers USING (producer)
               JOIN limits ON key = concat_ws('/', firm, producer, producer_sequence)
               WHERE producer = %(risk)s AND producer_sequence >= %(first)s
               ORDER BY account, producer_sequence DESC)
           SELECT concat_ws('/', firm, producer, producer_sequence), requires[1], limit_key,
                  incarnation = get_incarnation()
           FROM outbox JOIN outbox_producers USING (producer), copied
           WHERE CASE WHEN subject = %(order)s AND message_id IS NULL THEN
               split_part(convert_from(payload, 'UTF8'), ' ', 1) = account
               AND split_part(requires[1], '/', 3)::bigint < limit_sequence
               AND incarnation <> (
                   SELECT incarnation FROM outbox_publishers WHERE producer = %(risk)s) END
           ORDER BY producer_sequence""",
        {"order": ORDER_SUBJECT, "first": first_sequence, "risk": RISK_PRODUCER},
    ).fetchall()
    ambiguous_rows = []
    for key, required_key, copied_key, is_after_loss in rows:
        if is_after_loss:
            _set_requirement(connection, key, copied_key)
        else:
            explanation = (
                f"{required_key} if it was submitted before the loss, and otherwise {copied_key}"
            )
            candidate_keys = [required_key, copied_key]
            ambiguous_rows.append(AmbiguousRow("order", key, candidate_keys, explanation))
    return ambiguous_rows


def _resolve_requirements(
    connection: Connection,
    rows: Collection[AmbiguousRow],
    new_keys: dict[str, str],
    answers: Collection[Answer],
) -> None:
    """The question and `answers` name each row by its old key, because a question rolls back."""
    old_keys = {row.key: row.key for row in rows} | {new: old for old, new in new_keys.items()}
    descriptions = describe_rows(connection, [row.key for row in rows])
    question = ""
    for kind, key, _, explanation in rows:
        description = descriptions[key].replace(key, old_keys[key], 1)
        question += f"the {kind} {description} requires {explanation}; "
    question += "repeat this with --requires ROW=KEY for each of these rows"
    choices = {old_keys[row.key]: row.candidate_keys for row in rows}
    chosen_keys = check_answers(choices, answers, question)
    for row in rows:
        _set_requirement(connection, row.key, str(chosen_keys[old_keys[row.key]]))


def _set_requirement(connection: Connection, key: str, required_key: str) -> None:
    row = Requirement.parse(key)
    statement = "UPDATE outbox SET requires = %s WHERE (producer, producer_sequence) = (%s, %s)"
    connection.execute(statement, ([required_key], row.producer, row.producer_sequence))


def _select_newest_limits(connection: Connection) -> None:
    """Reads applied changes from `limits`: the outbox may lack some, and contain rejected ones."""
    connection.execute(
        """INSERT INTO outbox_accounts
           SELECT DISTINCT ON (account) account, key FROM (
               SELECT account, key
               FROM limits JOIN outbox_producers ON starts_with(key, firm || '/' || producer || '/')
               WHERE producer = %s
               UNION ALL
               SELECT split_part(convert_from(payload, 'UTF8'), ' ', 1),
                      concat_ws('/', firm, producer, producer_sequence)
               FROM outbox JOIN outbox_producers USING (producer)
               WHERE subject = %s AND message_id IS NULL) AS changes
           ORDER BY account, split_part(key, '/', 3)::numeric DESC
           ON CONFLICT (account) DO UPDATE SET limit_key = excluded.limit_key""",
        (RISK_PRODUCER, LIMIT_SUBJECT),
    )
