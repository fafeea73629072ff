"""Rebuilds the outbox rows that a restored database lacks, from the firm's own instructions.

Without them the outbox would reuse numbers, and an equal instruction would count as a retry.
"""

import logging
import time
from collections.abc import Collection

from rivenhall import Client, RivenhallError

from .database import Connection, LedgerError, check_firm
from .instructions import LIMIT_SUBJECT, ORDER_SUBJECT, SUBJECT_PATTERN
from .outbox import PRODUCERS, RISK_PRODUCER
from .renumbering import compare_rows, create_question, renumber_rows

# A node keeps a stopped publisher's connection for 30 s, and a request then waits up to 5 s for its
# requirements. Until then, a delayed request can still use a number.
DRAIN_SECONDS = 40


def restore_outbox(
    connection: Connection, client: Client, unpublished_keys: Collection[str] | None = None
) -> int:
    """Returns the number of added rows. Fails without effect until the consumer has caught up.

    `unpublished_keys` decides the rows that `compare_rows` cannot.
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
    with connection.transaction():
        connection.execute("LOCK TABLE outbox_accounts, outbox, outbox_producers")
        # Compares all rows first, because renumbering changes the other producer's `requires`.
        comparisons = {
            name: compare_rows(connection, client.firm, name, used, unpublished_keys or ())
            for name, used in used_sequences.items()
        }
        undecided_keys = [key for it in comparisons.values() for key in it.undecided_keys]
        if undecided_keys and unpublished_keys is None:
            raise create_question(connection, undecided_keys)
        for producer, used_sequence in used_sequences.items():
            comparison = comparisons[producer]
            if comparison.first_sequence <= used_sequence:
                renumber_rows(connection, client.firm, producer, comparison, used_sequence + 1)
                row_count += _copy_instructions(connection, producer, comparison.first_sequence)
            connection.execute(
                """UPDATE outbox_publishers SET sent_sequence = greatest(sent_sequence, %s)
                   WHERE producer = %s""",
                (used_sequence, producer),
            )
        _apply_lost_limits(connection, comparisons[RISK_PRODUCER].first_sequence)
        _select_newest_limits(connection)
    return row_count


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
        """INSERT INTO outbox_restored SELECT key FROM orders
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


def _apply_lost_limits(connection: Connection, first_sequence: int) -> None:
    """An order that was accepted after the loss must not require a limit that a copied one replaced."""
    connection.execute(
        """WITH copied AS (
               SELECT DISTINCT ON (account)
                      split_part(convert_from(payload, 'UTF8'), ' ', 1) AS account,
                      concat_ws('/', firm, producer, producer_sequence) AS limit_key
               FROM outbox JOIN outbox_producers USING (producer)
               WHERE subject = %(limit)s AND message_id NOTNULL AND producer_sequence >= %(first)s
               ORDER BY account, producer_sequence DESC)
           UPDATE outbox SET requires = ARRAY[limit_key] FROM copied
           WHERE CASE WHEN subject = %(order)s AND message_id IS NULL THEN
               split_part(convert_from(payload, 'UTF8'), ' ', 1) = account
               AND split_part(requires[1], '/', 3)::bigint < %(first)s
               AND incarnation <> (
                   SELECT incarnation FROM outbox_publishers WHERE producer = %(risk)s) END""",
        {
            "limit": LIMIT_SUBJECT,
            "order": ORDER_SUBJECT,
            "first": first_sequence,
            "risk": RISK_PRODUCER,
        },
    )


def _select_newest_limits(connection: Connection) -> None:
    connection.execute(
        """INSERT INTO outbox_accounts
           SELECT DISTINCT ON (account)
                  split_part(convert_from(payload, 'UTF8'), ' ', 1) AS account,
                  concat_ws('/', firm, producer, producer_sequence)
           FROM outbox JOIN outbox_producers USING (producer) WHERE subject = %s
           ORDER BY account, producer_sequence DESC
           ON CONFLICT (account) DO UPDATE SET limit_key = excluded.limit_key""",
        [LIMIT_SUBJECT],
    )
