"""Three honest firms and a lying one, under load and random crashes.

The seed selects the instructions and the faults. Set LEDGER_SEEDS, such as "2 3 4", to run others.
"""

import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from deployment import SERVICES, Firm, Rows, read_shared_tables
from ledger import outbox
from ledger.cli import FENCED_EXIT_STATUS
from ledger.database import Connection, run_with_retries
from rivenhall import Client, Producer
from rivenhall.testing import LocalCluster

# Seven nodes tolerate two faults: the lying node, and one that is killed. firm-3 has only node 6.
HONEST_FIRMS, HONEST_NODES = ["firm-0", "firm-1", "firm-3"], [0, 1, 2, 3, 6]
# Node 5 copies each message of node 4 under the same number, with the last digit incremented.
# It lacks the token, so no copy is certified.
LYING_FIRM, LYING_FIRM_PROFILE, LYING_NODE = "firm-2", "node-4", 5

ACCOUNTS = ["bonds", "fx", "repo"]
FAULTS = [*SERVICES, "second consumer", "database", "node", "node"]
ROUND_COUNT = 3
LYING_ITERATIONS_PER_FAULT = 5


def submit_instructions(firm: Firm, rng: random.Random, stop: threading.Event) -> list[str]:
    """Returns the keys whose commit was confirmed."""
    keys: list[str] = []

    def submit_until_stopped(connection: Connection) -> None:
        keys.extend(outbox.submit_limit_change(connection, name, 800) for name in ACCOUNTS)
        while not stop.wait(0.01):
            account, amount = rng.choice(ACCOUNTS), rng.randrange(1, 1000)
            payee = rng.choice([*HONEST_FIRMS, LYING_FIRM])
            keys.append(order_key := outbox.submit_order(connection, account, payee, amount))
            match rng.randrange(8):
                case 0 | 1:
                    keys.append(outbox.submit_cancellation(connection, order_key))
                case 2:
                    keys.append(outbox.submit_limit_change(connection, account, amount))
                case 3:
                    with connection.transaction(force_rollback=True):
                        outbox.submit_order(connection, account, "rolled-back", amount)

    run_with_retries(firm.server.conninfo, submit_until_stopped)
    return keys


def publish_conflicts(payments: Producer, risk: Producer) -> None:
    """Each iteration uses five numbers, and in the end moves 100 to firm-0."""
    for _ in range(LYING_ITERATIONS_PER_FAULT):
        limit = risk.publish("ledger.limit", b"fx 100")
        requires = [f"{LYING_FIRM}/risk/{limit.producer_sequence}"]
        # Only a second content of the limit change would allow 101.
        for amount in (100, 101, 50):
            order = payments.publish("ledger.order", b"fx firm-0 %d" % amount, requires=requires)
        order_key = f"{LYING_FIRM}/payments/{order.producer_sequence}"
        risk.publish("ledger.cancel", b"", requires=[order_key]).wait()
        time.sleep(0.1)


def inject_fault(fault: str, cluster: LocalCluster, firm: Firm, rng: random.Random) -> None:
    downtime_seconds = rng.uniform(0, 0.5)
    if fault == "node":
        cluster.kill_node(node := rng.choice(HONEST_NODES))
        time.sleep(downtime_seconds)
        cluster.start_node(node)
    elif fault == "database":
        firm.server.kill_server()
        time.sleep(downtime_seconds)
        firm.server.start_server()
    elif fault == "second consumer":
        wait_for_consumer_progress(firm)
        old_consumer = firm.services["consume"]
        firm.start_service("consume")
        assert old_consumer.wait() == FENCED_EXIT_STATUS
    else:
        firm.kill_service(fault)
        time.sleep(downtime_seconds)
        firm.start_service(fault)


def wait_for_consumer_progress(firm: Firm) -> None:
    [(count,)] = firm.query_rows("SELECT count(*) FROM instructions")
    firm.wait_for_condition(f"count(*) > {count} FROM instructions")


def read_outbox(firm: Firm) -> Rows:
    return firm.query_rows(
        """SELECT concat_ws('/', firm, producer, producer_sequence), subject, requires, payload
           FROM outbox JOIN outbox_producers USING (producer)"""
    )


