"""Publishers and subscribers that drive the command line and fill the record."""

import hashlib
import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from tempfile import TemporaryFile
from typing import NamedTuple

from cluster import CONSUMER, HANG_TIMEOUT_S, NODE_COUNT, NODES_PER_FIRM, Cluster
from record import (
    CERTIFIED,
    Attempt,
    CertificateResult,
    Delivery,
    History,
    Message,
    MessageId,
    Receipt,
    Record,
)

MARKER_SUBJECT = "order.marker"
# The mean is about 12 KB, so that a minute of load is about 128 MiB.
PAYLOAD_BYTES, PAYLOAD_WEIGHTS = (32, 2048, 65536, 1048576), (300, 620, 75, 5)


class Cause(NamedTuple):
    """A message that was just certified, so that other nodes may not have delivered it yet."""

    message: Message
    id: MessageId


def generate_payload(seed: int) -> bytes:
    rng = Random(seed)
    return rng.randbytes(rng.choices(PAYLOAD_BYTES, PAYLOAD_WEIGHTS)[0] // 2).hex().encode()


def list_profiles(firm: str) -> list[str]:
    return [firm] + [f"node-{node}" for node in range(NODE_COUNT) if get_firm(node) == firm]


def get_firm(node: int) -> str:
    return f"firm-{node // NODES_PER_FIRM}"


class Recorder:
    def __init__(self, cluster: Cluster, disk_budget_bytes: int) -> None:
        self.cluster = cluster
        self.record = Record(disk_budget_bytes)
        self.load_ended = threading.Event()
        self.payload_seeds: dict[Message, int] = {}
        self.latest_cause: Cause | None = None

    def create_messages(self, rng: Random, first: Message, count: int) -> list[Message]:
        """Returns `count` consecutive messages like `first`, each with a unique payload."""
        messages = []
        for number in range(first.number, first.number + count):
            seed = rng.getrandbits(64)
            digest = hashlib.sha256(generate_payload(seed)).hexdigest()
            messages.append(first._replace(number=number, payload_digest=digest))
            self.payload_seeds[messages[-1]] = seed
        return messages

    def publish_messages(
        self,
        profile: str,
        messages: list[Message],
        after: MessageId | None,
        timeout_ms: int,
        kill_index: int | None = None,
    ) -> Attempt:
        """Runs one `publish`, and kills it after writing the message at `kill_index`."""
        first = messages[0]
        arguments = ["publish", f"--profile={profile}/client.toml", f"--subject={first.subject}"]
        arguments += ["--lines", f"--timeout={timeout_ms}ms"]
        arguments += [f"--requires={requirement}" for requirement in first.requires]
        if first.producer:
            arguments += [f"--producer={first.producer}", f"--first-sequence={first.number}"]
        if after:
            arguments.append(f"--after={after}")
        started_s = time.monotonic()
        with TemporaryFile() as stdout, TemporaryFile() as stderr:
            process = self.cluster.spawn_process(arguments, stdout, stderr)
            assert process.stdin
            with suppress(BrokenPipeError), process.stdin as stdin:
                for index, message in enumerate(messages):
                    stdin.write(generate_payload(self.payload_seeds[message]) + b"\n")
                    stdin.flush()
                    time.sleep(0.002)
                    if index == kill_index:
                        process.kill()
            status = process.wait(HANG_TIMEOUT_S)
            stdout.seek(0)
            stderr.seek(0)
            receipts = []
            for row in (json.loads(line) for line in stdout if line.endswith(b"\n")):
                fields = row["fingerprint"], row["producer_sequence"], row["duplicate"]
                receipts.append(Receipt(MessageId(row["sender"], row["sequence"]), *fields))
            attempt = Attempt(messages, after, started_s, receipts, status, stderr.read().decode())
        self.record.attempts.append(attempt)
        if receipts and first.producer:
            self.latest_cause = Cause(messages[len(receipts) - 1], receipts[-1].id)
        return attempt

    def run_producer(self, rng: Random, firm: str, name: str, max_count: int) -> None:
        """Repeats each command, often through two nodes at once, until all of it is certified."""
        number = 1
        while not self.load_ended.wait(rng.uniform(0, 0.2)):
            first, after = Message(firm, name, number, "order.new"), None
            if (cause := self.latest_cause) and rng.random() < 0.6:
                if rng.random() < 0.5:
                    after = cause.id
                else:
                    requires = (cause.message.format_requirement(),)
                    first = first._replace(subject="cancellation", requires=requires)
            messages = self.create_messages(rng, first, rng.randint(1, max_count))
            number += len(messages)
            while messages:
                with ThreadPoolExecutor() as pool:
                    futures = []
                    for profile in rng.sample(list_profiles(firm), rng.randint(1, 2)):
                        kill_index = rng.randrange(len(messages)) if rng.random() < 0.25 else None
                        arguments = profile, messages, after, rng.choice([1000, 5000]), kill_index
                        futures.append(pool.submit(self.publish_messages, *arguments))
                receipt_count = max(len(future.result().receipts) for future in futures)
                # Either continue after the last receipt, or repeat the whole command.
                if receipt_count == len(messages) or rng.random() < 0.5:
                    messages = messages[receipt_count:]
                for future in futures:
                    messages = self.skip_deleted_retries(messages, future.result().error)

    def skip_deleted_retries(self, messages: list[Message], error: str) -> list[Message]:
        match = re.search(r"TOO_OLD_TO_COMPARE.*next free number is (\d+)", error, re.DOTALL)
        next_number = int(match[1]) if match else 0
        self.record.deleted_retries += [row for row in messages if row.number < next_number]
        return [row for row in messages if row.number >= next_number]

    def sample_store_sizes(self) -> None:
        while not self.load_ended.wait(0.1):
            sizes = map(self.cluster.measure_store_bytes, range(NODE_COUNT))
            self.record.max_store_bytes = max(self.record.max_store_bytes, *sizes)

    def provoke_refusals(self, rng: Random) -> None:
        """Publishes content only once and with a short timeout, so that a refusal is final."""
        while not self.load_ended.wait(rng.uniform(0, 0.3)):
            first, after = Message(get_firm(rng.randrange(NODE_COUNT)), "", 1, "order.once"), None
            if (cause := self.latest_cause) and rng.random() < 0.6:
                if rng.random() < 0.3:
                    # Other content under a number that the node has delivered.
                    first, after = cause.message, cause.id
                else:
                    # A requirement that is satisfied shortly before or after the timeout.
                    later = cause.message._replace(number=cause.message.number + rng.randint(1, 99))
                    first = first._replace(requires=(later.format_requirement(),))
            messages = self.create_messages(rng, first, 1 if first.producer else rng.randint(1, 9))
            profile = rng.choice(list_profiles(first.firm))
            self.publish_messages(profile, messages, after, rng.choice([100, 500, 1500]))

    def retry_first_message(self, node: int) -> None:
        """Repeats the firm's oldest instruction, which `node` may have deleted or skipped."""
        certified = (message for message, _ in self.record.list_certified())
        message = next(row for row in certified if row.producer and row.firm == get_firm(node))
        attempt = self.publish_messages(f"node-{node}", [message], None, HANG_TIMEOUT_S * 500)
        if not attempt.receipts and self.skip_deleted_retries([message], attempt.error):
            raise RuntimeError(f"node {node} does not recognize a retry: {attempt.error}")

    def publish_marker(self, rng: Random, node: int) -> None:
        first = Message(get_firm(node), f"marker-{node}", 1, MARKER_SUBJECT)
        messages = self.create_messages(rng, first, 1)
        attempt = self.publish_messages(f"node-{node}", messages, None, HANG_TIMEOUT_S * 500)
        if attempt.exit_status != CERTIFIED:
            raise RuntimeError(f"node {node} certifies nothing after the faults: {attempt.error}")
        self.record.marker_sequences[node] = attempt.receipts[0].id.sequence

    def run_subscriber(self, rng: Random, history: History, fixed_node: int | None = None) -> None:
        """Reads until every marker. Without `fixed_node`, it keeps resuming on other nodes."""
        self.record.histories.append(history)
        cursor_arguments: list[str] = []
        pending_markers = set(range(NODE_COUNT))
        while pending_markers:
            node = rng.randrange(NODE_COUNT) if fixed_node is None else fixed_node
            has_failover = fixed_node is None and rng.random() < 0.3
            profile = get_firm(node) if has_failover else f"node-{node}"
            arguments = ["subscribe", f"--profile={profile}/client.toml", *cursor_arguments]
            if fixed_node is None:
                arguments += [f"--count={rng.randint(1, 600)}", "--idle-timeout=2s"]
            if history.is_named_consumer:
                arguments.append(f"--consumer={CONSUMER}")
            if history.subject_prefix:
                arguments.append(f"--subject={history.subject_prefix}>")
            with self.cluster.spawn_process(arguments, subprocess.PIPE, subprocess.PIPE) as process:
                assert process.stdout and process.stderr
                while pending_markers and (line := process.stdout.readline()):
                    row = json.loads(line)
                    producer = "" if row["producer"].startswith("~") else row["producer"]
                    message = Message(
                        *(row["firm"], producer, row["producer_sequence"], row["subject"]),
                        requires=tuple(row["requires"]),
                        payload_digest=hashlib.sha256(row["payload"].encode()).hexdigest(),
                    )
                    identity = MessageId(row["sender"], row["sequence"]), row["fingerprint"]
                    source = None if has_failover else node, time.monotonic()
                    history.deliveries.append(Delivery(message, *identity, *source))
                    cursor_arguments = [f"--cursor={row['cursor']}"]
                    if message.subject == MARKER_SUBJECT:
                        pending_markers.discard(row["sender"])
                if not pending_markers:
                    process.kill()
                    return
                error, status = process.stderr.read().decode(), process.wait()
            if status == 1 and "--from earliest" in error:
                history.deletion_error = error
                return
            can_resume = fixed_node is None or history.is_named_consumer
            is_unreachable = status == 1 and "no node is reachable" in error
            if not can_resume or (status and not is_unreachable):
                raise RuntimeError(f"{arguments}: exit status {status}: {error}")

    def verify_certificate(self, node: int, message: Message, receipt: Receipt) -> None:
        directory, run_command = self.cluster.directory, self.cluster.run_command
        profile = f"--profile={directory}/node-{node}/client.toml"
        response = run_command("certificate", "get", profile, str(receipt.id))
        if response.returncode:
            raise RuntimeError(f"no certificate for {receipt.id}: {response.stderr.decode()}")
        (directory / "certificate").write_bytes(response.stdout)
        arguments = ["certificate", "verify", f"--committee={directory}/committee.toml"]
        arguments += [f"--payload={directory}/payload", f"{directory}/certificate"]
        is_valid = []
        for suffix in (b"", b"\n"):
            payload = generate_payload(self.payload_seeds[message]) + suffix
            (directory / "payload").write_bytes(payload)
            is_valid.append(run_command(*arguments).returncode == 0)
        fingerprint = json.loads(response.stdout)["fingerprint"]
        self.record.certificates.append(CertificateResult(receipt, fingerprint, *is_valid))
