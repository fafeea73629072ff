"""Runs the `rivenhall` command line in a generated directory, and owns its processes."""

import json
import random
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO, Any

# Reached only by a process that hangs, even on a busy machine.
HANG_TIMEOUT_S = 120
BARRIER_SUBJECT = "barrier"

Stream = int | IO[bytes]


class Commands:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary.resolve(), directory.resolve()
        self.processes: list[subprocess.Popen[bytes]] = []
        self.spawn_lock = threading.Lock()
        self.closed = threading.Event()

    def spawn_process(
        self, arguments: list[str], stdout: Stream, stderr: Stream, is_liar: bool = False
    ) -> subprocess.Popen[bytes]:
        with self.spawn_lock:
            if self.closed.is_set():
                raise RuntimeError(f"cannot run {arguments}: the run has ended")
            binary = self.binary.with_name("rivenhall-testbed") if is_liar else self.binary
            command = [str(binary), *arguments]
            process = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr
            )
            self.processes = [row for row in self.processes if row.returncode is None] + [process]
            return process

    def run_command(
        self, *arguments: str, stdin: bytes = b""
    ) -> subprocess.CompletedProcess[bytes]:
        process = self.spawn_process(list(arguments), subprocess.PIPE, subprocess.PIPE)
        stdout, stderr = process.communicate(stdin, HANG_TIMEOUT_S)
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def get_status(self, node: int) -> dict[str, Any]:
        """Returns no fields if `node` is unreachable."""
        response = self.run_command("status", "--json", f"--profile=node-{node}/client.toml")
        return dict(json.loads(response.stdout or "{}"))

    def publish_barrier(self, node: int, producer: str, requires: list[str]) -> None:
        """Returns once `node` has certified `producer`'s only message, and so has `requires`."""
        arguments = ["publish", f"--profile=node-{node}/client.toml", f"--producer={producer}"]
        arguments += [f"--subject={BARRIER_SUBJECT}", "--timeout=5s"]
        arguments += [f"--requires={requirement}" for requirement in requires]
        while (response := self.run_command(*arguments, stdin=b"barrier")).returncode:
            if b"TOO_OLD_TO_COMPARE" in response.stderr:
                return
            self.closed.wait(0.2)

    def close(self) -> None:
        with self.spawn_lock:
            self.closed.set()
        for process in self.processes:
            process.kill()
            process.wait()


def find_base_port(port_count: int) -> int:
    """Stays below the ephemeral range, so no outgoing connection takes a killed node's port."""
    candidates = range(2000, 7000, port_count)
    for base_port in random.sample(candidates, len(candidates)):
        with suppress(OSError), ExitStack() as listeners:
            for port in range(base_port, base_port + port_count):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"no {port_count} consecutive free ports in {candidates}")


def handle_termination(*_: object) -> None:
    # `timeout` sends the signal twice, and a second exception would skip the cleanup.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    raise KeyboardInterrupt
