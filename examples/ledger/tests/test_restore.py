"""A database that has lost commits neither drops, repeats nor confuses an instruction."""

import signal
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import psycopg
import pytest
from deployment import HANG_TIMEOUT_SECONDS, Firm, publish_messages
from ledger import outbox, publisher, restore
from ledger.cli import FENCED_EXIT_STATUS
from ledger.database import LedgerError
from ledger.questions import Answer
from rivenhall import Client, UnavailableError
from rivenhall.testing import LocalCluster, pause_process

LIMIT_KEYS = ["firm-0/risk/1"]
FIRST_ORDER_KEY, SECOND_ORDER_KEY = "firm-0/payments/1", "firm-0/payments/2"


def restore_outbox(
    firm: Firm,
    unpublished_keys: Collection[str] = (),
    repeated_keys: Collection[Answer] = (),
    required_keys: Collection[Answer] = (),
    on_wait: Callable[[], object] = lambda: None,
) -> int:
    """Calls `on_wait` instead of waiting for delayed requests."""
    clock = SimpleNamespace(sleep=lambda _: on_wait())
    with (
        firm.connect_database() as connection,
        mock.patch.object(restore, "time", clock, create=True),
    ):
        client = Client.connect(firm.profile)
        return restore.restore_outbox(
            connection, client, unpublished_keys, repeated_keys, required_keys
        )


def lose_commands(
    firm: Firm, backup_directory: Path, instruction_count: int, *commands: str
) -> None:
    """Publishes `commands`, and then restores a backup from before them."""
    firm.server.save_backup(backup_directory)
    firm.run_services(instruction_count, *commands)
    firm.server.load_backup(backup_directory)


@pytest.fixture
def restored_firm(firm: Firm, tmp_path: Path) -> Firm:
    """Its database has the limit, but lacks the published order payments/1 of 100 to firm-1."""
    firm.run_services(1, "limit fx 500")
    lose_commands(firm, tmp_path / "backup", 2, "order fx firm-1 100")
    return firm


def assert_publisher_refuses(firm: Firm, producer: str = "payments") -> None:
    output = firm.run_command("publish", producer, f"--profile={firm.profile}", expected_status=1)
    assert "run `ledger restore`" in output


def test_restored_database_catches_up_and_reuses_no_number(firm: Firm, tmp_path: Path) -> None:
    firm.run_services(2, "limit fx 10", "order fx firm-1 7")
    firm.run_command("order", "fx", "firm-1", "3")
    firm.server.save_backup(tmp_path / "backup")
    firm.run_services(6, "limit fx 500", "order fx firm-1 100", "cancel firm-0/payments/1")
    firm.server.load_backup(tmp_path / "backup")

    command = ["restore", f"--profile={firm.profile}"]
    assert "has caught up" in firm.run_command(*command, expected_status=1)
    firm.run_consumer(6)
    assert_publisher_refuses(firm)
    assert firm.run_command(*command).splitlines()[0] == "added 3 rows to the outbox"
    assert restore_outbox(firm) == 0
    # Equal to an order that the backup lacks, and allowed only by a limit that it lacks.
    firm.run_services(7, "order fx firm-1 100")
    assert firm.run_command("positions") == "firm-0 -203\nfirm-1 203"


def test_publisher_needs_every_node_only_if_the_database_may_have_lost_commits(
    tmp_path: Path,
) -> None:
    def check_numbers() -> None:
        with firm.connect_database() as connection:
            publisher._check_numbers(connection, Client.connect(firm.profile), "risk")

    cluster = LocalCluster(tmp_path / "cluster", nodes_per_firm=2, consumers=["ledger"])
    with cluster, Firm(cluster, "firm-0") as firm:
        firm.run_services(1, "limit fx 500")
        cluster.kill_node(1)
        check_numbers()
        firm.server.kill_server()
        firm.server.start_server()
        with pytest.raises(UnavailableError, match="every node of the profile"):
            check_numbers()
        cluster.start_node(1)
        firm.run_services(2, "limit fx 600")


