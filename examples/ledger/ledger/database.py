"""Connections to one firm's database, and its creation."""

import logging
import time
from collections.abc import Callable
from importlib.resources import files
from typing import Any, TypeVar

import psycopg
import rivenhall

T = TypeVar("T")
Connection = psycopg.Connection[tuple[Any, ...]]

RETRY_DELAY_SECONDS = 0.2
# Any firm can put any Unicode character in a subject or a producer name. SQL_ASCII stores the
# client's bytes unchanged.
SUPPORTED_ENCODINGS = ("UTF8", "SQL_ASCII")


class LedgerError(Exception):
    """A retry cannot succeed. The message says what to do."""


def connect_database(conninfo: str) -> Connection:
    connection = psycopg.connect(
        conninfo, autocommit=True, connect_timeout=10, client_encoding="UTF8"
    )
    if (encoding := connection.info.parameter_status("server_encoding")) not in SUPPORTED_ENCODINGS:
        connection.close()
        raise LedgerError(
            f"the database has the encoding {encoding}, which cannot store every message; create "
            "one with `createdb --encoding=UTF8 --locale=C --template=template0`, and copy any "
            "existing tables with `pg_dump`"
        )
    # A paused process must not keep its row locks from the instance that replaces it.
    connection.execute("SET idle_in_transaction_session_timeout = '10s'")
    # A commit that a crash undoes could reuse a published number, or lose released messages.
    connection.execute("SET synchronous_commit = on")
    return connection


def run_with_retries(conninfo: str, work: Callable[[Connection], T]) -> T:
    """Calls `work` with a new connection after each outage, until it returns.

    A commit may succeed although its connection fails, so `work` reloads all state that it needs.
    """
    while True:
        try:
            with connect_database(conninfo) as connection:
                return work(connection)
        except (
            psycopg.OperationalError,
            psycopg.errors.IdleInTransactionSessionTimeout,
            rivenhall.UnavailableError,
            rivenhall.PublishError,
        ) as error:
            logging.getLogger(__name__).warning(
                "retrying after %s: %s", type(error).__name__, error
            )
            time.sleep(RETRY_DELAY_SECONDS)


def create_schema(connection: Connection, client: rivenhall.Client, producers: list[str]) -> None:
    with connection.transaction():
        connection.execute(files("ledger").joinpath("schema.sql").read_bytes())
        connection.execute("INSERT INTO firms SELECT unnest(%s::text[])", [list(client.firms)])
        connection.execute(
            "INSERT INTO outbox_producers SELECT %s, unnest(%s::text[])", (client.firm, producers)
        )


def check_firm(connection: Connection, client: rivenhall.Client) -> None:
    [(firm,)] = connection.execute("SELECT DISTINCT firm FROM outbox_producers")
    if firm != client.firm:
        raise LedgerError(f"the database belongs to {firm}, but the profile to {client.firm}")


def check_payee(connection: Connection, payee: str) -> None:
    firms = [firm for (firm,) in connection.execute("SELECT firm FROM firms ORDER BY firm")]
    if payee not in firms:
        raise LedgerError(f"payee {payee!r} is not one of the firms {', '.join(firms)}")
