"""Black-box harness for the `rivenhall` command line.

Scripts run in the project checkout, after `cargo build --release --workspace`. Optional environment variables:

RIVENHALL_BINARY_DIRECTORY  The directory with the binaries. Default: target/release.
RIVENHALL_PORT_RANGE        FIRST-LAST, inclusive, for the harness's own clusters. Default: 10000-27999.
"""

import json
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BINARY_DIRECTORY = Path(os.environ.get("RIVENHALL_BINARY_DIRECTORY", "target/release")).resolve()
PORT_RANGE = os.environ.get("RIVENHALL_PORT_RANGE", "10000-27999")
PORTS_PER_NODE = 3
EXIT_STATUS_REFUSED = 3
# The connection preface and an empty SETTINGS frame.
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
Record = dict[str, Any]
Result = subprocess.CompletedProcess[bytes]


def require(condition: object, message: str) -> None:
    if not condition:
        print(message)
        sys.exit(1)


def build_command(*args: object, binary: str = "rivenhall") -> list[str]:
    require((BINARY_DIRECTORY / binary).exists(), f"{binary} is not built")
    return [str(BINARY_DIRECTORY / binary), *map(str, args)]


def run_command(
    *args: object,
    binary: str = "rivenhall",
    stdin: bytes = b"",
    check: bool = True,
    timeout_s: float | None = None,
) -> Result:
    """A command that exceeds `timeout_s` is killed, and its exit status is -SIGKILL."""
    command = build_command(*args, binary=binary)
    try:
        result = subprocess.run(
            command, input=stdin, capture_output=True, timeout=timeout_s, check=False
        )
    except subprocess.TimeoutExpired as timeout:
        result = subprocess.CompletedProcess(
            command, -signal.SIGKILL, timeout.stdout or b"", timeout.stderr or b""
        )
    error = " ".join(result.stderr.decode(errors="replace").split())[-150:]
    require(
        not check or result.returncode == 0, f"{args[0]} exited with {result.returncode}: {error}"
    )
    return result


def parse_records(result: Result) -> list[Record]:
    return [json.loads(line) for line in result.stdout.splitlines()]


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 20) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require(time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)


def generate_lines(prefix: str, count: int, size_bytes: int = 64) -> list[str]:
    return [
        f"{prefix}-{index}-{os.urandom(size_bytes // 2).hex()}"[:size_bytes]
        for index in range(count)
    ]


def compile_shim(directory: Path, source: str) -> dict[str, str]:
    """Compile the C `source`, and return an environment that preloads it and has `directory` in SHIM_DIRECTORY."""
    path = directory / "shim.so"
    subprocess.run(
        ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", path, "-x", "c", "-", "-ldl"],
        input=source.encode(),
        check=True,
    )
    return {**os.environ, "LD_PRELOAD": str(path), "SHIM_DIRECTORY": str(directory)}