def test_applied_key_is_not_given_to_another_instruction(restored_firm: Firm) -> None:
    restored_firm.run_consumer(2)
    output = restored_firm.run_command("order", "fx", "firm-1", "100", expected_status=1)
    assert "run `ledger restore`" in output


def test_equal_order_after_a_failover_is_paid(restored_firm: Firm) -> None:
    firm = restored_firm
    firm.run_command("order", "fx", "firm-1", "100", "--request-id=second")
    assert_publisher_refuses(firm)
    firm.run_consumer(2)
    with pytest.raises(LedgerError, match=r"firm-0/payments/1 \(request ID second\)"):
        restore_outbox(firm)
    assert restore_outbox(firm, ["firm-0/payments/1"]) == 1
    firm.run_services(3)
    assert firm.run_command("positions") == "firm-0 -200\nfirm-1 200"
    key = firm.run_command("order", "fx", "firm-1", "100", "--request-id=second")
    assert key == "firm-0/payments/2"


@pytest.mark.parametrize("unpublished_keys", [[], ["firm-0/payments/1"]])
def test_operator_decides_an_equal_row_of_unknown_origin(
    restored_firm: Firm, unpublished_keys: list[str]
) -> None:
    firm = restored_firm
    firm.run_command("order", "fx", "firm-1", "100")
    firm.server.kill_server()
    firm.server.start_server()
    firm.run_consumer(2)
    with pytest.raises(LedgerError, match="firm-0/payments/1.*--unpublished"):
        restore_outbox(firm)
    repeated_keys = [] if unpublished_keys else [(FIRST_ORDER_KEY, FIRST_ORDER_KEY)]
    assert restore_outbox(firm, unpublished_keys, repeated_keys) == len(unpublished_keys)
    firm.run_services(2 + len(unpublished_keys))


def test_row_of_a_template_backup_is_not_paid_again(firm: Firm) -> None:
    firm.run_services(1, "limit fx 500")
    firm.server.kill_server()
    firm.server.start_server()
    firm.run_command("order", "fx", "firm-1", "100")
    [(name, incarnation)] = firm.query_rows("SELECT current_database(), get_incarnation()")
    with psycopg.connect(firm.server.conninfo, dbname="template1", autocommit=True) as connection:
        connection.execute(f'CREATE DATABASE backup TEMPLATE "{name}"')
        firm.run_services(2)
        connection.execute(f'DROP DATABASE "{name}" (FORCE)')
        connection.execute(f'CREATE DATABASE "{name}" TEMPLATE backup')
    assert firm.query_rows("SELECT get_incarnation()") != [(incarnation,)]
    firm.run_consumer(2)
    with pytest.raises(LedgerError, match="--unpublished"):
        restore_outbox(firm)
    assert restore_outbox(firm, repeated_keys=[(FIRST_ORDER_KEY, FIRST_ORDER_KEY)]) == 0


def test_references_to_a_reused_number_follow_their_instruction(restored_firm: Firm) -> None:
    firm = restored_firm
    reused_key = firm.run_command("order", "fx", "firm-2", "7")
    firm.run_command("limit", "fx", "8")
    cancellation_key = firm.run_command("cancel", reused_key)
    firm.run_command("order", "fx", "firm-3", "9")
    assert_publisher_refuses(firm, "risk")
    firm.run_consumer(2)
    assert restore_outbox(firm, required_keys=[(cancellation_key, SECOND_ORDER_KEY)]) == 1
    assert "two orders" in firm.run_command("cancel", reused_key, expected_status=1)
    # risk/2 is the limit change. The cancellation risk/3 must wait for the receipt of its order.
    firm.start_service("publish risk")
    firm.wait_for_condition("sent_sequence > 1 FROM outbox_publishers WHERE producer = 'risk'")
    assert firm.query_rows(
        "SELECT sent_sequence FROM outbox_publishers WHERE producer = 'risk'"
    ) == [(2,)]
    firm.kill_service("publish risk")
    firm.run_services(6)
    orders = firm.query_rows("SELECT amount, state FROM orders ORDER BY key")
    assert orders == [(100, "accepted"), (7, "cancelled"), (9, "over_limit")]


