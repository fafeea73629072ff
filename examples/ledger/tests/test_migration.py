"""Databases that released ledgers wrote. That of 7fc9b6a needs a migration."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from deployment import Firm, Rows, publish_messages, read_shared_tables, switch_database
from ledger import outbox
from ledger.database import LedgerError

DUMP_PATH = Path(__file__).parents[3] / "tests/released/7fc9b6a-ledger.sql"


def read_schema(firm: Firm) -> Rows:
    return firm.query_rows(
        """SELECT concat_ws(' ', table_name, ordinal_position, column_name, data_type, is_nullable,
                            column_default)
           FROM information_schema.columns WHERE table_schema = 'public'
           UNION SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
           UNION SELECT pg_get_viewdef('conflicts')
           UNION SELECT pg_get_functiondef('get_incarnation'::regproc) ORDER BY 1"""
    )


@pytest.mark.parametrize("release", ["7fc9b6a", "5fc7d67"])
def test_released_database_is_migrated_and_continues(firm: Firm, release: str) -> None:
    expected_schema = read_schema(firm)
    switch_database(firm, "UTF8")
    outbox_query = "SELECT producer, subject, payload, requires FROM outbox ORDER BY message_id"
    with psycopg.connect(firm.server.conninfo, autocommit=True) as connection:
        connection.execute(DUMP_PATH.with_name(f"{release}-ledger.sql").read_bytes())
        connection.execute("RESET search_path")
        tables, rows = read_shared_tables(connection), connection.execute(outbox_query).fetchall()
        # This test's committee takes the place of the one that the database was written with.
        cursor = publish_messages(firm.profile, rows[:5])[-1].cursor
        connection.execute("UPDATE consumer_state SET cursor = %s", [str(cursor)])

    outputs = ThreadPoolExecutor(4).map(firm.run_command, ["positions"] * 4)
    assert set(outputs) == {"firm-0 -100\nfirm-1 100"}
    assert read_schema(firm) == expected_schema
    with firm.connect_database() as connection:
        assert (read_shared_tables(connection), firm.query_rows(outbox_query)) == (tables, rows)
    if release != "7fc9b6a":
        repeated_key = firm.run_command("order", "fx", "firm-3", "7", "--request-id=order-4")
        assert "firm-0/payments/4" in repeated_key
    firm.run_services(8, "order fx firm-2 20", "cancel firm-0/payments/1")
    assert firm.run_command("positions") == "firm-0 -27\nfirm-2 20\nfirm-3 7"


def test_application_role_submits_only_after_the_migration(firm: Firm) -> None:
    switch_database(firm, "UTF8")
    with psycopg.connect(firm.server.conninfo, autocommit=True) as connection:
        connection.execute(DUMP_PATH.read_bytes())
        connection.execute("""RESET search_path; CREATE ROLE application;
            GRANT SELECT, INSERT, UPDATE ON outbox, outbox_producers, outbox_accounts TO application;
            SET ROLE application""")
        with pytest.raises(LedgerError, match="ledger positions"):
            outbox.submit_order(connection, "fx", "firm-1", 100)
        firm.run_command("positions")
        key = outbox.submit_order(connection, "fx", "firm-1", 100)
        assert outbox.submit_cancellation(connection, key).startswith("firm-0/risk/")


@pytest.mark.parametrize("has_tables", [False, True])
def test_submission_to_outdated_tables_has_no_effect(firm: Firm, has_tables: bool) -> None:
    switch_database(firm, "UTF8")
    with psycopg.connect(firm.server.conninfo) as connection:
        if has_tables:
            connection.execute(DUMP_PATH.read_bytes())
            connection.execute("RESET search_path")
        tables = ["outbox", "outbox_producers", "outbox_accounts"] if has_tables else []
        expected_rows = [connection.execute(f"TABLE {it}").fetchall() for it in tables]
        with pytest.raises(LedgerError, match="missing or outdated"):
            outbox.submit_limit_change(connection, "fx", 1)
        with pytest.raises(LedgerError, match="missing or outdated"):
            outbox.submit_order(connection, "fx", "firm-1", 100)
        with pytest.raises(LedgerError, match="missing or outdated"):
            outbox.submit_cancellation(connection, "firm-0/payments/1")
        assert connection.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
        assert [connection.execute(f"TABLE {it}").fetchall() for it in tables] == expected_rows


def test_released_dump_that_replaces_migrated_tables_is_migrated(firm: Firm) -> None:
    expected_schema = read_schema(firm)
    firm.run_command("limit", "fx", "500", "--request-id=lost")
    with psycopg.connect(firm.server.conninfo, autocommit=True) as connection:
        connection.execute("UPDATE outbox_publishers SET sent_sequence = 1000")
        # Like `pg_restore --clean`, which drops only the dump's own tables.
        for table in re.findall(r"CREATE TABLE (\S+)", DUMP_PATH.read_text()):
            connection.execute(f"DROP TABLE {table} CASCADE")
        connection.execute(DUMP_PATH.read_bytes())
        connection.execute("RESET search_path")
        with pytest.raises(LedgerError, match="ledger positions"):
            outbox.submit_order(connection, "fx", "firm-1", 100)

    outputs = ThreadPoolExecutor(4).map(firm.run_command, ["positions"] * 4)
    assert set(outputs) == {"firm-0 -100\nfirm-1 100"}
    assert read_schema(firm) == expected_schema
    assert firm.query_rows("SELECT * FROM outbox_requests") == []
    assert firm.query_rows(
        "SELECT sent_sequence = last_sequence FROM outbox_publishers JOIN outbox_producers USING (producer)"
    ) == [(True,), (True,)]


def test_database_of_a_later_release_is_refused(firm: Firm) -> None:
    firm.query_rows("UPDATE ledger_schema SET version = version + 1 RETURNING version")
    assert "this release reads" in firm.run_command("positions", expected_status=1)
