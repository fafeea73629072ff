"""Just after a holder returns, DISK_FULL names no holder, and advises freeing file system space.

Node 0's consumer is down until that node is full. Producers retry while it returns. With --control, it stays down.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc

import harness
from history_support import create_stub, load_schema

os.environ.setdefault("RIVENHALL_LOG", "off")  # Keeps the result on the last line.
from rivenhall import Client

schema = load_schema()
with harness.create_cluster(start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="512MiB", discard_unread_messages=True)
    cluster.configure_nodes([0], disk_budget="80MiB", discard_unread_messages=False)
    cluster.start_nodes(cluster.nodes)
    stubs = [
        create_stub(
            schema, grpc, cluster.directory / f"firm-{node}", node, cluster.base_port + 3 * node + 1
        )
        for node in range(3)
    ]

    def get_disk_refusal(node):
        request = schema.PublishRequest(
            producer=f"probe-{os.urandom(8).hex()}",
            first_producer_sequence=1,
            messages=[schema.Publication(subject="probe")],
        )
        refusal = list(stubs[node].Publish(iter([request]), timeout=30))[0].refused  # noqa: RUF015
        return refusal.description if schema.reasons[refusal.reason] == "DISK_FULL" else None

    def collect_refusals(node):
        refusals, deadline = [], time.monotonic() + 3
        while time.monotonic() < deadline and len(refusals) < 2000:
            refusals.append((time.monotonic(), node, get_disk_refusal(node)))
            time.sleep(0.005)
        return refusals

    for cycle in range(1, 2 if "--control" in sys.argv else 4):
        for node in [1, 2] * 50:
            lines = "\n".join(harness.generate_lines("filler", 1000, 2000)).encode()
            result = cluster.run_client(
                node,
                "publish",
                "--subject",
                "filler",
                "--lines",
                "--timeout",
                "3s",
                stdin=lines,
                check=False,
            )
            if get_disk_refusal(0) or result.returncode:
                break
        harness.wait_until(lambda: get_disk_refusal(0), f"node 0 is not full: {result.stderr}", 8)
        results = ThreadPoolExecutor().map(collect_refusals, [0] * 3)
        time.sleep(0.5)
        if "--control" not in sys.argv:
            client = Client.connect(cluster.get_path(0, "client.toml"))
            with (  # noqa: SIM117
                client.open_consumer("default") as consumer,
                client.subscribe(consumer.cursor) as subscriber,
            ):
                with suppress(TimeoutError):
                    for _ in range(10_000):
                        consumer.commit(subscriber.read_batch(0.3)[-1].cursor)
        refusals = sum(results, [])  # noqa: RUF017
        print(collections.Counter(text for _, _, text in refusals))
        wrong = [
            refusal for refusal in refusals if "free space on the file system" in (refusal[2] or "")
        ]
        if wrong:
            times = [at for at, node, _ in wrong if node == wrong[0][1]]
            harness.require(
                False,
                f"cycle {cycle}: {len(wrong)} refusals name no holder, over {max(times) - min(times):.3f} s "
                f"on node {wrong[0][1]}: {wrong[0][2]}",
            )
print("every DISK_FULL refusal names a holder")
