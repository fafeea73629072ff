"""Over 1,024 new producers block their chain if a peer fails that its quorum needs for them.

Nodes 0 to 2 have 256 MiB. Node 3 has 12 MiB, which is too little for the 4,500 producers of node 0.
Node 2 is paused, and node 0 signs batches with 1,500 new producers before it notices.
With --control, there are only 100.
"""

import signal
import time

import rivenhall

import harness
import storage_support as support

PRODUCER_COUNT, GROUP_LENGTH = 4500, 100
LATE_PRODUCER_COUNT = 100 if support.IS_CONTROL else 1500


def publish_payment(cluster: harness.Cluster, producer: str, number: int) -> int:
    arguments = ["--producer", producer, "--first-sequence", number, "--timeout", "10s"]
    result = cluster.run_client(
        0, "publish", "--subject", "orders", *arguments, stdin=b"pay", check=False
    )
    return result.returncode


with support.create_cluster(
    4, support.SMALL_LIMITS, disk_budget="256MiB", discard_unread_messages=True
) as cluster:
    cluster.configure_nodes([3], disk_budget="12MiB")
    cluster.start_nodes(cluster.nodes)
    assert publish_payment(cluster, "payments", 1) == 0
    client = rivenhall.Client.connect(cluster.get_path(0, "client.toml"))
    for _ in range(PRODUCER_COUNT // GROUP_LENGTH):
        producers = [client.create_producer() for _ in range(GROUP_LENGTH)]
        for publication in [producer.publish("orders", b"") for producer in producers]:
            publication.wait()
    producers = [client.create_producer() for _ in range(LATE_PRODUCER_COUNT)]
    time.sleep(3)
    cluster.signal_nodes([2], signal.SIGSTOP)
    publications = [producer.publish("orders", b"") for producer in producers]
    time.sleep(10)
    status = publish_payment(cluster, "payments", 2)
    cluster.signal_nodes([2], signal.SIGCONT)
    assert publish_payment(cluster, "payments", 2) == 0
    harness.require(status == 0, f"VIOLATION: payments/2 exits {status} while node 2 is paused")
print("ok")
