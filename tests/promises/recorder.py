"""Publishers and subscribers that drive the command line and fill the record."""

import hashlib
import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from tempfile import NamedTemporaryFile, TemporaryDirectory, TemporaryFile
from typing import NamedTuple

from commands import HANG_TIMEOUT_S, Commands
from plan import CONSUMER, Clock, Plan
from record import (
    CERTIFIED,
    MARKER_SUBJECT,
    Accusation,
    Attempt,
    CertificateResult,
    Delivery,
    History,
    IdleExit,
    Message,
    MessageId,
    Receipt,
    Record,
)

# The mean is about 12 KB, so that a minute of load is about 128 MiB.
PAYLOAD_BYTES, PAYLOAD_WEIGHTS = (32, 2048, 65536, 1048576), (300, 620, 75, 5)
# `subscribe` exits with status 1 once no node has been reachable for this long.
UNREACHABLE_TIMEOUT_S = 30
# With `--idle-timeout`, it does so if no node becomes current within this time.
CATCH_UP_TIMEOUT_S = 8
CONNECTION_ERROR = re.compile(r"connect|did not respond within|transport error|h2 protocol")
FRESHNESS_ERROR = re.compile(r"no node is reachable and current|messages behind a current node")

Identity = tuple[Message, MessageId, str]


class Cause(NamedTuple):
    """A message that was just certified, so that other nodes may not have delivered it yet."""

    message: Message
    receipt: Receipt


