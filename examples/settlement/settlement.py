"""Settles or cancels each trade alike at every firm. README.md explains why that needs a depository."""

import argparse
import sys
import time
from collections import defaultdict
from typing import NamedTuple, NoReturn

from rivenhall import Client, Cursor, Message, PublishError, UnavailableError

BUY, SELL, CANCEL = "trade.buy", "trade.sell", "trade.cancel"
SETTLED, CANCELLED = "trade.settled", "trade.cancelled"
# The instructions that each decision must require. A trade that has all gets the first decision.
REQUIRED_SUBJECTS = {CANCELLED: {CANCEL}, SETTLED: {BUY, SELL}}
DECISION_PRODUCER = "decisions"
RETRY_DELAY_S = 0.2


class Decision(NamedTuple):
    subject: str
    requires: list[str]


class Book:
    """`outcomes` depends on the set of applied messages, and not on their order."""

    def __init__(self, depository: str) -> None:
        self.depository = depository
        self.outcomes: dict[bytes, str] = {}
        self.instructions: dict[bytes, dict[str, str]] = defaultdict(dict)
        """For each open trade, its instructions' subjects by `FIRM/PRODUCER/NUMBER`."""
        self.last_decision_number = 0

    def apply_message(self, message: Message) -> None:
        """Any firm can send any bytes, so an invalid message has no effect."""
        trade = message.payload
        is_decision = (message.firm, message.producer) == (self.depository, DECISION_PRODUCER)
        if is_decision:
            self.last_decision_number = message.producer_sequence
        # Only some firms can read a private message, so it would make their books differ.
        if trade in self.outcomes or message.readers is not None:
            return
        if is_decision:
            # Only what a decision requires is certain to precede it at every firm.
            instructions = self.instructions.get(trade, {})
            subjects = {instructions.get(str(key)) for key in message.requires}
            required_subjects = REQUIRED_SUBJECTS.get(message.subject)
            if required_subjects is not None and required_subjects <= subjects:
                self.outcomes[trade] = message.subject
                del self.instructions[trade]
        elif is_valid_instruction(message):
            key = f"{message.firm}/{message.producer}/{message.producer_sequence}"
            self.instructions[trade][key] = message.subject

    def find_decision(self, trade: bytes) -> Decision | None:
        keys = {subject: key for key, subject in self.instructions.get(trade, {}).items()}
        for subject, required_subjects in REQUIRED_SUBJECTS.items():
            if required_subjects <= keys.keys():
                return Decision(subject, [keys[it] for it in sorted(required_subjects)])
        return None


def is_valid_instruction(message: Message) -> bool:
    """Whether the right party has sent it, with a named producer that a decision can require."""
    parties = message.payload.split(b" ", 2)[:2]
    senders = {BUY: parties[:1], SELL: parties[1:], CANCEL: parties}.get(message.subject, [])
    return message.firm.encode() in senders and not message.producer.startswith("~")


def read_book(client: Client, depository: str, until: Cursor) -> Book:
    book = Book(depository)
    with client.subscribe(until=until, subjects=["trade.>"]) as subscriber:
        for message in subscriber:
            book.apply_message(message)
    return book


def decide_trades(client: Client) -> NoReturn:
    """Raises `PublishError` if another instance, or an earlier run, has used one of its numbers."""
    cursor = client.get_current_cursor()
    book = read_book(client, client.firm, cursor)
    first_sequence = book.last_decision_number + 1
    producer = client.create_producer(DECISION_PRODUCER, first_sequence=first_sequence)
    trades, decided_trades = list(book.instructions), set()
    with client.subscribe(cursor, subjects=["trade.>"]) as subscriber:
        while True:
            for trade in trades:
                if trade not in decided_trades and (decision := book.find_decision(trade)):
                    producer.publish(decision.subject, trade, requires=decision.requires)
                    decided_trades.add(trade)
            producer.flush()
            messages = subscriber.read_batch()
            for message in messages:
                book.apply_message(message)
            trades = [message.payload for message in messages]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True, help="this firm's client.toml")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("decide", help="run as the depository")
    show_parser = commands.add_parser("show", help="print each trade with its outcome")
    show_parser.add_argument("depository", help="the firm whose decisions count")
    arguments = parser.parse_args()
    client = Client.connect(arguments.profile)
    while arguments.command == "decide":
        try:
            decide_trades(client)
        except (PublishError, UnavailableError) as error:
            print(f"reading the decisions again: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_S)
    if arguments.depository not in client.firms:
        parser.error(f"{arguments.depository!r} is not one of the firms {sorted(client.firms)}")
    book = read_book(client, arguments.depository, client.get_current_cursor())
    for trade, outcome in sorted(
        (dict.fromkeys(book.instructions, "open") | book.outcomes).items()
    ):
        print(f"{outcome.removeprefix('trade.'):9} {trade.decode(errors='replace')!r}")


if __name__ == "__main__":
    main()