def run_testbed(scenario_path: Path) -> Record:
    """Return the scenario's report, whether or not the run passed."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "report.json"
        result = run_command(
            "run", scenario_path, "--report", path, binary="rivenhall-testbed", check=False
        )
        require(
            path.exists(),
            f"{scenario_path.name}: no report: {result.stderr.decode(errors='replace')[-300:]}",
        )
        report = json.loads(path.read_text())
    require(
        report["passed"] == (result.returncode == 0),
        f"{scenario_path.name}: passed is {report['passed']}, but the exit status is {result.returncode}",
    )
    return report


def is_port_free(port: int) -> bool:
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            listener.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def choose_base_port(port_count: int) -> int:
    """Return the first of `port_count` consecutive free ports in RIVENHALL_PORT_RANGE."""
    match = re.fullmatch(r"(\d+)-(\d+)", PORT_RANGE)
    require(
        match and int(match[1]) > 0 and int(match[2]) < 2**16,
        f"RIVENHALL_PORT_RANGE is {PORT_RANGE!r}; expected FIRST-LAST, with ports from 1 to 65535",
    )
    candidates = list(range(int(match[1]), int(match[2]) + 2 - port_count, port_count))
    random.shuffle(candidates)
    base_port = next(
        (port for port in candidates if all(map(is_port_free, range(port, port + port_count)))),
        None,
    )
    require(
        base_port, f"RIVENHALL_PORT_RANGE {PORT_RANGE} has no {port_count} consecutive free ports"
    )
    return base_port


class Cluster:
    def __init__(self, directory: Path, node_count: int, nodes_per_firm: int) -> None:
        self.directory = directory
        self.nodes = range(node_count)
        self.base_port = choose_base_port(PORTS_PER_NODE * node_count)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        run_command(
            "dev",
            "--nodes",
            node_count,
            "--dir",
            directory,
            "--base-port",
            self.base_port,
            "--nodes-per-firm",
            nodes_per_firm,
            "--generate-only",
        )

    def get_path(self, node: int, name: str) -> Path:
        return self.directory / f"node-{node}" / name

    def configure_nodes(self, nodes: Iterable[int], **settings: object) -> None:
        """Replace the values of `settings` in the node.toml of `nodes`."""
        for path in (self.get_path(node, "node.toml") for node in nodes):
            for key, value in settings.items():
                text, count = re.subn(
                    rf"(?m)^{key}\s*=.*", f"{key} = {json.dumps(value)}", path.read_text()
                )
                require(count == 1, f"node.toml has {count} lines that set {key}; expected 1")
                path.write_text(text)

    def start_nodes(self, nodes: Iterable[int], wait: bool = True, **popen_options: Any) -> None:
        for node in nodes:
            with self.get_path(node, "output.log").open("ab") as log:
                command = build_command("node", "run", "--config", self.get_path(node, "node.toml"))
                self.processes[node] = subprocess.Popen(
                    command, **{"stdout": log, "stderr": log, **popen_options}
                )
        for node in self.processes if wait else ():
            wait_until(
                lambda: self.fetch_page(node, "/readyz") is not None, f"node {node} is not ready"
            )
            require(
                self.processes[node].poll() is None,
                f"node {node} exited; another process may hold its port",
            )

    def kill_nodes(self, nodes: Iterable[int]) -> None:
        """Kill `nodes`, and check that none had exited by itself."""
        processes = {node: self.processes.pop(node) for node in list(nodes)}
        for process in processes.values():
            process.kill()
        statuses = {node: process.wait() for node, process in processes.items()}
        for node, status in statuses.items():
            log_tail = " ".join(
                self.get_path(node, "output.log").read_text(errors="replace").split()
            )[-200:]
            require(
                status == -signal.SIGKILL,
                f"node {node} exited by itself with status {status}: {log_tail}",
            )

    def signal_nodes(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def fetch_page(self, node: int, path: str) -> str | None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        port = self.base_port + PORTS_PER_NODE * node + 2
        try:
            return opener.open(f"http://127.0.0.1:{port}{path}", timeout=2).read().decode()
        except OSError:
            return None

    def is_ready(self, node: int) -> bool:
        return self.fetch_page(node, "/readyz") is not None

    def run_client(
        self,
        node: int,
        *args: object,
        stdin: bytes = b"",
        check: bool = True,
        timeout_s: float | None = None,
    ) -> Result:
        return run_command(
            *args,
            "--profile",
            self.get_path(node, "client.toml"),
            stdin=stdin,
            check=check,
            timeout_s=timeout_s,
        )

    def publish_filler(self, node: int, message_count: int) -> int:
        """Publish messages of 2,000 bytes until one fails or 60 s pass, and return the receipt count."""
        receipt_count, deadline = 0, time.monotonic() + 60
        while receipt_count < message_count:
            lines = generate_lines("filler", min(10_000, message_count - receipt_count), 2000)
            result = self.run_client(
                node,
                "publish",
                "--subject",
                "filler",
                "--lines",
                "--timeout",
                "10s",
                stdin="\n".join(lines).encode(),
                check=False,
                timeout_s=deadline - time.monotonic(),
            )
            receipt_count += result.stdout.count(b"\n")
            if result.returncode != 0:
                break
        return receipt_count

    def create_tls_context(self, firm: int) -> ssl.SSLContext:
        """Return an HTTP/2 client context with the credentials of `firm`."""
        directory = self.directory / f"firm-{firm}"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(directory / "ca.crt")
        context.load_cert_chain(directory / "client.crt", directory / "client.key")
        context.set_alpn_protocols(["h2"])
        return context

    def publish_lines(self, node: int, lines: list[str], *flags: object) -> list[Record]:
        result = self.run_client(
            node,
            "publish",
            "--subject",
            "settlement.order",
            "--lines",
            *flags,
            stdin="\n".join(lines).encode(),
        )
        receipts = parse_records(result)
        require(len(receipts) == len(lines), f"{len(receipts)} receipts for {len(lines)} messages")
        return receipts

    def read_messages(self, node: int, *flags: object) -> list[Record]:
        return parse_records(self.run_client(node, "subscribe", "--idle-timeout", "2s", *flags))

    def check_delivery(self, expected: list[str], nodes: Iterable[int] | None = None) -> None:
        """Check that each node shows `expected` exactly once, and each producer's messages in order."""
        for node in self.nodes if nodes is None else nodes:
            messages = self.read_messages(node)
            require(
                sorted(message["payload"] for message in messages) == sorted(expected),
                f"node {node} shows {len(messages)} messages that differ from the {len(expected)} expected",
            )
            positions: dict[tuple[str, str], int] = {}
            for message in messages:
                key = message["firm"], message["producer"]
                require(
                    message["producer_sequence"] == positions.get(key, 0) + 1,
                    f"node {node} reordered {key}",
                )
                positions[key] = message["producer_sequence"]

    def read_cpu_seconds(self) -> float:
        stats = [
            Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
            for process in self.processes.values()
        ]
        return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")

    def read_peak_rss_mib(self) -> float:
        return (
            max(
                int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
                for process in self.processes.values()
            )
            / 1024
        )


@contextmanager
def create_cluster(
    node_count: int = 4, nodes_per_firm: int = 1, start: bool = True
) -> Iterator[Cluster]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", node_count, nodes_per_firm)
        try:
            if start:
                cluster.start_nodes(cluster.nodes)
            yield cluster
        finally:
            cluster.kill_nodes(cluster.processes)
