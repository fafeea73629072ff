"""The three outcomes, retries and certificates."""

import pickle
import random
import signal
import subprocess
from pathlib import Path

import pytest
import rivenhall
from rivenhall import Certificate, Client, MessageId, Requirement
from rivenhall.testing import LocalCluster, pause_process


def test_other_firm_receives_every_field(cluster: LocalCluster, client: Client, name: str) -> None:
    payloads = [random.Random(1).randbytes(size) for size in (0, 100, 2048, 1 << 20)]
    with client.create_producer(name) as producer:
        pending = [producer.publish(name, payload) for payload in payloads]
        buffer = bytearray(b"cancel")
        pending.append(producer.publish(name, buffer, requires=[f"firm-0/{name}/1"]))
        buffer[:] = b"reused"
    assert all(entry.is_done for entry in pending)
    assert producer.counters.certified_count == 5

    subscriber = Client.connect(cluster.get_profile("firm-1")).subscribe(subjects=[name])
    for index, payload in enumerate([*payloads, b"cancel"]):
        message, receipt = subscriber.read_message(), pending[index].wait()
        assert (message.firm, message.producer, message.subject) == ("firm-0", name, name)
        assert (message.payload, message.fingerprint) == (payload, receipt.fingerprint)
        assert message.producer_sequence == receipt.producer_sequence == index + 1
    assert message.requires == [Requirement("firm-0", name, 1)]


def test_get_producer_answers_for_each_node(private_cluster: LocalCluster) -> None:
    sender, client = (Client.connect(private_cluster.get_profile(f"firm-{i}")) for i in (0, 1))
    sender.create_producer("payments").publish("order", b"").wait()
    client.subscribe(preferred_node=2).read_message()
    private_cluster.kill_node(3)
    for firm, expected in (("firm-0", 1), (None, 0)):
        status, error = client.get_producer("payments", firm=firm).values()
        assert isinstance(status, rivenhall.ProducerStatus)
        assert (status.delivered_sequence, status.acked_sequence) == (expected, expected)
        assert status.next_sequence == expected + 1
        assert isinstance(error, rivenhall.UnavailableError)


def test_used_number_accepts_only_the_same_content(client: Client, name: str) -> None:
    original = client.create_producer(name).publish(name, b"pay 100").wait()
    repeated = client.create_producer(name).publish(name, b"pay 100").wait()
    assert (repeated.fingerprint, repeated.duplicate) == (original.fingerprint, True)

    with pytest.raises(rivenhall.RefusedError) as caught:
        client.create_producer(name).publish(name, b"pay 101").wait()
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.code, error.expected_sequence) == ("SEQUENCE_CONFLICT", 2)
    assert str(error).startswith("SEQUENCE_CONFLICT from node")


def test_refusal_stops_the_producer_until_resume(client: Client, name: str) -> None:
    producer = client.create_producer(name)
    with pytest.raises(rivenhall.ProducerStoppedError, match="payload"), producer:
        first, oversized, last = (producer.publish(name, bytes(size)) for size in (1, 2 << 20, 1))
    assert first.wait().producer_sequence == 1
    for pending, expected_code in [(oversized, "INVALID_INPUT"), (last, "EARLIER_FAILURE")]:
        with pytest.raises(rivenhall.RefusedError) as caught:
            pending.wait()
        assert (caught.value.code, caught.value.root_code) == (expected_code, "INVALID_INPUT")
    with pytest.raises(KeyError), producer:
        raise KeyError("the stopped producer must not hide this")

    assert producer.is_stopped
    assert producer.resume() == 2
    assert producer.publish(name, b"").wait().producer_sequence == 2


