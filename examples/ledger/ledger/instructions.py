"""The three instructions and their encoding.

Decoding depends on the message alone, so every firm rejects the same messages. It raises nothing
but `InvalidInstruction`: a message that crashed the consumer would stop every firm's ledger.
"""

import re
from dataclasses import dataclass

from rivenhall import Message

SUBJECT_PATTERN = "ledger.>"
LIMIT_SUBJECT, ORDER_SUBJECT, CANCEL_SUBJECT = "ledger.limit", "ledger.order", "ledger.cancel"

# A payload is words of ASCII. JSON parsers differ on duplicate keys, large numbers and nesting,
# which a lying firm could use to make ledgers diverge.
_NAME, _AMOUNT = rb"([!-~]{1,255})", rb"([0-9]{1,18})"
_PAYLOAD_FORMATS = {
    LIMIT_SUBJECT: ("ACCOUNT MAX_AMOUNT", re.compile(b" ".join([_NAME, _AMOUNT]))),
    ORDER_SUBJECT: ("ACCOUNT PAYEE AMOUNT", re.compile(b" ".join([_NAME, _NAME, _AMOUNT]))),
    CANCEL_SUBJECT: ("", re.compile(b"")),
}


class InvalidInstruction(ValueError):
    """The message is recorded with this reason, and has no effect."""


@dataclass(frozen=True)
class LimitChange:
    """The largest order of one of the sender's accounts."""

    account: str
    max_amount: int


@dataclass(frozen=True)
class Order:
    """A payment from the sender to the firm `payee`, under the limit change `limit_key`."""

    account: str
    payee: str
    amount: int
    limit_key: str


@dataclass(frozen=True)
class Cancellation:
    order_key: str


def encode_payload(subject: str, *fields: str | int) -> bytes:
    payload = " ".join(map(str, fields)).encode()
    _split_payload(subject, payload)
    return payload


def decode_instruction(message: Message) -> LimitChange | Order | Cancellation:
    if message.readers is not None:
        raise InvalidInstruction("expected a public message, which every firm can read")
    if message.producer.startswith("~"):
        raise InvalidInstruction("expected a named producer")
    fields = _split_payload(message.subject, message.payload)
    if message.subject == LIMIT_SUBJECT:
        account, max_amount = fields
        return LimitChange(account, int(max_amount))
    if message.subject == ORDER_SUBJECT:
        account, payee, amount = fields
        return Order(account, payee, int(amount), limit_key=_get_required_key(message))
    return Cancellation(order_key=_get_required_key(message))


def _split_payload(subject: str, payload: bytes) -> list[str]:
    if subject not in _PAYLOAD_FORMATS:
        raise InvalidInstruction(f"expected one of the subjects {', '.join(_PAYLOAD_FORMATS)}")
    usage, pattern = _PAYLOAD_FORMATS[subject]
    if not (match := pattern.fullmatch(payload)):
        raise InvalidInstruction(
            f"payload {payload[:80]!r} is not {usage!r}; a name has 1 to 255 ASCII characters "
            "without spaces, and an amount has 1 to 18 digits"
        )
    return [field.decode() for field in match.groups()]


def _get_required_key(message: Message) -> str:
    """A reference is an entry of `requires`, which every node delivers before `message`."""
    if [requirement.firm for requirement in message.requires] != [message.firm]:
        raise InvalidInstruction(f"expected one entry in requires, of the firm {message.firm}")
    return str(message.requires[0])