def test_order_after_a_failover_requires_the_lost_limit(firm: Firm, tmp_path: Path) -> None:
    firm.run_services(1, "limit fx 900")
    firm.server.save_backup(tmp_path / "backup")
    firm.run_services(2, "limit fx 100")
    firm.server.load_backup(tmp_path / "backup")
    firm.run_command("order", "fx", "firm-1", "800")
    assert_publisher_refuses(firm)
    firm.run_consumer(2)
    assert restore_outbox(firm) == 1
    firm.run_services(3)
    assert firm.query_rows("SELECT state FROM orders") == [("over_limit",)]


def test_row_that_an_earlier_restore_renumbered_is_not_paid_again(
    restored_firm: Firm, tmp_path: Path
) -> None:
    firm = restored_firm
    firm.run_command("order", "fx", "firm-1", "7", "--request-id=a")
    firm.server.save_backup(tmp_path / "second-backup")
    firm.run_consumer(2)
    restore_outbox(firm)
    firm.run_services(3)
    firm.server.load_backup(tmp_path / "second-backup")
    firm.run_command("order", "fx", "firm-1", "20")
    firm.run_consumer(3)
    with pytest.raises(LedgerError, match=r"rows firm-0/payments/1 \(request ID a\) equal"):
        restore_outbox(firm)
    assert restore_outbox(firm, repeated_keys=[(FIRST_ORDER_KEY, SECOND_ORDER_KEY)]) == 2
    assert firm.run_command("order", "fx", "firm-1", "7", "--request-id=a") == "firm-0/payments/2"
    firm.run_services(4)
    assert firm.run_command("positions") == "firm-0 -127\nfirm-1 127"


def test_restore_notices_a_delayed_request(restored_firm: Firm) -> None:
    restored_firm.run_consumer(2)
    producer = Client.connect(restored_firm.profile).create_producer("payments", first_sequence=2)

    def publish_order() -> None:
        producer.publish("ledger.order", b"fx firm-1 5", requires=LIMIT_KEYS).wait()

    with pytest.raises(LedgerError, match="another instruction was published"):
        restore_outbox(restored_firm, on_wait=publish_order)


def test_restore_copies_one_of_two_contents(restored_firm: Firm) -> None:
    restored_firm.run_consumer(2)
    restored_firm.query_rows(
        """INSERT INTO instructions SELECT key, 'other', subject, requires, 'fx firm-1 101', NULL, ''
           FROM instructions WHERE key = 'firm-0/payments/1' RETURNING key"""
    )
    assert restore_outbox(restored_firm) == 1


def test_new_database_continues_after_the_numbers_of_another_program(firm: Firm) -> None:
    publish_messages(firm.profile, [("payments", "settlement.order", b"pay 100", [])])
    firm.run_command("limit", "fx", "500")
    firm.run_command("order", "fx", "firm-1", "100")
    assert_publisher_refuses(firm)
    assert restore_outbox(firm) == 0
    firm.run_services(2)
    assert firm.query_rows("SELECT key, state FROM orders") == [("firm-0/payments/2", "accepted")]


def test_restore_refuses_a_profile_without_every_node_of_the_firm(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "cluster", nodes_per_firm=2, consumers=["ledger"])
    with cluster, Firm(cluster, "firm-0") as firm:
        profile = f"--profile={cluster.get_profile('node-0')}"
        assert "lacks [1]" in firm.run_command("restore", profile, expected_status=1)


def test_consumer_from_before_a_restore_is_fenced(firm: Firm, tmp_path: Path) -> None:
    firm.server.save_backup(tmp_path / "backup")
    old_consumer = firm.start_service("consume")
    firm.wait_for_condition("epoch <> 0 FROM consumer_state")
    pause_process(old_consumer)
    firm.server.load_backup(tmp_path / "backup")
    firm.start_service("consume")
    firm.wait_for_condition("epoch <> 0 FROM consumer_state")
    old_consumer.send_signal(signal.SIGCONT)
    assert old_consumer.wait(HANG_TIMEOUT_SECONDS) == FENCED_EXIT_STATUS


