"""Numbers and stores instructions, in the caller's transaction if there is one.

An instruction is published if and only if that transaction commits. Each function returns the key
of the new instruction.
"""

from rivenhall import Requirement

from .database import Connection, LedgerError
from .instructions import CANCEL_SUBJECT, LIMIT_SUBJECT, ORDER_SUBJECT, encode_payload

# Two departments of the firm, whose publishers run independently.
PAYMENTS_PRODUCER, RISK_PRODUCER = PRODUCERS = ["payments", "risk"]


def submit_limit_change(connection: Connection, account: str, max_amount: int) -> str:
    payload = encode_payload(LIMIT_SUBJECT, account, max_amount)
    with connection.transaction():
        key = _append_instruction(connection, RISK_PRODUCER, LIMIT_SUBJECT, [], payload)
        connection.execute(
            """INSERT INTO outbox_accounts VALUES (%s, %s)
               ON CONFLICT (account) DO UPDATE SET limit_key = excluded.limit_key""",
            (account, key),
        )
    return key


def submit_order(connection: Connection, account: str, payee: str, amount: int) -> str:
    payload = encode_payload(ORDER_SUBJECT, account, payee, amount)
    query = "SELECT limit_key FROM outbox_accounts WHERE account = %s"
    if not (row := connection.execute(query, [account]).fetchone()):
        raise LedgerError(f"account {account!r} has no limit; set one with `ledger limit`")
    return _append_instruction(connection, PAYMENTS_PRODUCER, ORDER_SUBJECT, [row[0]], payload)


def submit_cancellation(connection: Connection, order_key: str) -> str:
    # A requirement that never exists would block all later instructions of the producer.
    order = Requirement.parse(order_key)
    if not connection.execute(
        """SELECT true FROM outbox JOIN outbox_producers USING (producer)
           WHERE (firm, producer, producer_sequence, subject) = (%s, %s, %s, %s)""",
        (order.firm, order.producer, order.producer_sequence, ORDER_SUBJECT),
    ).fetchone():
        raise LedgerError(f"{order_key} is not an order of this firm")
    return _append_instruction(connection, RISK_PRODUCER, CANCEL_SUBJECT, [str(order)], b"")


def _append_instruction(
    connection: Connection, producer: str, subject: str, requires: list[str], payload: bytes
) -> str:
    with connection.transaction():
        [(firm, sequence)] = connection.execute(
            """UPDATE outbox_producers SET last_sequence = last_sequence + 1
               WHERE producer = %s RETURNING firm, last_sequence""",
            [producer],
        )
        connection.execute(
            "INSERT INTO outbox VALUES (%s, %s, %s, %s, %s)",
            (producer, sequence, subject, requires, payload),
        )
    return str(Requirement(firm, producer, sequence))
