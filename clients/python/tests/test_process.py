"""Ctrl-C, forks and the exit of the interpreter."""

import multiprocessing
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
from rivenhall import Client, ProducerStoppedError
from rivenhall.testing import LocalCluster


def interrupt_call(call: Callable[[], object]) -> None:
    """Sends SIGINT during `call`, which would otherwise block."""
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.02, signal.raise_signal, [signal.SIGINT]).start()
        call()


def test_interrupted_waits_lose_nothing(client: Client, name: str) -> None:
    # A shell starts background jobs with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    producer = client.create_producer(name, window_bytes=1, timeout=600, dependency_timeout=600)
    subscriber = client.subscribe(subjects=[name])
    blocked = producer.publish(name, b"blocked", requires=[f"firm-0/{name}-required/1"])

    interrupt_call(lambda: producer.publish(name, b"never queued"))
    for call in (blocked.wait, producer.flush, subscriber.read_message, subscriber.read_batch):
        interrupt_call(call)
    with pytest.raises(TimeoutError):
        blocked.wait(0)
    assert not blocked.is_done

    client.create_producer(f"{name}-required").publish(name, b"required")
    assert blocked.wait().producer_sequence == 1
    assert producer.publish(name, b"last").producer_sequence == 2
    assert [next(subscriber).payload for _ in range(3)] == [b"required", b"blocked", b"last"]


def test_forked_processes_connect_again_and_get_distinct_names(
    cluster: LocalCluster, client: Client, name: str
) -> None:
    inherited_producer = client.create_producer()

    def publish_in_child() -> None:
        with pytest.raises(RuntimeError, match="after a fork"):
            inherited_producer.publish(name, b"")
        Client.connect(cluster.get_profile("firm-0")).create_producer().publish(name, b"").wait()

    for _ in range(2):
        child = multiprocessing.get_context("fork").Process(target=publish_in_child)
        child.start()
        child.join()
        assert child.exitcode == 0
    subscriber = client.subscribe(subjects=[name])
    random_parts = {next(subscriber).producer.partition("-")[2] for _ in range(2)}
    assert len(random_parts) == 2


def test_interpreter_exits_cleanly_during_traffic(cluster: LocalCluster, name: str) -> None:
    program = """
import sys, threading, rivenhall
client = rivenhall.Client.connect(sys.argv[1])
threading.Thread(target=list, args=[client.subscribe()], daemon=True).start()
producer = client.create_producer()
[producer.publish(sys.argv[2], bytes(100)) for _ in range(5000)][0].wait()
"""
    command = [sys.executable, "-c", program, str(cluster.get_profile("firm-0")), name]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (0, "")


def run_program(program: str, profile: Path, name: str) -> str:
    prelude = """
import contextlib, os, signal, sys, rivenhall
client, name = rivenhall.Client.connect(sys.argv[1]), sys.argv[2]
"""
    command = [sys.executable, "-c", prelude + program, str(profile), name]
    return subprocess.check_output(command, text=True, timeout=120)


def test_documented_loops_are_exactly_once_under_interrupts(
    cluster: LocalCluster, name: str
) -> None:
    program = """
def raise_interrupt(_, frame):
    if frame.f_code.co_name in ("publish", "read_message"):
        raise KeyboardInterrupt

signal.signal(signal.SIGALRM, raise_interrupt)
signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
with client.create_producer(name) as producer:
    while (index := producer.publish_count) < 2000:
        with contextlib.suppress(KeyboardInterrupt):
            producer.publish(name, b"%d" % index)
cursor, options = None, {"subjects": [name], "until": client.observed_cursor}
with contextlib.suppress(rivenhall.SubscriberClosedError):
    while True:
        subscriber, message_count = client.subscribe(cursor, **options), 0
        while subscriber.read_count == message_count:
            with contextlib.suppress(KeyboardInterrupt):
                message = subscriber.read_message()
                cursor, message_count = message.cursor, message_count + 1
                print(message.payload.decode())
signal.setitimer(signal.ITIMER_REAL, 0)
"""
    output = run_program(program, cluster.get_profile("firm-0"), name)
    assert list(map(int, output.split())) == list(range(2000))


@pytest.mark.parametrize("handler", ["flush_producer", "join_flushing_thread"])
def test_signal_handler_can_flush_while_a_publish_waits(
    cluster: LocalCluster, name: str, handler: str
) -> None:
    program = """
import threading

def flush_producer(*_):
    client.create_producer(f"{name}-required").publish(name, b"")
    producer.flush()
    print(producer.counters.certified_count)

def join_flushing_thread(*_):
    thread = threading.Thread(target=flush_producer)
    thread.start()
    thread.join()

producer = client.create_producer(name, window_bytes=1, timeout=600, dependency_timeout=600)
producer.publish(name, b"", requires=[f"firm-0/{name}-required/1"])
signal.signal(signal.SIGALRM, HANDLER)
signal.alarm(1)
print(producer.publish(name, b"").wait().producer_sequence)
""".replace("HANDLER", handler)
    assert run_program(program, cluster.get_profile("firm-0"), name).split() == ["1", "2"]


def test_child_that_is_forked_during_traffic_can_connect(
    private_cluster: LocalCluster, name: str
) -> None:
    program = """
producer = client.create_producer()
for _ in range(60):
    [producer.publish(name, b"pay %d" % index) for index in range(3000)][0].wait()
    if os.fork() == 0:
        signal.alarm(60)
        producer = rivenhall.Client.connect(sys.argv[1]).create_producer()
        os._exit(0)
    print(os.wait()[1], flush=True)
"""
    assert run_program(program, private_cluster.get_profile("firm-0"), name).split() == ["0"] * 60


@pytest.mark.parametrize(("status", "expected"), [(0, ProducerStoppedError), (1, SystemExit)])
def test_successful_exit_does_not_hide_a_refusal(
    client: Client, status: int, expected: type[BaseException]
) -> None:
    with pytest.raises((SystemExit, expected)) as raised, client.create_producer() as producer:
        producer.publish("invalid..subject", b"")
        sys.exit(status)
    assert raised.type is expected
