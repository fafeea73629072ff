"""An instruction is published once if its transaction commits, and otherwise never."""

import signal
import subprocess

import psycopg
from deployment import Firm
from ledger import outbox
from rivenhall.testing import pause_process


def test_rollback_undoes_a_limit_change_that_opened_the_transaction(firm: Firm) -> None:
    with psycopg.connect(firm.server.conninfo) as connection:
        outbox.submit_limit_change(connection, "fx", 1)
        connection.rollback()
    assert firm.query_rows("SELECT * FROM outbox") == []


def test_transaction_of_an_application_commits_synchronously(firm: Firm) -> None:
    with psycopg.connect(firm.server.conninfo, options="-c synchronous_commit=off") as connection:
        outbox.submit_limit_change(connection, "fx", 1)
        assert connection.execute("SHOW synchronous_commit").fetchall() == [("on",)]
        connection.commit()
        assert connection.execute("SHOW synchronous_commit").fetchall() == [("off",)]


def test_lagging_publisher_keeps_the_numbers_of_a_pruned_outbox(firm: Firm) -> None:
    firm.run_services(1, "limit fx 500")
    standby = firm.start_service("publish payments")
    firm.run_command("order", "fx", "firm-1", "1")
    firm.wait_for_condition("count(*) = count(message_id) FROM outbox")
    pause_process(standby)
    firm.run_services(3, "order fx firm-1 100")
    firm.query_rows("DELETE FROM outbox WHERE message_id IS NOT NULL RETURNING true")
    for amount in ("100", "7"):
        firm.run_command("order", "fx", "firm-1", amount)
    standby.send_signal(signal.SIGCONT)
    firm.run_consumer(5)
    amounts = firm.query_rows("SELECT amount FROM orders ORDER BY key")
    assert amounts == [(1,), (100,), (100,), (7,)]


def test_command_whose_commit_is_unconfirmed_can_be_repeated(firm: Firm) -> None:
    firm.run_command("limit", "fx", "500")
    order = ["order", "fx", "firm-1", "100"]

    def set_synchronous_standby(name: str) -> None:
        with firm.connect_database() as connection:
            connection.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'")
        firm.server.kill_server()
        firm.server.start_server()

    # The commit is durable, and its confirmation waits for a standby that does not exist.
    set_synchronous_standby("absent")
    process = subprocess.Popen(firm.build_command(*order), stderr=subprocess.PIPE)
    firm.processes.append(process)
    firm.wait_for_condition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
    set_synchronous_standby("")
    words = process.communicate()[1].decode().split()
    assert process.returncode == 4
    [option] = [word for word in words if word.startswith("--request-id=")]

    assert firm.run_command(*order, option) == "firm-0/payments/1"
    assert "was used" in firm.run_command("limit", "fx", "1", option, expected_status=1)
    assert firm.run_command(*order) == "firm-0/payments/2"


def test_command_whose_output_is_unwritable_can_be_repeated(firm: Firm) -> None:
    firm.run_command("limit", "fx", "500")
    order = ["order", "fx", "firm-1", "100"]

    def run_order(redirection: str) -> subprocess.CompletedProcess[str]:
        command = ["sh", "-c", f'"$@" {redirection}', "sh", *firm.build_command(*order)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    results = [run_order(redirection) for redirection in (">/dev/full", ">/dev/full 2>&1", ">&-")]
    assert [result.returncode for result in results] == [4, 4, 0]
    [option] = [word for word in results[0].stderr.split() if word.startswith("--request-id=")]
    assert firm.run_command(*order, option) == "firm-0/payments/1"
    assert firm.query_rows("SELECT count(*) FROM outbox WHERE producer = 'payments'") == [(3,)]
