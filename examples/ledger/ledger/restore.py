"""Rebuilds the outbox rows that a restored database lacks, from the firm's own instructions.

Without them the outbox would reuse numbers, and an equal instruction would count as a retry.
"""

from rivenhall import Client, RivenhallError

from .database import Connection, LedgerError, check_firm
from .instructions import LIMIT_SUBJECT
from .outbox import PRODUCERS


def restore_outbox(connection: Connection, client: Client) -> int:
    """Returns the number of added rows. Fails without effect until the consumer has caught up."""
    check_firm(connection, client)
    used_sequences = {producer: _get_used_sequence(client, producer) for producer in PRODUCERS}
    with connection.transaction():
        row_count = _copy_instructions(connection)
        for producer, last_sequence in connection.execute(
            """UPDATE outbox_producers SET last_sequence = greatest(last_sequence, (
                   SELECT max(producer_sequence) FROM outbox
                   WHERE producer = outbox_producers.producer))
               RETURNING producer, last_sequence"""
        ):
            if last_sequence < used_sequences[producer]:
                raise LedgerError(
                    f"the database has {last_sequence} of the {used_sequences[producer]} "
                    f"instructions of {producer}; repeat this once `ledger consume` has caught up"
                )
        _select_newest_limits(connection)
    return row_count


def _get_used_sequence(client: Client, producer: str) -> int:
    """Needs every node of the firm, since only one may have the newest instruction."""
    sequences = []
    for status in client.get_producer(producer).values():
        if isinstance(status, RivenhallError):
            raise status
        sequences.append(status.acked_sequence)
    return max(sequences)


def _copy_instructions(connection: Connection) -> int:
    return connection.execute(
        """INSERT INTO outbox
           SELECT producer, split_part(key, '/', 3)::bigint, subject, requires, payload, message_id
           FROM instructions
           JOIN outbox_producers ON starts_with(key, firm || '/' || producer || '/')
           WHERE split_part(key, '/', 3)::numeric > last_sequence"""
    ).rowcount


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
