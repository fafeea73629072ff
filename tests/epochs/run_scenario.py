"""Runs a testbed scenario while the firms keep changing the committee's limits.

    python3 tests/epochs/run_scenario.py target/release scenarios/producer-failover.toml

The testbed checks the promises. Every limit stays large enough for a payload of 1 MiB. Some rounds
split the firms' approvals between two proposals, and then start the next attempt.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

COMMAND_TIMEOUT_S = 60
MEAN_INTERVAL_S = 1.0
SPLIT_PROBABILITY = 0.2
MIN_EPOCH_COUNT = 2


def draw_limits(rng: random.Random) -> str:
    limits = {
        "max_payload_bytes": (1 << 20) + rng.randrange(4096),
        "max_batch_messages": rng.choice([64, 512, 2048]),
        "window_batches": rng.choice([16, 64, 256]),
        "window_bytes": rng.choice([2, 8, 32]) << 20,
        "range_bytes": rng.choice([256, 1024, 2048]) << 10,
    }
    return "[limits]\n" + "".join(f"{key} = {value}\n" for key, value in limits.items())


class Governance:
    """The operators of all firms. A command may fail, because its node may be down."""

    def __init__(self, binary: Path, directory: Path, rng: random.Random) -> None:
        self.binary, self.directory, self.rng = binary, directory, rng
        self.firms = sorted(directory.glob("firm-*"))
        self.epoch = self.proposal_count = 0

    def run_command(self, *arguments: str | Path) -> bytes | None:
        command = [self.binary, "committee", *arguments]
        result = subprocess.run(
            command, check=False, capture_output=True, timeout=COMMAND_TIMEOUT_S
        )
        if result.returncode not in (0, 1):
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr!r}")
        return result.stdout if result.returncode == 0 else None

    def run_online_command(self, *arguments: str | Path) -> bytes | None:
        profile = self.rng.choice(self.firms) / "client.toml"
        return self.run_command(*arguments, "--profile", profile)

    def submit_proposal(self, firms: list[Path], *arguments: str | Path) -> bool:
        """Write a proposal with `arguments`. Return whether all `firms` have submitted approvals."""
        self.proposal_count += 1
        proposal = self.directory / f"proposal-{self.proposal_count}.toml"
        if self.run_online_command(*arguments, "--output", proposal) is None:
            return False
        approvals = [
            approval
            for firm in firms
            if (approval := firm / proposal.name)
            and self.run_command("approve", "--dir", firm, "--output", approval, proposal)
        ]
        output = approvals and self.run_online_command("submit", "--partial", *approvals)
        return bool(output) and len(approvals) == len(firms)

    def submit_limits(self, firms: list[Path]) -> bool:
        path = self.directory / "limits.toml"
        path.write_text(draw_limits(self.rng))
        return self.submit_proposal(firms, "propose", "--limits", path)

    def change_limits(self) -> None:
        firms = self.rng.sample(self.firms, len(self.firms))
        if self.rng.random() < SPLIT_PROBABILITY:
            self.submit_limits(firms[::2])
            self.submit_limits(firms[1::2])
            self.submit_proposal(firms, "retry")
        # An attempt must repeat a change that an earlier one may have decided (M4).
        elif not (self.submit_limits(firms) or self.submit_proposal(firms, "propose")):
            self.submit_proposal(firms, "retry")
        if status := self.run_online_command("status", "--json"):
            self.epoch = max(self.epoch, json.loads(status)["epoch"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="chooses the limits and the splits")
    parser.add_argument("--work-directory", type=Path, help="keep the nodes' files there")
    arguments = parser.parse_args()
    rng = random.Random(arguments.seed)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.work_directory or Path(temporary_directory)
        command = [arguments.binary_directory / "rivenhall-testbed", "run", arguments.scenario]
        with subprocess.Popen([*command, "--work-directory", directory]) as testbed:
            # The testbed writes every firm's files before it starts a node.
            while testbed.poll() is None and not any(directory.glob("node-*/node.log")):
                time.sleep(0.1)
            governance = Governance(arguments.binary_directory / "rivenhall", directory, rng)
            while testbed.poll() is None:
                governance.change_limits()
                time.sleep(rng.expovariate(1 / MEAN_INTERVAL_S))
    print(f"epochs: {governance.epoch}; expected at least {MIN_EPOCH_COUNT}")
    return testbed.returncode or int(governance.epoch < MIN_EPOCH_COUNT)


if __name__ == "__main__":
    sys.exit(main())
