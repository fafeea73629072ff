"""Publishes one producer's outbox rows, and stores their receipts.

A row fixes the number and the content before the first attempt. A restarted publisher, or a second
one, therefore only repeats messages, and no subscriber sees a repeat.
"""

import time
from typing import NamedTuple, NoReturn

from rivenhall import Client, Producer, ProducerStatus, PublishError, UnavailableError

from .database import Connection, LedgerError, check_firm, run_with_retries
from .outbox import PRODUCERS

MAX_BATCH_ROW_COUNT = 5000
POLL_INTERVAL_SECONDS = 0.02

# Any other failure can end by itself, such as a requirement whose publisher is down.
PERMANENT_CODES = {"INVALID_INPUT", "PERMISSION_DENIED", "REJECTED", "SEQUENCE_CONFLICT"}


class OutboxRow(NamedTuple):
    sequence: int
    subject: str
    payload: bytes
    requires: list[str]


def run_publisher(conninfo: str, client: Client, producer_name: str) -> None:
    run_with_retries(
        conninfo, lambda connection: _publish_outbox(connection, client, producer_name)
    )


def _publish_outbox(connection: Connection, client: Client, producer_name: str) -> NoReturn:
    check_firm(connection, client)
    # An order would otherwise require a limit that a lost change has replaced.
    for name in PRODUCERS:
        _check_numbers(connection, client, name)
    _mark_checked(connection)
    _recover_receipts(connection, client.firm, producer_name)
    producer, next_sequence = None, 0
    while True:
        if not (rows := _load_batch(connection, producer_name)):
            time.sleep(POLL_INTERVAL_SECONDS)
            continue
        first_sequence, last_sequence = rows[0].sequence, rows[-1].sequence
        # A producer numbers by position, and a second publisher may have sent the rows between.
        if producer is None or first_sequence != next_sequence:
            producer = client.create_producer(producer_name, first_sequence=first_sequence)
        _mark_sent(connection, producer_name, last_sequence)
        _publish_batch(connection, producer, rows)
        next_sequence = last_sequence + 1


def _check_numbers(connection: Connection, client: Client, producer_name: str) -> None:
    """Refuses a database that has lost commits. Any restore or failover ends the connection."""
    responses = client.get_producer(producer_name).values()
    statuses = [it for it in responses if isinstance(it, ProducerStatus)]
    errors = [str(it) for it in responses if not isinstance(it, ProducerStatus)]
    if all(it.next_sequence is None for it in statuses):
        raise UnavailableError("; ".join(["no node has confirmed the next free number", *errors]))
    sequences = [it.acked_sequence for it in statuses]
    # Read after the nodes' responses, because a second publisher may be sending.
    query = """SELECT sent_sequence, incarnation = get_incarnation()
               FROM outbox_publishers WHERE producer = %s"""
    [(sent_sequence, is_incarnation_checked)] = connection.execute(query, [producer_name])
    if max(sequences) > sent_sequence:
        raise LedgerError(
            f"producer {producer_name} has used {max(sequences)} numbers, but this database has "
            f"sent only {sent_sequence}; run `ledger restore`"
        )
    # A stopped node may be the only one with a message that the database has lost, and sends it
    # when it returns.
    if errors and not is_incarnation_checked:
        reason = "the database may have lost commits, so every node of the profile must respond"
        raise UnavailableError("; ".join([reason, *errors]))


def _mark_checked(connection: Connection) -> None:
    """Records that the database has lost nothing, so that all its rows precede any later loss."""
    connection.execute(
        """WITH checked AS (UPDATE outbox_publishers SET incarnation = get_incarnation())
           UPDATE outbox SET incarnation = (SELECT get_incarnation())
           WHERE message_id IS NULL AND incarnation <> (SELECT get_incarnation())"""
    )


def _mark_sent(connection: Connection, producer_name: str, sequence: int) -> None:
    connection.execute(
        """UPDATE outbox_publishers SET sent_sequence = greatest(sent_sequence, %s)
           WHERE producer = %s""",
        (sequence, producer_name),
    )


def _load_batch(connection: Connection, producer_name: str) -> list[OutboxRow]:
    """Returns the next consecutive rows without a receipt, whose requirements have one.

    The nodes accept any content under a required key. Only the receipt shows that it is the row
    that the application meant.
    """
    query = """SELECT producer_sequence, subject, payload, requires, EXISTS (
                   SELECT FROM outbox AS required WHERE required.message_id IS NULL
                   AND required.producer = split_part(outbox.requires[1], '/', 2)
                   AND required.producer_sequence = split_part(outbox.requires[1], '/', 3)::bigint)
               FROM outbox WHERE producer = %s AND message_id IS NULL
               ORDER BY producer_sequence LIMIT %s"""
    rows: list[OutboxRow] = []
    for *columns, is_blocked in connection.execute(query, (producer_name, MAX_BATCH_ROW_COUNT)):
        row = OutboxRow(*columns)
        if is_blocked or (rows and row.sequence != rows[-1].sequence + 1):
            break
        rows.append(row)
    return rows


def _publish_batch(connection: Connection, producer: Producer, rows: list[OutboxRow]) -> None:
    pending = [producer.publish(row.subject, row.payload, requires=row.requires) for row in rows]
    try:
        message_ids = [str(entry.wait().id) for entry in pending]
    except PublishError as error:
        if error.root_code in PERMANENT_CODES:
            raise LedgerError(f"producer {producer.name} cannot continue: {error}") from error
        raise
    # One statement, so that a paused process holds no lock.
    connection.execute(
        """UPDATE outbox SET message_id = receipt.id
           FROM unnest(%s::bigint[], %s::text[]) AS receipt (sequence, id)
           WHERE producer = %s AND producer_sequence = receipt.sequence""",
        ([row.sequence for row in rows], message_ids, producer.name),
    )


def _recover_receipts(connection: Connection, firm: str, producer_name: str) -> None:
    """Marks the sent rows that this firm's consumer has received with the same content.

    The nodes may have deleted such a message, and would answer `TOO_OLD_TO_COMPARE` to its retry.
    """
    connection.execute(
        """UPDATE outbox SET message_id = applied.message_id FROM instructions AS applied
           WHERE outbox.message_id IS NULL AND producer = %s
             AND producer_sequence
               <= (SELECT sent_sequence FROM outbox_publishers WHERE producer = outbox.producer)
             AND applied.key = %s || '/' || producer || '/' || producer_sequence
             AND (applied.subject, applied.requires, applied.payload)
               = (outbox.subject, outbox.requires, outbox.payload)""",
        (producer_name, firm),
    )
