"""Private messages, and their disclosure."""

import asyncio
import json

import pytest
from rivenhall import (
    AsyncClient,
    Certificate,
    Client,
    InvalidCertificateError,
    RefusedError,
    RejectedError,
)
from rivenhall.testing import LocalCluster


def test_only_readers_get_the_payload(cluster: LocalCluster, client: Client, name: str) -> None:
    with client.create_producer(name) as producer:
        producer.publish(name, b"shared", readers=["firm-1"])
        # An empty list does not make a message public.
        receipt = producer.publish(name, b"own", readers=[]).wait()
        producer.publish(name, b"public")
    other = Client.connect(cluster.get_profile("firm-1"))
    with other.subscribe(subjects=[name]) as subscriber:
        messages = [subscriber.read_message() for _ in range(3)]
    assert [(it.access, it.readers, it.payload, it.rejection) for it in messages] == [
        ("decrypted", ["firm-0", "firm-1"], b"shared", None),
        ("not_reader", ["firm-0"], b"", None),
        ("public", None, b"public", None),
    ]
    assert messages[1].fingerprint == receipt.fingerprint
    other.get_certificate(receipt.id).verify_payload(messages[1].certified_payload)
    with pytest.raises(RejectedError, match="not among its readers"):
        other.get_certificate(receipt.id, disclose=True)


def test_invalid_readers_are_refused(client: Client, name: str) -> None:
    producer = client.create_producer(name)
    with pytest.raises(TypeError):
        producer.publish(name, b"trade", readers="firm-1")
    with pytest.raises(RefusedError, match="firm-9"):
        producer.publish(name, b"trade", readers=["firm-9"]).wait()


def test_retry_from_asyncio_is_a_duplicate_and_can_be_disclosed(
    cluster: LocalCluster, client: Client, name: str
) -> None:
    receipt = client.create_producer(name).publish(name, b"trade", readers=["firm-1"]).wait()

    async def disclose_retry() -> str:
        client = await AsyncClient.connect(cluster.get_profile("firm-0"))
        pending = await client.create_producer(name).publish(name, b"trade", readers=["firm-1"])
        retry = await pending
        assert (retry.id, retry.duplicate) == (receipt.id, True)
        return (await client.get_certificate(retry.id, disclose=True)).to_json()

    document, committee = asyncio.run(disclose_retry()), cluster.directory / "committee.toml"
    certificate = Certificate.from_json(document, committee)
    assert (certificate.payload, certificate.readers) == (b"trade", ["firm-0", "firm-1"])
    certificate.verify_payload(b"trade")
    with pytest.raises(InvalidCertificateError):
        certificate.verify_payload(b"other")
    changed = json.loads(document)
    changed["disclosure"]["message_key"] = "00" * 32
    with pytest.raises(InvalidCertificateError, match="commitment"):
        Certificate.from_json(json.dumps(changed), committee)