def test_equal_limit_after_a_failover_replaces_a_later_one(firm: Firm, tmp_path: Path) -> None:
    firm.server.save_backup(tmp_path / "backup")
    firm.run_services(2, "limit fx 100", "limit fx 900")
    firm.server.load_backup(tmp_path / "backup")
    firm.run_command("limit", "fx", "100")
    firm.run_consumer(2)
    with pytest.raises(LedgerError, match=r"^the rows firm-0/risk/1 \(request ID \w+\) equal"):
        restore_outbox(firm)
    restore_outbox(firm, ["firm-0/risk/1"])
    assert firm.query_rows("SELECT * FROM outbox_accounts") == [("fx", "firm-0/risk/3")]


def test_request_id_that_a_restore_may_have_lost_pays_nothing(restored_firm: Firm) -> None:
    firm = restored_firm
    firm.run_consumer(2)
    restore_outbox(firm)
    output = firm.run_command("order", "fx", "firm-1", "100", "--request-id=a", expected_status=1)
    assert "firm-0/payments/1" in output
    assert firm.run_command("order", "fx", "firm-1", "7", "--request-id=a") == "firm-0/payments/2"


def test_restore_needs_one_listed_answer_for_each_row(restored_firm: Firm) -> None:
    firm = restored_firm
    firm.run_command("order", "fx", "firm-1", "100", "--request-id=invoice")
    firm.run_command("order", "fx", "firm-1", "100")
    firm.run_consumer(2)
    keys = [FIRST_ORDER_KEY, SECOND_ORDER_KEY]
    rows = firm.query_rows("SELECT * FROM outbox ORDER BY 1, 2")
    for unknown_key in (f"{FIRST_ORDER_KEY},", "invoice", "firm-0/risk/1"):
        with pytest.raises(LedgerError, match=f"'{unknown_key}' is not the key of a listed row"):
            restore_outbox(firm, [*keys, unknown_key])
    # The application may have submitted the second row after the question.
    with pytest.raises(LedgerError, match=f"^the rows .*{SECOND_ORDER_KEY}"):
        restore_outbox(firm, [FIRST_ORDER_KEY])
    with pytest.raises(LedgerError, match="two different answers"):
        restore_outbox(firm, keys, [(FIRST_ORDER_KEY, FIRST_ORDER_KEY)])
    with pytest.raises(LedgerError, match="is not listed for"):
        restore_outbox(firm, [FIRST_ORDER_KEY], [(SECOND_ORDER_KEY, SECOND_ORDER_KEY)])
    assert firm.query_rows("SELECT * FROM outbox ORDER BY 1, 2") == rows
    restore_outbox(firm, keys)
    firm.run_services(4)
    assert firm.run_command("positions") == "firm-0 -300\nfirm-1 300"


def test_question_lists_the_last_limit_change_after_an_undecided_one(
    firm: Firm, tmp_path: Path
) -> None:
    lose_commands(firm, tmp_path / "backup", 2, "limit fx 900", "limit fx 100")
    keys = [firm.run_command("limit", "fx", max_amount) for max_amount in ("900", "100")]
    firm.run_consumer(2)
    with pytest.raises(LedgerError, match=f"rows {keys[0]} .* rows {keys[1]} "):
        restore_outbox(firm)
    restore_outbox(firm, keys)
    firm.run_services(5, "order fx firm-1 800")
    assert firm.query_rows("SELECT state FROM orders") == [("over_limit",)]


def test_order_from_before_a_restart_and_the_backup_keeps_its_limit(
    firm: Firm, tmp_path: Path
) -> None:
    firm.run_services(1, "limit fx 100")
    firm.run_command("order", "fx", "firm-1", "800")
    firm.server.kill_server()
    firm.server.start_server()
    firm.start_service("publish risk")
    firm.wait_for_condition("bool_and(incarnation = get_incarnation()) FROM outbox_publishers")
    firm.server.save_backup(tmp_path / "backup")
    firm.run_command("limit", "fx", "900")
    firm.run_consumer(2)
    firm.kill_service("publish risk")
    firm.server.load_backup(tmp_path / "backup")
    firm.run_consumer(2)
    restore_outbox(firm)
    firm.run_services(3)
    assert firm.query_rows("SELECT state FROM orders") == [("over_limit",)]


