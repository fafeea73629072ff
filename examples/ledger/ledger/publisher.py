"""Publishes one producer's outbox rows, and stores their receipts.

A row fixes the number and the content before the first attempt. A restarted publisher, or a second
one, therefore only repeats messages, and no subscriber sees a repeat.
"""

import time
from typing import NoReturn

from rivenhall import Client, Producer, PublishError

from .database import Connection, LedgerError, check_firm, run_with_retries

MAX_BATCH_ROW_COUNT = 5000
POLL_INTERVAL_SECONDS = 0.02

# Any other failure can end by itself, such as a requirement whose publisher is down.
PERMANENT_CODES = {"INVALID_INPUT", "PERMISSION_DENIED", "REJECTED", "SEQUENCE_CONFLICT"}


def run_publisher(conninfo: str, client: Client, producer_name: str) -> None:
    run_with_retries(
        conninfo, lambda connection: _publish_outbox(connection, client, producer_name)
    )


def _publish_outbox(connection: Connection, client: Client, producer_name: str) -> NoReturn:
    check_firm(connection, client)
    _recover_receipts(connection, client.firm, producer_name)
    [(next_sequence,)] = connection.execute(
        """SELECT coalesce(
               (SELECT min(producer_sequence) FROM outbox
                WHERE producer = %(producer)s AND message_id IS NULL),
               last_sequence + 1)
           FROM outbox_producers WHERE producer = %(producer)s""",
        {"producer": producer_name},
    )
    producer = client.create_producer(producer_name, first_sequence=next_sequence)
    try:
        while True:
            next_sequence += (row_count := _publish_batch(connection, producer, next_sequence))
            if row_count == 0:
                time.sleep(POLL_INTERVAL_SECONDS)
    except PublishError as error:
        if error.root_code in PERMANENT_CODES:
            raise LedgerError(f"producer {producer_name} cannot continue: {error}") from error
        raise


def _publish_batch(connection: Connection, producer: Producer, first_sequence: int) -> int:
    """Returns the number of rows, all of which are certified."""
    rows = connection.execute(
        """SELECT subject, payload, requires FROM outbox
           WHERE producer = %s AND producer_sequence >= %s ORDER BY producer_sequence LIMIT %s""",
        (producer.name, first_sequence, MAX_BATCH_ROW_COUNT),
    )
    pending = [producer.publish(subject, payload, requires=keys) for subject, payload, keys in rows]
    if receipts := [entry.wait() for entry in pending]:
        with connection.transaction():
            connection.cursor().executemany(
                "UPDATE outbox SET message_id = %s WHERE producer = %s AND producer_sequence = %s",
                [
                    (str(receipt.id), producer.name, receipt.producer_sequence)
                    for receipt in receipts
                ],
            )
    return len(receipts)


def _recover_receipts(connection: Connection, firm: str, producer_name: str) -> None:
    """Marks the rows that this firm's consumer has received with the same content.

    The nodes may have deleted such a message, and would answer `TOO_OLD_TO_COMPARE` to its retry.
    """
    connection.execute(
        """UPDATE outbox SET message_id = applied.message_id FROM instructions AS applied
           WHERE outbox.message_id IS NULL AND producer = %s
             AND applied.key = %s || '/' || producer || '/' || producer_sequence
             AND (applied.subject, applied.requires, applied.payload)
               = (outbox.subject, outbox.requires, outbox.payload)""",
        (producer_name, firm),
    )
