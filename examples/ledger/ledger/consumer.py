"""Applies every instruction once, by committing the cursor in one transaction with the effects."""

import logging
import secrets
from contextlib import suppress
from typing import NoReturn

import psycopg
from rivenhall import Client, Cursor

from .database import Connection, LedgerError, check_firm, run_with_retries
from .effects import apply_messages
from .instructions import SUBJECT_PATTERN

CONSUMER_NAME = "ledger"
# An idle consumer still commits its cursor past other subjects, and notices that it is fenced.
IDLE_COMMIT_INTERVAL_SECONDS = 1.0


class FencedError(LedgerError):
    """A newer instance has taken over."""


def run_consumer(conninfo: str, client: Client) -> None:
    # Only once: two instances that took a new epoch at each reconnect would alternate forever.
    epoch = run_with_retries(conninfo, lambda connection: _acquire_epoch(connection, client))
    logging.getLogger(__name__).info("consuming with epoch %d", epoch)
    run_with_retries(conninfo, lambda connection: _consume_messages(connection, client, epoch))


def _acquire_epoch(connection: Connection, client: Client) -> int:
    """Waits for the older instance's open transaction, and makes all its later ones fail."""
    # An instance with a wrong profile must fail before it stops the one that works.
    check_firm(connection, client)
    cursor = client.open_consumer(CONSUMER_NAME).cursor
    probe = client.subscribe(cursor, subjects=[SUBJECT_PATTERN], from_earliest=True)
    with probe, suppress(TimeoutError):
        probe.read_message(IDLE_COMMIT_INTERVAL_SECONDS)
    epoch = secrets.randbits(63)
    connection.execute("SET lock_timeout = '15s'")
    try:
        connection.execute("UPDATE consumer_state SET epoch = %s", [epoch])
    except psycopg.errors.LockNotAvailable:
        # No timeout of the server ends a session whose client is paused within a statement.
        connection.execute(
            """SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_database ON oid = database
               WHERE datname = current_database() AND relation = 'consumer_state'::regclass
                 AND mode = 'RowExclusiveLock'"""
        )
        raise
    return epoch


def _consume_messages(connection: Connection, client: Client, epoch: int) -> NoReturn:
    # FOR UPDATE waits for a commit that is still in progress on the previous, failed connection.
    [(cursor,)] = connection.execute("SELECT cursor FROM consumer_state FOR UPDATE")
    consumer = client.open_consumer(CONSUMER_NAME)
    with client.subscribe(cursor, subjects=[SUBJECT_PATTERN]) as subscriber:
        while True:
            messages = []
            with suppress(TimeoutError):
                messages = subscriber.read_batch(IDLE_COMMIT_INTERVAL_SECONDS)
            with connection.transaction():
                _store_cursor(connection, epoch, subscriber.cursor)
                apply_messages(connection, messages)
            # Only now may the nodes delete these messages.
            consumer.commit(subscriber.cursor)


def _store_cursor(connection: Connection, epoch: int, cursor: Cursor) -> None:
    statement = "UPDATE consumer_state SET cursor = %s WHERE epoch = %s"
    if connection.execute(statement, (str(cursor), epoch)).rowcount == 0:
        raise FencedError(f"epoch {epoch} is fenced: another consumer has taken over")
