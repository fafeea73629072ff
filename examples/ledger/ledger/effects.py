"""What instructions do to the tables. The result is the same in every delivery order.

An order is `cancelled` if any cancellation names its key. Otherwise it is `accepted` if any limit
change under its `limit_key` allows it, and else `over_limit`. "Any" does not depend on which of a
lying firm's contents came first. Positions are sums, and no decision reads them.
"""

from collections import Counter
from collections.abc import Iterable

from rivenhall import Message

from .database import Connection
from .instructions import Cancellation, InvalidInstruction, LimitChange, Order, decode_instruction

# The payee and the amount. The payer is the firm that sent the instruction.
Transfer = tuple[str, int]


def apply_messages(connection: Connection, messages: Iterable[Message]) -> None:
    """Runs in the caller's transaction."""
    balance_changes = Counter[str]()
    for message in messages:
        for payee, amount in _apply_message(connection, message):
            balance_changes[message.firm] -= amount
            balance_changes[payee] += amount
    # Not `executemany`, whose pipeline suspends idle_in_transaction_session_timeout.
    connection.execute(
        """INSERT INTO positions SELECT * FROM unnest(%s::text[], %s::numeric[])
           ON CONFLICT (firm) DO UPDATE SET balance = positions.balance + excluded.balance""",
        (list(balance_changes), list(balance_changes.values())),
    )
    # A firm that got the cancellation first never had these rows.
    statement = "DELETE FROM positions WHERE firm = ANY(%s) AND balance = 0"
    connection.execute(statement, [list(balance_changes)])


def _apply_message(connection: Connection, message: Message) -> list[Transfer]:
    key = f"{message.firm}/{message.producer}/{message.producer_sequence}"
    try:
        instruction = decode_instruction(message)
    except InvalidInstruction as error:
        _record_message(connection, key, message, rejection=str(error))
        return []
    _record_message(connection, key, message, rejection=None)
    match instruction:
        case Order():
            return _apply_order(connection, key, message, instruction)
        case LimitChange():
            return _apply_limit_change(connection, key, message, instruction)
        case Cancellation():
            return _apply_cancellation(connection, instruction.order_key)


def _record_message(
    connection: Connection, key: str, message: Message, rejection: str | None
) -> None:
    content = message.subject, list(map(str, message.requires)), message.certified_payload
    connection.execute(
        "INSERT INTO instructions VALUES (%s, %s, %s, %s, %s, %s, %s)",
        (key, message.fingerprint, *content, rejection, str(message.id)),
    )


def _apply_order(
    connection: Connection, key: str, message: Message, order: Order
) -> list[Transfer]:
    # Only a second content under `key` can arrive after the cancellation.
    [(state,)] = connection.execute(
        """INSERT INTO orders VALUES (
               %(key)s, %(fingerprint)s, %(payer)s,
               %(account)s, %(payee)s, %(amount)s::bigint, %(limit_key)s,
               CASE
                   WHEN EXISTS (SELECT FROM cancellations WHERE order_key = %(key)s)
                       THEN 'cancelled'
                   WHEN EXISTS (SELECT FROM limits WHERE key = %(limit_key)s
                                AND account = %(account)s AND max_amount >= %(amount)s)
                       THEN 'accepted'
                   ELSE 'over_limit'
               END)
           RETURNING state""",
        vars(order) | {"key": key, "fingerprint": message.fingerprint, "payer": message.firm},
    )
    return [(order.payee, order.amount)] if state == "accepted" else []


def _apply_limit_change(
    connection: Connection, key: str, message: Message, limit: LimitChange
) -> list[Transfer]:
    connection.execute(
        "INSERT INTO limits VALUES (%s, %s, %s, %s)",
        (key, message.fingerprint, limit.account, limit.max_amount),
    )
    # Only a second content under `key` can arrive after the orders that require it.
    return connection.execute(
        """UPDATE orders SET state = 'accepted'
           WHERE state = 'over_limit' AND limit_key = %s AND account = %s AND amount <= %s
           RETURNING payee, amount""",
        (key, limit.account, limit.max_amount),
    ).fetchall()


def _apply_cancellation(connection: Connection, order_key: str) -> list[Transfer]:
    connection.execute("INSERT INTO cancellations VALUES (%s) ON CONFLICT DO NOTHING", [order_key])
    query = "SELECT payee, -amount FROM orders WHERE key = %s AND state = 'accepted'"
    refunds = connection.execute(query, [order_key]).fetchall()
    connection.execute("UPDATE orders SET state = 'cancelled' WHERE key = %s", [order_key])
    return refunds
