"""Numbers and stores instructions, in the caller's transaction if there is one.

An instruction is published if and only if that transaction commits. Each function returns the key
of the new instruction.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from psycopg.errors import UndefinedColumn, UndefinedTable
from rivenhall import Requirement

from .database import Connection, LedgerError, require_durable_commit
from .instructions import CANCEL_SUBJECT, LIMIT_SUBJECT, ORDER_SUBJECT, encode_payload

# Two departments of the firm, whose publishers run independently.
PAYMENTS_PRODUCER, RISK_PRODUCER = PRODUCERS = ["payments", "risk"]


def submit_limit_change(connection: Connection, account: str, max_amount: int) -> str:
    payload = encode_payload(LIMIT_SUBJECT, account, max_amount)
    with _join_transaction(connection):
        key = _append_instruction(connection, RISK_PRODUCER, LIMIT_SUBJECT, [], payload)
        connection.execute(
            """INSERT INTO outbox_accounts VALUES (%s, %s)
               ON CONFLICT (account) DO UPDATE SET limit_key = excluded.limit_key""",
            (account, key),
        )
    return key


def submit_order(connection: Connection, account: str, payee: str, amount: int) -> str:
    payload = encode_payload(ORDER_SUBJECT, account, payee, amount)
    with _join_transaction(connection):
        query = "SELECT limit_key FROM outbox_accounts WHERE account = %s"
        if not (row := connection.execute(query, [account]).fetchone()):
            raise LedgerError(f"account {account!r} has no limit; set one with `ledger limit`")
        return _append_instruction(connection, PAYMENTS_PRODUCER, ORDER_SUBJECT, [row[0]], payload)


def submit_cancellation(connection: Connection, order_key: str) -> str:
    order = Requirement.parse(order_key)
    with _join_transaction(connection):
        # A requirement that never exists would block all later instructions of the producer.
        if not connection.execute(
            """SELECT true FROM outbox JOIN outbox_producers USING (producer)
               WHERE (firm, producer, producer_sequence, subject) = (%s, %s, %s, %s)""",
            (order.firm, order.producer, order.producer_sequence, ORDER_SUBJECT),
        ).fetchone():
            raise LedgerError(f"{order_key} is not an order of this firm")
        query = "SELECT new_key FROM outbox_renumbered WHERE old_key = %s"
        if row := connection.execute(query, [str(order)]).fetchone():
            raise LedgerError(
                f"{order} was given to two orders, of which one is now {row[0]}; correct the "
                "application's records, and then delete the key's row from outbox_renumbered"
            )
        return _append_instruction(connection, RISK_PRODUCER, CANCEL_SUBJECT, [str(order)], b"")


@contextmanager
def _join_transaction(connection: Connection) -> Iterator[None]:
    if not connection.autocommit:
        # Opens the caller's transaction. Otherwise the block below would commit by itself.
        connection.execute("SELECT")
    try:
        with connection.transaction():
            require_durable_commit(connection, is_local=True)
            yield
    except (UndefinedColumn, UndefinedTable) as error:
        raise LedgerError(
            "the tables are missing or outdated; run `ledger init` or `ledger positions`"
        ) from error


def _append_instruction(
    connection: Connection, producer: str, subject: str, requires: list[str], payload: bytes
) -> str:
    [(firm, sequence)] = connection.execute(
        """UPDATE outbox_producers SET last_sequence = last_sequence + 1
           WHERE producer = %s RETURNING firm, last_sequence""",
        [producer],
    )
    # Naming `incarnation` fails on version 1, whose migration would take this row for a sent one.
    connection.execute(
        """INSERT INTO outbox (producer, producer_sequence, subject, requires, payload, incarnation)
           VALUES (%s, %s, %s, %s, %s, DEFAULT)""",
        (producer, sequence, subject, requires, payload),
    )
    key = str(Requirement(firm, producer, sequence))
    if connection.execute("SELECT true FROM instructions WHERE key = %s", [key]).fetchone():
        raise LedgerError(f"{key} is published, but the outbox lacks it; run `ledger restore`")
    return key