@pytest.mark.parametrize(
    ("limit_key", "expected_state"),
    [("firm-0/risk/1", "accepted"), ("firm-0/risk/2", "over_limit")],
)
def test_operator_decides_the_limit_of_an_order_of_unknown_origin(
    firm: Firm, tmp_path: Path, limit_key: str, expected_state: str
) -> None:
    firm.run_services(1, "limit fx 900")
    lose_commands(firm, tmp_path / "backup", 3, "limit fx 100", "order fx firm-1 7")
    key = firm.run_command("order", "fx", "firm-1", "800", "--request-id=a")
    firm.server.kill_server()
    firm.server.start_server()
    firm.run_consumer(3)
    with pytest.raises(
        LedgerError, match=rf"{key} \(request ID a\) .*risk/1 .*risk/2; .*--requires"
    ):
        restore_outbox(firm)
    restore_outbox(firm, required_keys=[(key, limit_key)])
    firm.run_services(4)
    assert firm.query_rows("SELECT state FROM orders WHERE amount = 800") == [(expected_state,)]


def test_request_id_that_a_restore_may_have_lost_changes_no_limit(
    firm: Firm, tmp_path: Path
) -> None:
    command = "limit fx 900 --request-id=raise"
    lose_commands(firm, tmp_path / "backup", 2, command, "limit fx 100")
    firm.run_consumer(2)
    restore_outbox(firm)
    assert "firm-0/risk/1" in firm.run_command(*command.split(), expected_status=1)
    assert firm.run_command("limit", "fx", "7", "--request-id=other") == "firm-0/risk/3"


@pytest.mark.parametrize(
    ("earlier_commands", "expected_limit_key"),
    [([], "firm-0/risk/3"), (["limit fx 50"], "firm-0/risk/4")],
)
def test_repeated_limit_change_does_not_apply_to_a_later_order(
    firm: Firm, tmp_path: Path, earlier_commands: list[str], expected_limit_key: str
) -> None:
    command = "limit fx 900 --request-id=raise"
    lose_commands(firm, tmp_path / "backup", 3, "limit eq 5", command, "limit fx 100")
    *_, key = [firm.run_command(*it.split()) for it in [*earlier_commands, command]]
    firm.run_command("order", "fx", "firm-1", "800")
    firm.run_consumer(3)
    restore_outbox(firm, repeated_keys=[(key, "firm-0/risk/2")])
    firm.run_services(4 + len(earlier_commands))
    assert firm.query_rows("SELECT limit_key, state FROM orders") == [
        (expected_limit_key, "over_limit")
    ]


def test_operator_names_the_order_that_a_row_repeats(firm: Firm, tmp_path: Path) -> None:
    firm.run_services(1, "limit fx 500")
    command = "order fx firm-1 100 --request-id=second"
    lose_commands(
        firm, tmp_path / "backup", 4, "order fx firm-1 100", f"cancel {FIRST_ORDER_KEY}", command
    )
    firm.run_command(*command.split())
    firm.run_consumer(4)
    with pytest.raises(LedgerError, match=f"instructions {FIRST_ORDER_KEY}, {SECOND_ORDER_KEY};"):
        restore_outbox(firm, [])
    answer = f"--repeats={FIRST_ORDER_KEY}={SECOND_ORDER_KEY}"
    firm.run_command("restore", f"--profile={firm.profile}", answer)
    assert firm.run_command(*command.split()) == SECOND_ORDER_KEY
    firm.run_services(5, f"cancel {SECOND_ORDER_KEY}")
    assert firm.run_command("positions") == ""


