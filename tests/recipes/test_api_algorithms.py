"""Runs the algorithms of docs/usage/api.md with grpcio, as the author of another client would.

The functions follow the page line by line, so change them together with it.
"""

import itertools
import queue
import subprocess
import sys
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import grpc
import pytest
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from rivenhall import Client, PublishError
from rivenhall.testing import LocalCluster

PROTO_DIRECTORY = Path(__file__).parents[2] / "proto"
MAX_REQUEST_BYTES = 4 << 20
BACKOFF_SECONDS = 0.1


@pytest.fixture
def cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", nodes_per_firm=2)
    for node in range(4):
        path = cluster.directory / f"node-{node}/node.toml"
        text = path.read_text().replace("20GiB", "96MiB")
        path.write_text(text.replace("messages = false", "messages = true") if node > 1 else text)
    with cluster:
        yield cluster


@pytest.fixture
def stubs(cluster, tmp_path):
    """One per node of firm-0. Its methods take each request as a dictionary."""
    path = tmp_path / "schema"
    command = [sys.executable, "-m", "grpc_tools.protoc", f"-I{PROTO_DIRECTORY}"]
    command += ["--include_imports", f"--descriptor_set_out={path}", "rivenhall/v1/service.proto"]
    subprocess.run(command, check=True)
    pool = descriptor_pool.DescriptorPool()
    files = descriptor_pb2.FileDescriptorSet.FromString(path.read_bytes()).file
    classes = message_factory.GetMessages(files, pool)
    names = ["ca.crt", "client.key", "client.crt"]
    credentials = [(cluster.directory / "firm-0" / name).read_bytes() for name in names]

    def bind_method(channel, method):
        flags = method.client_streaming, method.server_streaming
        return getattr(channel, "_".join("stream" if flag else "unary" for flag in flags))(
            f"/rivenhall.v1.BroadcastService/{method.name}",
            lambda fields: classes[method.input_type.full_name](**fields).SerializeToString(),
            classes[method.output_type.full_name].FromString,
        )

    channels = [
        grpc.secure_channel(
            endpoint["address"],
            grpc.ssl_channel_credentials(*credentials),
            [
                ("grpc.ssl_target_name_override", f"node-{endpoint['node']}.rivenhall"),
                ("grpc.enable_http_proxy", 0),
                ("grpc.enable_retries", 0),
            ],
        )
        for endpoint in tomllib.loads(cluster.get_profile("firm-0").read_text())["endpoints"]
    ]
    methods = pool.FindServiceByName("rivenhall.v1.BroadcastService").methods
    yield [
        SimpleNamespace(**{it.name: bind_method(channel, it) for it in methods})
        for channel in channels
    ]
    for channel in channels:
        channel.close()


def publish_messages(stubs, message_count, timeout):
    """Returns the counts of certified, unknown and refused messages."""
    message = {"subject": "settlement.order", "payload": bytes(2000)}
    max_count = MAX_REQUEST_BYTES // 2100
    next_sequence, unknown_below, receipt_time = 1, 0, time.monotonic()
    for stub in itertools.cycle(stubs):
        sent, refusal, requests = next_sequence, None, queue.SimpleQueue()
        # Without wait_for_ready, grpcio reports a failed connection as empty headers.
        stream = stub.Publish(iter(requests.get, None), wait_for_ready=True)
        timer = threading.Timer(3, stream.cancel)
        timer.start()
        stream.initial_metadata()
        timer.cancel()
        has_headers = not stream.done()
        while has_headers and sent <= message_count:
            count = min(max_count, message_count + 1 - sent)
            fields = {"producer": "payments", "first_producer_sequence": sent}
            requests.put(fields | {"messages": [message] * count})
            sent += count
        requests.put(None)
        with suppress(grpc.RpcError):
            for response in stream:
                if response.HasField("refused"):
                    refusal = response.refused
                    sent = max(next_sequence, refusal.first_producer_sequence)
                else:
                    next_sequence += len(response.certified.receipts)
                    receipt_time = time.monotonic()
        unknown_below = max(unknown_below, sent)
        is_final = refusal and not refusal.HasField("retry_delay_ms") and next_sequence == sent
        if next_sequence > message_count or is_final or time.monotonic() > receipt_time + timeout:
            return (
                next_sequence - 1,
                unknown_below - next_sequence,
                message_count + 1 - unknown_below,
            )
        time.sleep(BACKOFF_SECONDS)


def test_publisher_sends_a_backlog_above_the_request_limit(stubs):
    assert publish_messages(stubs, 2500, timeout=60) == (2500, 0, 0)


def test_publisher_refuses_after_its_timeout_if_every_node_is_down(cluster, stubs):
    for node in (0, 1):
        cluster.kill_node(node)
    assert publish_messages(stubs, 10, timeout=1) == (0, 0, 10)


def consume_messages(stubs, message_count):
    cursor, applied_count, stub = {}, 0, stubs[0]

    def encode_cursor():
        return [{"sender": sender, "sequence": sequence} for sender, sequence in cursor.items()]

    def is_usable(stub):
        status = stub.GetStatus({})
        delivered = {entry.sender: entry.sequence for entry in status.delivered}
        return status.ready and all(delivered.get(it, 0) >= cursor[it] for it in cursor)

    while applied_count < message_count:
        stream = stub.Subscribe({"cursor": encode_cursor(), "subject_patterns": ["filler"]})
        for response in stream:
            for batch in response.batches:
                applied_count += len(batch.messages)
                cursor[batch.sender] = batch.last_sequence
            if applied_count >= message_count:
                break
            is_behind = response.HasField("waiting_for") or not response.ready
            if is_behind and (others := [it for it in stubs if it is not stub and is_usable(it)]):
                stub = others[0]
                break
        stream.cancel()
    for stub in stubs:
        stub.CommitCursor({"consumer": "default", "cursor": encode_cursor()})


def test_filtered_consumer_drains_the_nodes_that_it_has_filled(cluster, stubs):
    clients = [Client.connect(cluster.get_profile(firm)) for firm in ("firm-1", "firm-0")]
    receipt_count = 0
    for client in clients:
        producer = client.create_producer(timeout=5)
        with suppress(PublishError):
            while True:
                producer.publish("filler", bytes(200_000)).wait()
                receipt_count += 1
    assert not any(stub.GetStatus({}).ready for stub in stubs)
    consume_messages(stubs, receipt_count)
    clients[0].create_producer(timeout=120).publish("filler", b"order").wait()
