"""Cancellations race matches, while the depository crashes, runs twice or lies."""

import random
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from rivenhall import Client, PublishError
from rivenhall.testing import LocalCluster
from settlement import BUY, CANCEL, CANCELLED, DECISION_PRODUCER, SELL, SETTLED, Book, read_book

DIRECTORY = Path(__file__).parent
BUYER, SELLER, DEPOSITORY = "firm-0", "firm-1", "firm-2"
DEPOSITORY_NODES = [4, 5]
HONEST_NODES = [0, 1, 2, 3, 6]
TRADES = [f"{BUYER} {SELLER} T{index} 100 ACME".encode() for index in range(500)]


@pytest.fixture
def cluster(tmp_path: Path) -> LocalCluster:
    return LocalCluster(tmp_path / "cluster", node_count=7, nodes_per_firm=2)


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def connect_node(cluster: LocalCluster, node: int) -> Client:
    return Client.connect(cluster.get_profile(f"node-{node}"))


def start_depository(cluster: LocalCluster, node: int, stack: ExitStack) -> subprocess.Popen[bytes]:
    flags = ["--profile", str(cluster.get_profile(f"node-{node}")), "decide"]
    process = stack.enter_context(
        subprocess.Popen([sys.executable, DIRECTORY / "settlement.py", *flags])
    )
    stack.callback(process.kill)
    return process


def race_instructions(cluster: LocalCluster, trades: list[bytes]) -> None:
    """The buyer cancels each trade at about the time at which the seller matches it."""
    buyer, seller = connect_node(cluster, 0), connect_node(cluster, 2)
    first = TRADES.index(trades[0]) + 1
    with ExitStack() as stack:
        buys, sells, cancellations = (
            stack.enter_context(client.create_producer(name, first_sequence=first))
            for client, name in [(buyer, "buys"), (seller, "sells"), (buyer, "cancellations")]
        )
        for trade in trades:
            buys.publish(BUY, trade)
        buys.flush()
        for index, trade in enumerate(trades):
            instructions = [(sells, SELL), (cancellations, CANCEL)]
            for producer, subject in instructions[:: 1 if index % 2 else -1]:
                producer.publish(subject, trade)
                time.sleep(0.002 * (index % 3))


def read_equal_books(cluster: LocalCluster) -> Book:
    cursor = connect_node(cluster, 0).get_current_cursor()
    books = [read_book(connect_node(cluster, node), DEPOSITORY, cursor) for node in HONEST_NODES]
    assert all(book.outcomes == books[0].outcomes for book in books)
    return books[0]


def test_firms_agree_although_the_depository_crashes_and_runs_twice(
    cluster: LocalCluster, stack: ExitStack
) -> None:
    stack.enter_context(cluster)
    first, _ = (start_depository(cluster, node, stack) for node in DEPOSITORY_NODES)
    race_instructions(cluster, TRADES[:250])
    first.kill()
    cluster.kill_node(DEPOSITORY_NODES[0])
    race_instructions(cluster, TRADES[250:])
    while len(read_equal_books(cluster).outcomes) < len(TRADES):
        time.sleep(0.1)


def publish_lies(client: Client, seed: int) -> None:
    """Decides every trade at random, with any of its instructions, under the next free number."""
    draw, number = random.Random(seed), 1
    for index, trade in enumerate(TRADES[:40], 1):
        keys = [f"{BUYER}/buys/{index}", f"{SELLER}/sells/{index}"]
        keys += [f"{BUYER}/cancellations/{index}"]
        producer = client.create_producer(DECISION_PRODUCER, first_sequence=number, timeout=2)
        subject, requires = draw.choice([SETTLED, CANCELLED]), draw.sample(keys, 2)
        with suppress(PublishError):
            producer.publish(subject, trade, requires=requires).wait()
        number = (
            read_book(client, DEPOSITORY, client.get_status().delivered).last_decision_number + 1
        )


def test_firms_agree_although_the_depository_lies(cluster: LocalCluster, stack: ExitStack) -> None:
    stack.enter_context(cluster)
    race_instructions(cluster, TRADES[:40])
    # Its two nodes try to get different decisions certified under each number.
    with ThreadPoolExecutor() as executor:
        clients = [connect_node(cluster, node) for node in DEPOSITORY_NODES]
        list(executor.map(publish_lies, clients, DEPOSITORY_NODES))
    book = read_equal_books(cluster)
    assert book.last_decision_number >= 40
    assert book.outcomes


def test_decision_without_the_instructions_of_the_parties_has_no_effect(
    cluster: LocalCluster, stack: ExitStack
) -> None:
    stack.enter_context(cluster)
    race_instructions(cluster, TRADES[:2])
    depository = connect_node(cluster, DEPOSITORY_NODES[0])
    with depository.create_producer("forgeries") as forgeries:
        forgeries.publish(CANCEL, TRADES[0])
    match = [f"{BUYER}/buys/1", f"{SELLER}/sells/1"]
    with depository.create_producer(DECISION_PRODUCER) as decisions:
        decisions.publish(CANCELLED, TRADES[0], requires=[f"{DEPOSITORY}/forgeries/1"])
        decisions.publish(CANCELLED, TRADES[0], requires=[f"{BUYER}/cancellations/2"])
        decisions.publish(SETTLED, TRADES[1], requires=match)
        decisions.publish(SETTLED, TRADES[1], requires=[f"{BUYER}/buys/2"])
        decisions.publish(SETTLED, TRADES[0], requires=match)
        decisions.publish(CANCELLED, TRADES[0], requires=[f"{BUYER}/cancellations/1"])
    while (book := read_equal_books(cluster)).last_decision_number < 6:
        time.sleep(0.1)
    assert book.outcomes == {TRADES[0]: SETTLED}


def test_commands_of_the_readme_decide_both_trades(tmp_path: Path, stack: ExitStack) -> None:
    cluster = stack.enter_context(LocalCluster(tmp_path / "cluster"))
    start_depository(cluster, 2, stack)
    (tmp_path / "examples").symlink_to(DIRECTORY.parent)
    blocks = re.findall(r"```\w*\n(.*?)```", (DIRECTORY / "README.md").read_text(), re.DOTALL)

    def run_block(script: str) -> str:
        return subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, text=True)

    run_block(blocks[1])
    while "open" in (output := run_block(blocks[2])):
        time.sleep(0.1)
    assert output == blocks[3]
