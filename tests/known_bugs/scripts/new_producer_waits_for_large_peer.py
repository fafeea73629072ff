"""A batch with a new producer blocks its chain if a peer fails that its quorum needs for that.

Nodes 0 to 2 have 256 MiB. Node 3 has 12 MiB, and acks no new producer of node 0 after 13,000.
Node 2 is paused, and node 0 signs a batch with a new producer before it notices.
With --control, that batch has an existing producer.
"""

import signal
import time

import rivenhall

import harness
import storage_support as support

PRODUCER_COUNT, GROUP_LENGTH = 13_000, 100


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
    for name in ("payments", "refunds"):
        assert publish_payment(cluster, name, 1) == 0
    client = rivenhall.Client.connect(cluster.get_path(0, "client.toml"))
    for _ in range(PRODUCER_COUNT // GROUP_LENGTH):
        producers = [client.create_producer() for _ in range(GROUP_LENGTH)]
        for publication in [producer.publish("orders", b"") for producer in producers]:
            publication.wait()
    time.sleep(3)
    cluster.signal_nodes([2], signal.SIGSTOP)
    publish_payment(cluster, *(("refunds", 2) if support.IS_CONTROL else ("fees", 1)))
    status = publish_payment(cluster, "payments", 2)
    cluster.signal_nodes([2], signal.SIGCONT)
    assert publish_payment(cluster, "payments", 2) == 0
    harness.require(status == 0, f"VIOLATION: payments/2 exits {status} while node 2 is paused")
print("ok")
