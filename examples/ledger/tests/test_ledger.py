"""The commands of the guide, fencing, and the independence of the delivery order."""

import itertools
import signal
import subprocess
from pathlib import Path

import pytest
from deployment import (
    SERVICES,
    Firm,
    Publication,
    publish_messages,
    read_shared_tables,
    switch_database,
    wait_until,
)
from ledger.cli import FENCED_EXIT_STATUS
from ledger.effects import apply_messages
from rivenhall import Client
from rivenhall.testing import LocalCluster, pause_process


def test_commands_of_the_guide(firm: Firm) -> None:
    assert "has no limit" in firm.run_command("order", "fx", "firm-1", "1", expected_status=1)
    assert "1 to 18 digits" in firm.run_command("limit", "fx", "-1", expected_status=1)
    assert firm.run_command("limit", "fx", "500") == "firm-0/risk/1"
    assert "not one of" in firm.run_command("order", "fx", "Firm-1", "1", expected_status=1)
    assert "not an order" in firm.run_command("cancel", "firm-0/risk/1", expected_status=1)
    for amount in ("100", "900", "250"):
        order_key = firm.run_command("order", "fx", "firm-1", amount)
    firm.run_command("cancel", order_key)
    for service in SERVICES:
        firm.start_service(service)

    firm.wait_for_condition("count(*) = 5 FROM instructions")
    states = firm.query_rows("SELECT amount, state FROM orders ORDER BY key")
    assert states == [(100, "accepted"), (900, "over_limit"), (250, "cancelled")]
    assert firm.run_command("positions") == "firm-0 -100\nfirm-1 100"

    client = Client.connect(firm.profile)
    receipt = client.create_producer().publish("other.subject", b"").wait()
    wait_until(
        lambda: client.open_consumer("ledger").cursor.covers(receipt.id),
        "the consumer has released the message of another subject",
    )


def test_second_consumer_fences_a_paused_one(firm: Firm) -> None:
    firm.start_service("publish risk")
    old_consumer = firm.start_service("consume")
    firm.run_command("limit", "fx", "1")
    firm.wait_for_condition("count(*) = 1 FROM instructions")
    pause_process(old_consumer)
    firm.run_command("limit", "fx", "2")
    firm.start_service("consume")
    firm.wait_for_condition("count(*) = 2 FROM instructions")

    old_consumer.send_signal(signal.SIGCONT)
    assert old_consumer.wait() == FENCED_EXIT_STATUS
    assert firm.query_rows("SELECT count(*) FROM instructions") == [(2,)]


def test_second_consumer_ends_a_session_that_is_paused_within_a_statement(firm: Firm) -> None:
    firm.start_service("publish risk")
    firm.run_command("limit", "fx", "1")
    with firm.connect_database() as paused:
        paused.pgconn.send_query(b"UPDATE consumer_state SET epoch = 1; SELECT pg_sleep(1000)")
        firm.wait_for_condition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        firm.run_consumer(1)
        paused.close()


def test_conflicts_do_not_depend_on_the_collation(firm: Firm) -> None:
    # In Danish, "aa" follows "z".
    switch_database(firm, "UTF8", "LOCALE_PROVIDER icu ICU_LOCALE 'da-DK'")
    firm.run_command("init", f"--profile={firm.profile}")
    firm.query_rows(
        """INSERT INTO instructions
           SELECT 'key', unnest('{ab, aa}'::text[]), '', '{}', '', NULL, '' RETURNING key"""
    )
    assert firm.query_rows("SELECT * FROM conflicts") == [("key", ["aa", "ab"])]


def test_consumer_with_a_wrong_profile_fences_nobody(
    cluster: LocalCluster, firm: Firm, tmp_path: Path
) -> None:
    other_profile = f"--profile={tmp_path}/cluster/firm-1/client.toml"
    assert "belongs to firm-0" in firm.run_command("consume", other_profile, expected_status=1)
    with LocalCluster(tmp_path / "rehearsal", consumers=["ledger"]) as rehearsal:
        for name in [*SERVICES, "restore"]:
            arguments = [*name.split(), f"--profile={rehearsal.get_profile('firm-0')}"]
            assert "different committees" in firm.run_command(*arguments, expected_status=1)
    options = {"subscribe": "--consumer=ledger", "consumers": "--subscribe=ledger.>"}
    for missing_key, option in options.items():
        command = ["rivenhall", "client", "issue", f"--dir={cluster.directory}/firm-0"]
        subprocess.run([*command, missing_key, option], check=True)
    cluster.kill_node(0)
    cluster.start_node(0)
    for missing_key in options:
        profile = f"--profile={cluster.get_profile(f'firm-0/client-{missing_key}')}"
        assert f"`{missing_key}`" in firm.run_command("consume", profile, expected_status=1)
    assert firm.query_rows("SELECT epoch FROM consumer_state") == [(0,)]