def generate_payload(seed: int) -> bytes:
    rng = Random(seed)
    return rng.randbytes(rng.choices(PAYLOAD_BYTES, PAYLOAD_WEIGHTS)[0] // 2).hex().encode()


def is_outage_error(error: str, duration_s: float, silence_s: float) -> bool:
    """Whether the manual lets `subscribe` fail with `error`, `silence_s` after its last message."""
    if FRESHNESS_ERROR.search(error) and duration_s >= CATCH_UP_TIMEOUT_S:
        return True
    has_timed_out = silence_s >= UNREACHABLE_TIMEOUT_S or "no node is reachable" in error
    return has_timed_out and bool(CONNECTION_ERROR.search(error))


class Recorder:
    def __init__(self, plan: Plan, index: int, commands: Commands, clock: Clock) -> None:
        self.plan, self.index, self.commands, self.clock = plan, index, commands, clock
        self.record = Record(plan)
        self.load_ended = threading.Event()
        self.payload_seeds: dict[Message, int] = {}
        self.latest_cause: Cause | None = None
        # All histories share one object per message, in memory and in the record's file.
        self.identities: dict[Identity, Identity] = {}

    def log_progress(self, text: str) -> None:
        print(f"{self.clock.get_elapsed_s():.0f} s: {text}", flush=True)

    def record_error(self, error: str) -> None:
        self.log_progress(error)
        self.record.errors.append(f"at {self.clock.get_elapsed_s():.0f} s: {error}")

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
        started_s = self.clock.get_elapsed_s()
        with TemporaryFile() as stdout, TemporaryFile() as stderr:
            process = self.commands.spawn_process(arguments, stdout, stderr)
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
            error = stderr.read().decode()
        attempt = Attempt(messages, after, self.index, started_s, receipts, status, error)
        self.record.attempts.append(attempt)
        if receipts and first.producer:
            self.latest_cause = Cause(messages[len(receipts) - 1], receipts[-1])
        return attempt

    def run_producer(self, rng: Random, firm: str, name: str, max_count: int) -> None:
        """Repeats each command, often through two nodes at once, until all of it is certified."""
        number = 1
        while not self.load_ended.wait(rng.uniform(0, 0.2)):
            first, after = Message(firm, name, number, "order.new"), None
            if (cause := self.latest_cause) and rng.random() < 0.6:
                if rng.random() < 0.5:
                    after = cause.receipt.id
                else:
                    requires = (cause.message.format_requirement(),)
                    first = first._replace(subject="cancellation", requires=requires)
            messages = self.create_messages(rng, first, rng.randint(1, max_count))
            number += len(messages)
            while messages:
                with ThreadPoolExecutor() as pool:
                    futures = []
                    for profile in rng.sample(self.plan.list_profiles(firm), rng.randint(1, 2)):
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

    def publish_through_liars(self, rng: Random) -> None:
        """Gives the liars batches to lie about. Their responses promise nothing."""
        while not self.load_ended.wait(rng.uniform(0, 1)):
            self.commands.run_command(
                *("publish", f"--profile=node-{rng.choice(self.plan.liars)}/client.toml"),
                *("--subject=order.liar", f"--producer=p{rng.getrandbits(64)}"),
                *("--lines", "--timeout=2s"),
                stdin=b"pay 100\npay 200\npay 300\n",
            )

    def provoke_refusals(self, rng: Random) -> None:
        """Publishes content only once and with a short timeout, so that a refusal is final."""
        while not self.load_ended.wait(rng.uniform(0, 0.3)):
            firm = self.plan.get_firm(rng.choice(self.plan.honest_nodes))
            first, after = Message(firm, "", 1, "order.once"), None
            if (cause := self.latest_cause) and rng.random() < 0.6:
                if rng.random() < 0.3:
                    # Other content under a number with a receipt, which the node may not know yet.
                    first, after = cause.message, rng.choice([cause.receipt.id, None, None])
                else:
                    # A requirement that is satisfied shortly before or after the timeout.
                    later = cause.message._replace(number=cause.message.number + rng.randint(1, 99))
                    first = first._replace(requires=(later.format_requirement(),))
            messages = self.create_messages(rng, first, 1 if first.producer else rng.randint(1, 9))
            profile = rng.choice(self.plan.list_profiles(first.firm))
            self.publish_messages(profile, messages, after, rng.choice([100, 500, 1500]))

    def publish_final_messages(self, rng: Random, node: int) -> None:
        """After the faults, `node` must recognize a retry and accept both kinds of producer."""
        firm, timeout_ms = self.plan.get_firm(node), HANG_TIMEOUT_S * 500
        # The firm's oldest instruction, which `node` may have deleted or skipped.
        certified = (message for message, _ in self.record.list_certified())
        named = (row for row in certified if row.producer and row.subject != MARKER_SUBJECT)
        if oldest := [row for row in named if row.firm == firm][:1]:
            attempt = self.publish_messages(f"node-{node}", oldest, None, timeout_ms)
            if not attempt.receipts and self.skip_deleted_retries(oldest, attempt.error):
                self.record_error(f"node {node} does not recognize a retry: {attempt.error}")
        marker = Message(firm, f"marker-{self.index}-{node}", 1, MARKER_SUBJECT)
        for first in Message(firm, "", 1, "order.final"), marker:
            messages = self.create_messages(rng, first, 1)
            attempt = self.publish_messages(f"node-{node}", messages, None, timeout_ms)
            if attempt.exit_status != CERTIFIED:
                self.record_error(f"node {node} does not certify {first.subject}: {attempt.error}")

    def run_subscriber(self, rng: Random, history: History, fixed_node: int | None = None) -> None:
        """Reads until every marker. Without `fixed_node`, it keeps resuming on other nodes."""
        self.record.histories.append(history)
        cursor_arguments: list[str] = []
        nodes, recorders = self.plan.honest_nodes, range(self.plan.recorder_count)
        pending_markers = {f"marker-{index}-{node}" for index in recorders for node in nodes}
        # The nodes that have not reported the next message as deleted.
        sources = nodes if fixed_node is None else [fixed_node]
        candidates = sources
        while pending_markers:
            node = rng.choice(candidates)
            has_failover = fixed_node is None and rng.random() < 0.3
            profile = self.plan.get_firm(node) if has_failover else f"node-{node}"
            arguments = ["subscribe", f"--profile={profile}/client.toml", *cursor_arguments]
            count = rng.randint(1, int(600 * self.plan.time_scale))
            if fixed_node is None:
                arguments += [f"--count={count}", f"--idle-timeout={rng.choice([1, 2000])}ms"]
            if history.is_named_consumer:
                arguments.append(f"--consumer={CONSUMER}")
            if history.subject_prefix:
                arguments.append(f"--subject={history.subject_prefix}>")
            started_s = active_s = self.clock.get_elapsed_s()
            end_count = len(history.deliveries) + count
            with self.commands.spawn_process(
                arguments, subprocess.PIPE, subprocess.PIPE
            ) as process:
                assert process.stdout and process.stderr
                while pending_markers and (line := process.stdout.readline()):
                    row = json.loads(line)
                    producer = "" if row["producer"].startswith("~") else row["producer"]
                    message = Message(
                        *(row["firm"], producer, row["producer_sequence"], row["subject"]),
                        requires=tuple(row["requires"]),
                        payload_digest=hashlib.sha256(row["payload"].encode()).hexdigest(),
                    )
                    identity = (
                        message,
                        MessageId(row["sender"], row["sequence"]),
                        row["fingerprint"],
                    )
                    identity = self.identities.setdefault(identity, identity)
                    active_s = self.clock.get_elapsed_s()
                    source = None if has_failover else node, active_s
                    history.deliveries.append(Delivery(*identity, *source))
                    cursor_arguments, candidates = [f"--cursor={row['cursor']}"], sources
                    pending_markers.discard(producer)
                if not pending_markers:
                    process.kill()
                    return
                error, status = process.stderr.read().decode(), process.wait()
            if not status and len(history.deliveries) < end_count:
                history.idle_exits.append(IdleExit(started_s, len(history.deliveries)))
            if status == 1 and "--from earliest" in error:
                history.deletion_count += 1
                if candidates := [other for other in candidates if other != node]:
                    continue
                history.deletion_error = error
                return
            can_resume = fixed_node is None or history.is_named_consumer
            times_s = [self.clock.get_elapsed_s() - time_s for time_s in (started_s, active_s)]
            is_unreachable = status == 1 and is_outage_error(error, *times_s)
            is_expected = can_resume and (not status or is_unreachable)
            if not is_expected and not self.commands.closed.wait(1):
                self.record_error(f"{arguments}: exit status {status}: {error}")

    def sample_certificates(self, rng: Random) -> None:
        """During the faults a node may fail to respond, but must return no wrong certificate."""
        while not self.load_ended.wait(1):
            if cause := self.latest_cause:
                self.verify_certificate(rng.choice(self.plan.honest_nodes), *cause)

    def sample_digests(self, rng: Random) -> None:
        nodes, since = self.plan.honest_nodes, list[str]()
        while not self.load_ended.wait(self.plan.time_scale):
            if cursor := self.commands.get_status(rng.choice(nodes)).get("cursor"):
                arguments = ["digest", f"--at={cursor}", *since, "--timeout=2s"]
                responses = [
                    self.commands.run_command(*arguments, f"--profile=node-{node}/client.toml")
                    for node in rng.sample(nodes, 3)
                ]
                self.record.digests.append([row.stdout for row in responses if not row.returncode])
                since = [f"--since={cursor}"]

    def verify_certificate(self, node: int, message: Message, receipt: Receipt) -> str:
        """Records the result, or returns the error if `node` provides no certificate."""
        run_command, profile = self.commands.run_command, f"--profile=node-{node}/client.toml"
        response = run_command("certificate", "get", profile, str(receipt.id))
        if response.returncode:
            return f"exit status {response.returncode}: {response.stderr.decode()}"
        is_valid = []
        with TemporaryDirectory() as directory:
            Path(directory, "certificate").write_bytes(response.stdout)
            arguments = ["certificate", "verify", "--committee=committee.toml"]
            arguments += [f"--payload={directory}/payload", f"{directory}/certificate"]
            for suffix in (b"", b"\n"):
                payload = generate_payload(self.payload_seeds[message]) + suffix
                Path(directory, "payload").write_bytes(payload)
                is_valid.append(run_command(*arguments).returncode == 0)
        fingerprint = json.loads(response.stdout)["fingerprint"]
        self.record.certificates.append(CertificateResult(receipt, fingerprint, *is_valid))
        return ""

    def record_accusations(self, node: int) -> None:
        for accused, member in enumerate(self.commands.get_status(node)["members"]):
            if member["equivocating"] or member["conflict_count"]:
                is_unproven = member["equivocating"] and not self.verify_evidence(node, accused)
                self.record.accusations.append(Accusation(node, accused, is_unproven))

    def verify_evidence(self, node: int, accused: int) -> bool:
        run_command, profile = self.commands.run_command, f"--profile=node-{node}/client.toml"
        with NamedTemporaryFile(buffering=0) as file:
            file.write(run_command("evidence", "export", profile, str(accused)).stdout)
            response = run_command("evidence", "verify", "--committee=committee.toml", file.name)
        return response.returncode == 0
