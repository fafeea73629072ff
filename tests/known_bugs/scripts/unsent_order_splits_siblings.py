"""Both nodes of a firm crash with unsent messages and return together behind a backlog that exceeds their budgets.

Each now delivers its sibling's late batches first and its own last. --control has no unsent message. With --one, only node 0 has some.
"""

import re
import shutil
import signal
import subprocess
import sys
import time

import harness

LIMITS = {
    "max_payload_bytes": 128 << 10,
    "max_batch_bytes": 256 << 10,
    "range_bytes": 256 << 10,
    "window_batches": 128,
}
OTHER_NODES = [2, 3, 4, 5, 6]

with harness.create_cluster(7, 2, start=False) as cluster:
    path = cluster.directory / "committee.toml"
    for key, value in LIMITS.items():
        path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))
    cluster.configure_nodes([0, 1], disk_budget="28MiB")
    cluster.configure_nodes(OTHER_NODES, disk_budget="256MiB", discard_unread_messages=True)
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
    cluster.start_nodes(cluster.nodes)

    def get_status_lines(node):
        lines = cluster.run_client(node, "status", check=False).stdout.decode().splitlines()
        return [
            " ".join(it.split())
            for it in lines
            if it.startswith(("State", "Delivered", "Held by", "On disk"))
        ]

    def list_delivered_counts():
        return [get_status_lines(node)[1:2] for node in (0, 1)]

    def is_firm_ready():
        return cluster.is_ready(0) and cluster.is_ready(1)

    cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
    for node in [] if "--control" in sys.argv else [0] if "--one" in sys.argv else [0, 1]:
        cluster.signal_nodes([node], signal.SIGCONT)
        arguments = ["publish", "--subject", "late", "--lines", "--timeout", "1s"]
        cluster.run_client(
            node,
            *arguments,
            stdin=(b"x" * 100_000 + b"\n") * (40 if "--large" in sys.argv else 8),
            check=False,
        )
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(OTHER_NODES)
    for node in [2, 4, 6] * 5:
        cluster.publish_lines(node, harness.generate_lines("filler", 50, 100_000))

    cluster.start_nodes([0, 1], wait=False)
    start_time = time.monotonic()
    command = harness.build_command(
        "subscribe",
        "--consumer",
        "default",
        "--profile",
        cluster.directory / "firm-0" / "client.toml",
    )
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as consumer:
        try:
            while not is_firm_ready():
                counts = list_delivered_counts()
                print(f"{time.monotonic() - start_time:.0f} s", counts)
                time.sleep(1)
                harness.wait_until(
                    lambda: list_delivered_counts() != counts or is_firm_ready(),
                    "VIOLATION: firm 0 makes no progress",
                    15,
                )
        finally:
            print(
                *map(get_status_lines, [0, 1, 2]),
                f"consumer exit status: {consumer.poll()}",
                sep="\n",
            )
            consumer.kill()
print("ok")