def test_publisher_stops_when_its_number_has_other_content(firm: Firm) -> None:
    publisher = firm.start_service("publish risk")
    firm.wait_for_condition("incarnation <> '' FROM outbox_publishers WHERE producer = 'risk'")
    publish_messages(firm.profile, [("risk", "ledger.limit", b"fx 1", [])])
    firm.run_command("limit", "fx", "2")
    assert publisher.wait() == 1
    del firm.services["publish risk"]
    firm.run_consumer(1)
    output = firm.run_command("publish", "risk", f"--profile={firm.profile}", expected_status=1)
    assert "SEQUENCE_CONFLICT" in output
    assert firm.query_rows("SELECT message_id FROM outbox") == [(None,)]


def test_invalid_instructions_are_recorded_without_effect(firm: Firm, tmp_path: Path) -> None:
    limit, order = ["firm-0/risk/1"], ["firm-0/payments/1"]
    payloads = [b"", b"fx firm-1 -5", b"fx \0 5", b"fx \xff 5", b"fx firm-1 " + b"9" * 19]
    own_publications: list[Publication] = [
        ("risk", "ledger.limit", b"fx 100", []),
        ("payments", "ledger.order", b"fx firm-1 7", limit),
        *(("payments", "ledger.order", payload, limit) for payload in payloads),
        ("payments", "ledger.order", b"fx firm-1 5", []),
        (None, "ledger.order", b"fx firm-1 5", limit),
        ("risk", "ledger.cancel", b"", []),
        ("risk", "ledger.unknown", b"", order),
    ]
    publish_messages(firm.profile, own_publications)
    foreign_cancellation: Publication = ("risk", "ledger.cancel", b"", order)
    publish_messages(tmp_path / "cluster/firm-1/client.toml", [foreign_cancellation])

    firm.start_service("consume")
    firm.wait_for_condition("count(*) = 12 FROM instructions")
    assert firm.query_rows("SELECT count(rejection) FROM instructions") == [(10,)]
    assert firm.run_command("positions") == "firm-0 -7\nfirm-1 7"


def test_database_that_cannot_store_every_message_is_refused(firm: Firm) -> None:
    switch_database(firm, "LATIN1")
    for command in ("init", "consume"):
        output = firm.run_command(command, f"--profile={firm.profile}", expected_status=1)
        assert "encoding LATIN1" in output


@pytest.mark.parametrize("encoding", ["UTF8", "SQL_ASCII"])
def test_no_subject_or_producer_name_stops_the_consumer(
    firm: Firm, encoding: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    switch_database(firm, encoding)
    monkeypatch.setenv("PGCLIENTENCODING", "LATIN1")
    firm.run_command("init", f"--profile={firm.profile}")
    publications: list[Publication] = []
    for name in ["€", "\U0010ffff" * 62, "\ufeff\uffff", "'\"\\{,}%s"]:
        publications += [
            (name, "ledger.limit", b"fx 9", []),
            (name, "ledger.order", b"fx firm-1 1", [f"firm-0/{name}/1"]),
            (name, f"ledger.{name}", bytes(range(256)) * 4096, []),
        ]
    publish_messages(firm.profile, publications)

    firm.start_service("consume")
    firm.wait_for_condition(f"count(*) = {len(publications)} FROM instructions")
    subjects = {subject for (subject,) in firm.query_rows("SELECT subject FROM instructions")}
    assert subjects == {subject for _, subject, *_ in publications}
    assert firm.run_command("positions") == "firm-0 -4\nfirm-1 4"


def test_conflicting_contents_give_equal_tables_in_every_order(firm: Firm, tmp_path: Path) -> None:
    limit, order = ["firm-0/risk/1"], ["firm-0/payments/1"]
    first_contents: list[Publication] = [
        ("risk", "ledger.limit", b"fx 10", []),
        ("payments", "ledger.order", b"fx firm-1 10", limit),
        ("payments", "ledger.order", b"fx firm-2 50", limit),
        ("risk", "ledger.cancel", b"", order),
    ]
    second_contents: list[Publication] = [
        ("risk", "ledger.limit", b"fx 99", []),
        ("payments", "ledger.order", b"fx firm-3 20", limit),
    ]
    messages = publish_messages(firm.profile, first_contents)
    with LocalCluster(tmp_path / "second-cluster") as cluster:
        messages += publish_messages(cluster.get_profile("firm-0"), second_contents)

    results = []
    with firm.connect_database() as connection:
        for permutation in itertools.permutations(messages):
            with connection.transaction(force_rollback=True):
                apply_messages(connection, permutation[:3])
                apply_messages(connection, permutation[3:])
                results.append(read_shared_tables(connection))
    assert results[0]["positions"] == [("firm-0", -50), ("firm-2", 50)]
    assert [key for key, _ in results[0]["conflicts"]] == order + limit
    assert all(tables == results[0] for tables in results)
