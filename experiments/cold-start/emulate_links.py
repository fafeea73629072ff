"""Runs a testbed scenario with one node per network namespace, over emulated links that carry real packets.

The testbed's own proxies end TCP, so they show no congestion control. Here each namespace has a TUN
device, and a process per namespace delays, drops and limits what it sends. It needs root and iproute2.
"""

import argparse
import fcntl
import json
import multiprocessing
import os
import random
import select
import struct
import subprocess
import tempfile
import time
import tomllib
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path

TUNSETIFF, IFF_TUN_WITHOUT_INFO = 0x400454CA, 0x1001
SUBNET = "198.18.77"
LAST_ADDRESS_BYTE = 19


def run_command(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


def create_host(namespace: str, index: int, mtu: int) -> int:
    """Returns the descriptor of the host's TUN device."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH", namespace.encode(), IFF_TUN_WITHOUT_INFO)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    run_command("ip", "link", "set", namespace, "netns", namespace)
    for command in [
        f"address add {SUBNET}.{index + 1}/24 dev {namespace}",
        f"link set {namespace} mtu {mtu} txqueuelen 20000 up",
        "link set lo up",
    ]:
        run_command("ip", "-n", namespace, *command.split())
    return descriptor


def forward_packets(source: int, devices: list[int], options: argparse.Namespace) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    idle_time = 0.0
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0.0005) if packets else None
        select.select([source], [], [], timeout)
        now = time.monotonic()
        with suppress(BlockingIOError):
            while packet := os.read(source, 65536):
                is_dropped = idle_time - now > options.buffer_ms / 1000
                if is_dropped or packet[0] >> 4 != 4 or random.random() < options.loss:
                    continue
                idle_time = max(idle_time, now) + len(packet) * 8 / (options.mbit_per_second * 1e6)
                packets.append((idle_time + options.round_trip_ms / 2000, packet))
        while packets and packets[0][0] <= now:
            packet = packets.popleft()[1]
            os.write(devices[packet[LAST_ADDRESS_BYTE] - 1], packet)


def read_tcp_counts(namespace: str) -> dict[str, int]:
    text = run_command("ip", "netns", "exec", namespace, "cat", "/proc/net/snmp")
    names, values = (line.split()[1:] for line in text.splitlines() if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument("--round-trip-ms", type=float, default=328)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--loss", type=float, default=0, help="a probability per packet")
    parser.add_argument("--mbit-per-second", type=float, default=10_000, help="per sender")
    parser.add_argument("--buffer-ms", type=float, default=100)
    options = parser.parse_args()
    node_count = tomllib.loads(options.scenario.read_text())["topology"]["nodes"]
    namespaces = [f"link{os.getpid()}-{index}" for index in range(node_count)]
    testbed = options.binaries / "rivenhall-testbed"
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        devices = []
        for index, namespace in enumerate(namespaces):
            run_command("ip", "netns", "add", namespace)
            stack.callback(run_command, "ip", "netns", "delete", namespace)
            devices.append(create_host(namespace, index, options.mtu))
        for device in devices:
            context = multiprocessing.get_context("fork")
            process = context.Process(target=forward_packets, args=(device, devices, options))
            process.start()
            stack.callback(process.kill)
        addresses = [f"{SUBNET}.{index + 1}" for index in range(node_count)]
        run_command(
            testbed, "prepare", options.scenario, "--directory", root / "run", "--hosts", *addresses
        )
        start_time = int(time.time()) + 8
        hosts = []
        for index, namespace in enumerate(namespaces):
            command = (
                f"ip netns exec {namespace} {testbed} host {root}/run --index {index} --start-time {start_time}"
                f" --data-directory {root}/data-{index} --output-directory {root}/outputs/{index}"
            )
            hosts.append(
                subprocess.Popen(
                    command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
            )
        for host in hosts:
            host.wait()
        counts = [read_tcp_counts(namespace) for namespace in namespaces]
        merge = f"{testbed} merge {root}/run {root}/outputs --report {root}/report.json"
        status = subprocess.run(merge.split(), stdout=subprocess.DEVNULL, check=False).returncode
        report = json.loads((root / "report.json").read_text())
    retransmission_count = sum(it["RetransSegs"] for it in counts)
    phases = [f"{it['completion_p50_ms']}, {it['completion_p99_ms']}" for it in report["phases"]]
    print(
        f"exit status {status}; p50, p99 by phase: {'; '.join(phases)} ms;"
        f" {report['cross_region_bytes'] / 1e6:.0f} MB; {retransmission_count} retransmissions"
    )


if __name__ == "__main__":
    main()