def test_missing_permission_is_final(private_cluster: LocalCluster) -> None:
    directory = private_cluster.directory / "firm-0"
    command = ["rivenhall", "client", "issue", f"--dir={directory}", "desk", "--publish=orders"]
    subprocess.run(command, check=True)
    for node in (0, 1):
        private_cluster.kill_node(node)
        private_cluster.start_node(node)
    client = Client.connect(directory / "client-desk/client.toml")
    producer = client.create_producer()
    producer.publish("orders", b"").wait()
    with pytest.raises(rivenhall.RefusedError, match="PERMISSION_DENIED"):
        producer.publish("limits", b"").wait()
    with pytest.raises(rivenhall.RejectedError, match="desk"):
        client.subscribe(subjects=["orders"]).read_message()


def test_missing_dependency_is_refused_by_name(client: Client, name: str) -> None:
    producer = client.create_producer(name, dependency_timeout=0.01)
    with pytest.raises(rivenhall.RefusedError, match="MISSING_REQUIREMENT.*firm-1/absent/7"):
        producer.publish(name, b"", requires=[Requirement("firm-1", "absent", 7)]).wait()
    producer.resume()
    with pytest.raises(rivenhall.RefusedError, match="MISSING_MESSAGE.*3:999999"):
        producer.publish(name, b"", after=[client.observed_cursor, MessageId(3, 999_999)]).wait()


def test_unknown_message_is_delivered_once_after_a_retry(private_cluster: LocalCluster) -> None:
    client = Client.connect(private_cluster.get_profile("node-0"))
    producer = client.create_producer("payments", timeout=5)
    producer.publish("orders", b"first").wait()
    pause_process(private_cluster.processes[0])
    with pytest.raises(rivenhall.UnknownOutcomeError) as caught:
        producer.publish("orders", b"second").wait()
    assert (caught.value.code, caught.value.expected_sequence) == ("TIMEOUT", 2)

    private_cluster.processes[0].send_signal(signal.SIGCONT)
    with client.create_producer("payments", first_sequence=2) as producer:
        producer.publish("orders", b"second")
        producer.publish("orders", b"third")
    subscriber = client.subscribe(subjects=["orders"])
    assert [next(subscriber).payload for _ in range(3)] == [b"first", b"second", b"third"]


def test_killed_node_causes_no_gap_or_repeat(private_cluster: LocalCluster) -> None:
    client = Client.connect(private_cluster.get_profile("firm-0"))
    subscriber = client.subscribe()
    with client.create_producer("payments", window_bytes=1 << 16) as producer:
        for index in range(3000):
            pending = producer.publish("orders", b"%d" % index)
            if index == 1000:
                assert subscriber.read_message().payload == b"0"
                assert subscriber.node_id is not None
                killed_node = subscriber.node_id
                private_cluster.kill_node(killed_node)
    assert pending.wait().id.sender == 1 - killed_node
    assert [int(next(subscriber).payload) for _ in range(2999)] == list(range(1, 3000))
    assert subscriber.node_id == 1 - killed_node
    assert subscriber.failover_count > 0
    assert isinstance(client.list_consumers()[killed_node], rivenhall.UnavailableError)


def test_certificate_verifies_offline(
    cluster: LocalCluster, client: Client, name: str, tmp_path: Path
) -> None:
    receipt = client.create_producer(name, request_certificates=True).publish(name, b"pay").wait()
    assert receipt.certificate is not None
    committee = cluster.directory / "committee.toml"
    for json in (receipt.certificate.to_json(), client.get_certificate(str(receipt.id)).to_json()):
        certificate = Certificate.from_json(json, committee)
        assert (certificate.id, certificate.fingerprint) == (receipt.id, receipt.fingerprint)
        certificate.verify_payload(b"pay")
    (path := tmp_path / "certificate.json").write_text(json)
    subprocess.run(
        ["rivenhall", "certificate", "verify", "--committee", committee, path], check=True
    )

    with pytest.raises(rivenhall.InvalidCertificateError):
        certificate.verify_payload(b"pay more")
    with pytest.raises(rivenhall.InvalidCertificateError):
        Certificate.from_json(json.replace(name, "forged"), committee)
    with pytest.raises(rivenhall.NotFoundError):
        client.get_certificate("3:999999")
    with pytest.raises(rivenhall.NotFoundError):
        client.get_evidence(3)
