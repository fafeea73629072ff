"""Connections to one firm's database, and its creation and migration."""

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
SCHEMA_VERSION = 2
# Any firm can put any Unicode character in a subject or a producer name. SQL_ASCII stores the
# client's bytes unchanged.
SUPPORTED_ENCODINGS = ("UTF8", "SQL_ASCII")


class LedgerError(Exception):
    """A retry cannot succeed. The message says what to do."""


def connect_database(conninfo: str) -> Connection:
    connection = psycopg.connect(
        conninfo,
        autocommit=True,
        connect_timeout=10,
        client_encoding="UTF8",
        # The system's defaults take 15 minutes to 2 hours to detect a silent server.
        keepalives_idle=10,
        keepalives_interval=5,
        tcp_user_timeout=30_000,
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
    require_durable_commit(connection, is_local=False)
    _migrate_schema(connection)
    return connection


def require_durable_commit(connection: Connection, *, is_local: bool) -> None:
    """A commit that a crash undoes could reuse a number, or lose released messages.

    With `is_local`, the setting ends with the transaction.
    """
    connection.execute(
        """SELECT set_config('synchronous_commit', 'on', %s)
           WHERE current_setting('synchronous_commit') <> 'remote_apply'""",
        [is_local],
    )


def _get_schema_version(connection: Connection) -> int:
    """Returns 0 before `ledger init`."""
    [(has_tables, has_version)] = connection.execute(
        "SELECT to_regclass('outbox_producers'), to_regclass('ledger_schema')"
    )
    if not has_version:
        return 1 if has_tables else 0
    [(version,)] = connection.execute("SELECT version FROM ledger_schema")
    return 1 if version == SCHEMA_VERSION and not _has_current_outbox(connection) else int(version)


def _has_current_outbox(connection: Connection) -> bool:
    """`pg_restore --clean` of a version 1 dump replaces the outbox, but leaves ledger_schema."""
    query = """SELECT true FROM pg_attribute
               WHERE attrelid = to_regclass('outbox') AND attname = 'incarnation'"""
    return connection.execute(query).fetchone() is not None


def _migrate_schema(connection: Connection) -> None:
    version = _get_schema_version(connection)
    if version > SCHEMA_VERSION:
        raise LedgerError(f"the schema has version {version}; this release reads {SCHEMA_VERSION}")
    if version == 1:
        with connection.transaction():
            connection.execute("LOCK TABLE outbox_producers")
            # Another process may have held the lock for the same migration.
            if _get_schema_version(connection) == 1:
                connection.execute(files("ledger").joinpath("migration_2.sql").read_bytes())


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
        connection.execute("INSERT INTO outbox_publishers SELECT producer FROM outbox_producers")
        # A new client has observed nothing, so this is the beginning.
        connection.execute("UPDATE consumer_state SET cursor = %s", [str(client.observed_cursor)])


def check_firm(connection: Connection, client: rivenhall.Client) -> None:
    """Refuses the profile of another firm, or of an equally named firm of another committee."""
    [(firm,)] = connection.execute("SELECT DISTINCT firm FROM outbox_producers")
    if firm != client.firm:
        raise LedgerError(f"the database belongs to {firm}, but the profile to {client.firm}")
    for (cursor,) in connection.execute("SELECT cursor FROM consumer_state WHERE cursor NOTNULL"):
        try:
            client.parse_cursor(cursor)
        except rivenhall.InvalidInputError as error:
            raise LedgerError(
                "the database and the profile belong to different committees"
            ) from error


def check_payee(connection: Connection, payee: str) -> None:
    firms = [firm for (firm,) in connection.execute("SELECT firm FROM firms ORDER BY firm")]
    if payee not in firms:
        raise LedgerError(f"payee {payee!r} is not one of the firms {', '.join(firms)}")
