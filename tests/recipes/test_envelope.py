"""The envelope of encryption.proto, written from its specification, against the Rust client's vectors."""

import hashlib
import hmac
import json
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

VECTOR_PATH = Path(__file__).parents[2] / "crates/rivenhall-envelope/tests/vectors.json"
VECTOR = json.loads(VECTOR_PATH.read_text())
KEM_SUITE_ID, HPKE_SUITE_ID = b"KEM\x00\x20", b"HPKE\x00\x20\x00\x01\x00\x03"
WRAP_BYTES = 80


def expand_key(key: bytes, info: bytes, size_bytes: int = 32) -> bytes:
    return HKDFExpand(SHA256(), size_bytes, info).derive(key)


def extract_labeled(suite_id: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite_id + label + material, "sha256")


def expand_labeled(suite_id: bytes, key: bytes, label: bytes, info: bytes, size: int = 32) -> bytes:
    return expand_key(key, size.to_bytes(2) + b"HPKE-v1" + suite_id + label + info, size)


def seal_with_seed(public_key: bytes, info: bytes, plaintext: bytes, seed: bytes) -> bytes:
    """`SealBase` of RFC 9180. The HPKE of `cryptography` does not accept its randomness."""
    seed_key = extract_labeled(KEM_SUITE_ID, b"", b"dkp_prk", seed)
    ephemeral = X25519PrivateKey.from_private_bytes(
        expand_labeled(KEM_SUITE_ID, seed_key, b"sk", b"")
    )
    encapsulated = ephemeral.public_key().public_bytes_raw()
    point = ephemeral.exchange(X25519PublicKey.from_public_bytes(public_key))
    point_key = extract_labeled(KEM_SUITE_ID, b"", b"eae_prk", point)
    shared = expand_labeled(KEM_SUITE_ID, point_key, b"shared_secret", encapsulated + public_key)
    context = (
        b"\x00"
        + extract_labeled(HPKE_SUITE_ID, b"", b"psk_id_hash", b"")
        + extract_labeled(HPKE_SUITE_ID, b"", b"info_hash", info)
    )
    secret = extract_labeled(HPKE_SUITE_ID, shared, b"secret", b"")
    key = expand_labeled(HPKE_SUITE_ID, secret, b"key", context)
    nonce = expand_labeled(HPKE_SUITE_ID, secret, b"base_nonce", context, 12)
    return encapsulated + ChaCha20Poly1305(key).encrypt(nonce, plaintext, b"")


def encode_text(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode()


def encode_header(session_key: bytes) -> bytes:
    readers = VECTOR["readers"]
    prefix = bytes([1, len(readers)])
    for reader in readers:
        prefix += encode_text(reader["firm"]) + reader["version"].to_bytes(8, "little")
        prefix += bytes.fromhex(reader["public_key"] + reader["signature"])
    digest = hashlib.sha256(prefix + VECTOR["firm"].encode()).digest()
    commitment = expand_key(session_key, b"rivenhall/1/session" + digest)
    header = prefix + commitment
    for index, reader in enumerate(readers):
        seed = expand_key(session_key, b"rivenhall/1/wrap" + digest + bytes([index]))
        header += seal_with_seed(bytes.fromhex(reader["public_key"]), commitment, session_key, seed)
    return header


def test_envelope_equals_the_vector() -> None:
    session_key, nonce = bytes.fromhex(VECTOR["session_key"]), bytes.fromhex(VECTOR["nonce"])
    context = (
        encode_text(VECTOR["firm"])
        + encode_text(VECTOR["producer"])
        + VECTOR["producer_sequence"].to_bytes(8, "little")
        + encode_text(VECTOR["subject"])
    )
    key = expand_key(session_key, b"rivenhall/1/message" + nonce + context)
    commitment = hashlib.sha256(b"rivenhall/1/commitment" + key).digest()
    ciphertext = AESGCM(key).encrypt(bytes(12), bytes.fromhex(VECTOR["plaintext"]), context)
    assert key.hex() == VECTOR["message_key"]
    assert (encode_header(session_key) + nonce + commitment + ciphertext).hex() == VECTOR[
        "envelope"
    ]


@pytest.mark.parametrize("index", range(len(VECTOR["readers"])))
def test_reader_has_a_signed_key_that_unwraps_the_session_key(index: int) -> None:
    reader, session_key = VECTOR["readers"][index], bytes.fromhex(VECTOR["session_key"])
    signed_bytes = (
        b"rivenhall/1/encryption-key".ljust(32, b"\x00")
        + bytes.fromhex(VECTOR["genesis_digest"])
        + reader["version"].to_bytes(8, "little")
        + bytes.fromhex(reader["public_key"])
        + reader["firm"].encode()
    )
    governance_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(reader["governance_key"]))
    governance_key.verify(bytes.fromhex(reader["signature"]), signed_bytes)

    offset = len(encode_header(session_key)) - len(VECTOR["readers"]) * WRAP_BYTES
    envelope = bytes.fromhex(VECTOR["envelope"])
    wrap, commitment = envelope[offset + index * WRAP_BYTES :][:WRAP_BYTES], envelope[:offset][-32:]
    private_key = X25519PrivateKey.from_private_bytes(bytes.fromhex(reader["private_key"]))
    suite = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
    assert suite.decrypt(wrap, private_key, info=commitment) == session_key
