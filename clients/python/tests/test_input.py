"""Bad arguments get an error that names them."""

import math
import pickle
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import rivenhall
from rivenhall import Client, InvalidInputError, MessageId, Requirement
from rivenhall.testing import LocalCluster

CASES: list[tuple[Callable[[Any], object], type[Exception], str]] = [
    (lambda client: type(client)("client.toml"), TypeError, "Client.connect"),
    (lambda client: client.connect("absent.toml"), rivenhall.ProfileError, "absent.toml"),
    (lambda client: client.create_producer("a b"), InvalidInputError, "producer name"),
    (lambda client: client.create_producer(first_sequence=2), InvalidInputError, "first_sequence"),
    (lambda client: client.create_producer(timeout=-1), InvalidInputError, "timeout"),
    (lambda client: client.create_producer(timeout=math.nan), InvalidInputError, "timeout"),
    (lambda client: client.create_producer(window_bytes=-1), OverflowError, "window_bytes"),
    (lambda client: client.create_producer(preferred_node=3), InvalidInputError, "3"),
    (lambda client: client.create_producer(time_out=1), TypeError, "time_out"),
    (lambda client: client.create_producer().publish("a", "text"), TypeError, "payload"),
    (lambda client: client.create_producer().publish("a", b"", after="0:1"), TypeError, "after"),
    (lambda client: client.create_producer().publish("a", b"", after=["x"]), ValueError, "ID"),
    (lambda client: client.subscribe("truncated"), InvalidInputError, "cursor"),
    (lambda client: client.subscribe(""), InvalidInputError, "cursor"),
    (lambda client: client.subscribe(17), TypeError, "cursor"),
    (lambda client: client.subscribe(subjects="orders"), TypeError, "subjects"),
    (lambda client: client.subscribe(subjects=["a.>.b"]), InvalidInputError, "a.>.b"),
    (lambda client: client.subscribe().read_batch(max_count=0), ValueError, "max_count"),
    (lambda client: client.get_certificate("9:1"), InvalidInputError, "9:1"),
]


@pytest.mark.parametrize(("call", "expected_type", "expected_text"), CASES)
def test_bad_argument_is_named(
    client: Client,
    call: Callable[[Any], object],
    expected_type: type[Exception],
    expected_text: str,
) -> None:
    with pytest.raises(expected_type, match=expected_text):
        call(client)


def test_client_of_another_stopped_cluster(client: Client, tmp_path: Path) -> None:
    with closing(LocalCluster(tmp_path / "cluster")) as stopped_cluster:
        other_client = Client.connect(stopped_cluster.get_profile("firm-0"))
        for cursor in (client.observed_cursor, str(client.observed_cursor)):
            with pytest.raises(InvalidInputError, match="another committee"):
                other_client.subscribe(cursor)
        with pytest.raises(rivenhall.UnavailableError):
            other_client.subscribe(timeout=0.01).read_message()
        with pytest.raises(rivenhall.RefusedError) as caught:
            other_client.create_producer(timeout=0.01).publish("orders", b"").wait()
    assert (caught.value.code, caught.value.root_code) == ("TIMEOUT", "UNAVAILABLE")


@pytest.mark.parametrize("value", [MessageId(3, 17), Requirement("firm-0", "payments", 2)])
def test_identifier_round_trips(value: MessageId | Requirement) -> None:
    assert {value.parse(str(value)), pickle.loads(pickle.dumps(value))} == {value}