def compute_positions(submitted: Rows) -> Counter[str]:
    """The positions that the honest firms' outboxes imply, computed without the ledger's code."""
    words = {key: payload.decode().split() for key, _, _, payload in submitted}
    cancelled = {requires[0] for _, subject, requires, _ in submitted if subject == "ledger.cancel"}
    positions = Counter[str]()
    for key, subject, requires, _ in submitted:
        if subject == "ledger.order" and key not in cancelled:
            (_, payee, amount), (_, max_amount) = words[key], words[requires[0]]
            if int(amount) <= int(max_amount):
                positions[key.partition("/")[0]] -= int(amount)
                positions[payee] += int(amount)
    return positions


def start_consortium(stack: ExitStack, directory: Path) -> tuple[LocalCluster, list[Firm]]:
    cluster = LocalCluster(directory, node_count=7, nodes_per_firm=2, consumers=["ledger"])
    cluster.binaries[LYING_NODE] = "rivenhall-testbed"
    liar_config = directory / f"node-{LYING_NODE}/liar.toml"
    liar_config.write_text('behaviors = { conflicting_content = "0s" }')
    stack.enter_context(cluster)
    firms = [stack.enter_context(Firm(cluster, name)) for name in HONEST_FIRMS]
    for firm in firms:
        for service in SERVICES:
            firm.start_service(service)
    return cluster, firms


@pytest.mark.parametrize("seed", os.environ.get("LEDGER_SEEDS", "1").split())
def test_tables_end_equal_after_crashes_and_conflicts(seed: str, tmp_path: Path) -> None:
    rng, stop = random.Random(seed), threading.Event()
    with ExitStack() as stack:
        cluster, firms = start_consortium(stack, tmp_path / "cluster")
        pool = stack.enter_context(ThreadPoolExecutor(len(firms)))
        lying_pool = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(stop.set)
        loads = [
            pool.submit(submit_instructions, firm, random.Random(rng.random()), stop)
            for firm in firms
        ]
        lying_client = Client.connect(cluster.get_profile(LYING_FIRM_PROFILE))
        lying_producers = [lying_client.create_producer(name) for name in outbox.PRODUCERS]
        lying_loads = []
        for fault in rng.sample(FAULTS * ROUND_COUNT, len(FAULTS) * ROUND_COUNT):
            wait_for_consumer_progress(rng.choice(firms))
            lying_loads.append(lying_pool.submit(publish_conflicts, *lying_producers))
            time.sleep(rng.uniform(0, 0.3))
            inject_fault(fault, cluster, rng.choice(firms), rng)
        stop.set()

        confirmed_keys = {key for load in loads for key in load.result()}
        submitted = sorted(row for firm in firms for row in read_outbox(firm))
        for lying_load in lying_loads:
            lying_load.result()
        lying_iteration_count = LYING_ITERATIONS_PER_FAULT * len(lying_loads)
        instruction_count = len(submitted) + 5 * lying_iteration_count
        tables = []
        for firm in firms:
            firm.wait_for_condition("bool_and(message_id IS NOT NULL) FROM outbox")
            firm.wait_for_condition(f"count(*) >= {instruction_count} FROM instructions")
            with firm.connect_database() as connection:
                tables.append(read_shared_tables(connection))

    assert tables[0] == tables[1] == tables[2]
    assert confirmed_keys <= {key for key, *_ in submitted}
    applied = [(key, *content) for key, _, *content, _ in tables[0]["instructions"]]
    assert [row for row in applied if not row[0].startswith(LYING_FIRM)] == submitted
    assert tables[0]["conflicts"] == []
    expected_positions = compute_positions(submitted)
    lying_amount = 100 * lying_iteration_count
    expected_positions.update({"firm-0": lying_amount, LYING_FIRM: -lying_amount})
    assert Counter(dict(tables[0]["positions"])) == expected_positions
    assert "rolled-back" not in expected_positions
    print(f"seed {seed}: {len(submitted)} honest instructions")
