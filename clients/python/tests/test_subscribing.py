"""Cursors, named consumers and subscribers that threads share."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
import rivenhall
from rivenhall import Client
from rivenhall.testing import LocalCluster


def test_each_cursor_resumes_after_its_message_on_another_node(
    cluster: LocalCluster, client: Client, name: str
) -> None:
    with client.create_producer(name) as producer:
        for _ in range(10):
            producer.publish(name, b"")
    subscriber = client.subscribe(subjects=[name])
    messages: list[rivenhall.Message] = []
    while len(messages) < 10:
        messages += (batch := subscriber.read_batch(max_count=4))
        assert len(batch) <= 4
        assert subscriber.cursor == batch[-1].cursor

    other_client = Client.connect(cluster.get_profile("firm-1"))
    for message in messages[:-1]:
        with other_client.subscribe(str(message.cursor), subjects=[name]) as resumed:
            assert resumed.read_message().producer_sequence == message.producer_sequence + 1
    bounded = other_client.subscribe(messages[1].cursor, until=messages[4].cursor, subjects=[name])
    assert [message.producer_sequence for message in bounded] == [3, 4, 5]


def test_cursors_compare_and_merge_like_sets(cluster: LocalCluster, name: str) -> None:
    clients = [Client.connect(cluster.get_profile(node)) for node in ("node-0", "node-2")]
    ids = [client.create_producer().publish(name, b"").wait().id for client in clients]
    left, right = (client.observed_cursor for client in clients)
    assert left != right
    assert not (left <= right or left >= right or left < right or left > right)

    merged = left | right
    assert left < merged and merged >= right and merged.entries == ids
    assert left.covers(ids[0]) and not left.covers(str(ids[1]))
    assert left.count_uncovered(merged) == ids[1].sequence
    assert {right.merge(left), clients[0].parse_cursor(f"{merged}\r\n")} == {merged}


def test_timed_out_reads_advance_past_filtered_messages(client: Client, name: str) -> None:
    receipt = client.create_producer().publish(f"{name}.hidden", b"").wait()
    subscriber = client.subscribe(subjects=[f"{name}.shown"])
    while not subscriber.cursor.covers(receipt.id):
        with pytest.raises(TimeoutError):
            subscriber.read_batch(timeout=0.01)
    client.create_producer().publish(f"{name}.shown", b"late")
    assert subscriber.read_message().payload == b"late"


def test_consumer_commits_to_every_node(client: Client, name: str) -> None:
    client.create_producer().publish(name, b"")
    cursor = client.subscribe(subjects=[name]).read_message().cursor
    with client.open_consumer("ledger") as consumer:
        consumer.commit(cursor)
    assert client.open_consumer("ledger").cursor == cursor
    for node in (0, 1):
        statuses = client.list_consumers()[node]
        assert isinstance(statuses, list)
        assert [status.cursor for status in statuses if status.name == "ledger"] == [cursor]
    with pytest.raises(rivenhall.RejectedError, match="undeclared"):
        client.open_consumer("undeclared")


def test_threads_share_a_producer_and_a_subscriber(client: Client, name: str) -> None:
    producer = client.create_producer(name, window_bytes=1 << 15)
    subscriber = client.subscribe(subjects=[name])

    def read_payloads() -> list[int]:
        payloads = []
        for message in subscriber:
            payloads.append(int(message.payload))
            if message.producer_sequence == 1000:
                subscriber.close()
        return payloads

    with ThreadPoolExecutor(6) as pool:
        readers = [pool.submit(read_payloads) for _ in range(3)]
        list(pool.map(lambda index: producer.publish(name, b"%d" % index), range(1000)))
    assert sorted(index for reader in readers for index in reader.result()) == list(range(1000))
    with pytest.raises(rivenhall.SubscriberClosedError):
        subscriber.read_message()


def test_idle_timeout_ends_after_the_delivered_messages(client: Client, name: str) -> None:
    client.create_producer(name, preferred_node=1).publish(name, b"order").wait()
    client.subscribe(subjects=[name], preferred_node=0).read_message()
    assert client.get_current_cursor() >= client.observed_cursor
    subscriber = client.subscribe(subjects=[name], idle_timeout=0.05, preferred_node=0)
    assert [message.payload for message in subscriber] == [b"order"]


def test_message_is_found_by_id_number_and_time(client: Client, name: str) -> None:
    producer = client.create_producer(name)
    first = producer.publish(name, b"first").wait()
    start_time = datetime.now(UTC) - timedelta(milliseconds=1)
    second = producer.publish(name, b"second", headers={"desk": "fx", "note": "\u20ac"}).wait()
    number = rivenhall.Requirement("firm-0", name, 2)
    keys: list[rivenhall.MessageId | rivenhall.Requirement | str] = [second.id, number, str(number)]
    for key in keys:
        message = client.get_message(key)
        assert (message.id, message.payload) == (second.id, b"second")
        assert message.fingerprint == second.fingerprint
        assert message.headers == {"desk": "fx", "note": "\u20ac"}
        assert message.headers == client.get_certificate(key).headers
        assert message.timestamp and start_time <= message.timestamp <= datetime.now(UTC)
    resumed = client.subscribe(client.get_message(first.id).cursor, subjects=[name])
    assert resumed.read_message().id == second.id

    for since in (timedelta(days=1), start_time - timedelta(days=1)):
        subscriber = client.subscribe(client.find_cursor(since), subjects=[name])
        assert subscriber.read_message().id == first.id
    assert client.find_cursor(start_time + timedelta(days=1)) >= message.cursor
    with pytest.raises(rivenhall.NotFoundError, match=f"{name}/3"):
        client.get_message(f"firm-0/{name}/3")
    with pytest.raises(rivenhall.InvalidInputError, match="reserved"):
        producer.publish(name, b"", headers={"rivenhall-envelope": "0"})
