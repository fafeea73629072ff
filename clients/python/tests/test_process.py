"""Ctrl-C, forks and the exit of the interpreter."""

import multiprocessing
import signal
import subprocess
import sys
import threading
from collections.abc import Callable

import pytest
from rivenhall import Client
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