@pytest.mark.parametrize(
    ("order_key", "cancelled_amount"), [(FIRST_ORDER_KEY, 100), (SECOND_ORDER_KEY, 70)]
)
def test_operator_decides_the_order_that_a_cancellation_names(
    restored_firm: Firm, order_key: str, cancelled_amount: int
) -> None:
    firm = restored_firm
    # Only the first of the two keys is also that of a published order.
    key, _ = [
        firm.run_command("cancel", firm.run_command("order", "fx", "firm-2", amount))
        for amount in ("70", "5")
    ]
    firm.run_consumer(2)
    rows = firm.query_rows("SELECT * FROM outbox ORDER BY 1, 2")
    question = f"{key} .*{FIRST_ORDER_KEY} .*fx firm-1 100.*{SECOND_ORDER_KEY} .*fx firm-2 70"
    with pytest.raises(LedgerError, match=question):
        restore_outbox(firm)
    assert firm.query_rows("SELECT * FROM outbox ORDER BY 1, 2") == rows
    restore_outbox(firm, required_keys=[(key, order_key)])
    firm.run_services(6)
    amounts = firm.query_rows("SELECT amount FROM orders WHERE state = 'cancelled' ORDER BY key")
    assert amounts == [(cancelled_amount,), (5,)]


def test_repeated_cancellation_does_not_cancel_another_order(firm: Firm, tmp_path: Path) -> None:
    firm.run_services(1, "limit fx 500")
    command = f"cancel {FIRST_ORDER_KEY} --request-id=a"
    lose_commands(firm, tmp_path / "backup", 3, "order fx firm-1 100", command)
    firm.run_command("order", "fx", "firm-2", "70")
    key = firm.run_command(*command.split())
    firm.run_consumer(3)
    with pytest.raises(LedgerError, match=rf"cancellation {key} \(request ID a\)"):
        restore_outbox(firm)
    restore_outbox(firm, required_keys=[(key, FIRST_ORDER_KEY)])
    firm.run_services(5)
    assert firm.run_command("positions") == "firm-0 -70\nfirm-2 70"


def test_restore_keeps_a_limit_whose_row_is_deleted(firm: Firm) -> None:
    firm.run_services(2, "limit fx 900", "limit fx 100")
    firm.query_rows("DELETE FROM outbox WHERE producer_sequence = 2 RETURNING true")
    restore_outbox(firm)
    firm.run_services(3, "order fx firm-1 800")
    assert firm.query_rows("SELECT state FROM orders") == [("over_limit",)]


@pytest.mark.parametrize("payload", [b"fx 1,000", b"\xff 1000"])
def test_restore_ignores_a_rejected_limit_change(firm: Firm, payload: bytes) -> None:
    firm.run_services(1, "limit fx 500")
    producer = Client.connect(firm.profile).create_producer("risk", first_sequence=2)
    producer.publish("ledger.limit", payload).wait()
    firm.server.kill_server()
    firm.server.start_server()
    firm.run_command("order", "fx", "firm-1", "100")
    firm.run_consumer(2)
    assert restore_outbox(firm) == 1
    firm.run_services(4, "order fx firm-1 7")
    assert firm.run_command("positions") == "firm-0 -107\nfirm-1 107"


@pytest.mark.parametrize("command", ["order fx firm-1 100", "limit fx 900"])
def test_lost_request_id_that_waits_for_a_restore_is_refused(
    firm: Firm, tmp_path: Path, command: str
) -> None:
    command += " --request-id=a"
    firm.run_services(1, "limit fx 500")
    lose_commands(firm, tmp_path / "backup", 2, command)
    firm.run_consumer(2)
    with ThreadPoolExecutor() as executor, psycopg.connect(firm.server.conninfo) as connection:
        # Blocks the restore after it has locked the outbox.
        connection.execute("LOCK TABLE outbox_publishers")
        row_count = executor.submit(restore_outbox, firm)
        firm.wait_for_condition("count(*) >= 1 FROM pg_locks WHERE NOT granted")
        output = executor.submit(firm.run_command, *command.split(), expected_status=1)
        firm.wait_for_condition("count(*) >= 2 FROM pg_locks WHERE NOT granted")
    assert row_count.result() == 1
    assert "lost its request ID" in output.result()


def test_snapshot_from_before_a_restore_submits_nothing(restored_firm: Firm) -> None:
    firm = restored_firm
    reused_key = firm.run_command("order", "fx", "firm-2", "70")
    firm.run_consumer(2)
    with psycopg.connect(firm.server.conninfo) as connection:
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        connection.execute("SELECT FROM firms")
        restore_outbox(firm)
        with pytest.raises(psycopg.errors.SerializationFailure):
            outbox.submit_cancellation(connection, reused_key)
