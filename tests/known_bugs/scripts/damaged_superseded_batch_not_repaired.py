"""CORE-28: a damaged superseded batch is neither counted nor repaired, so it blocks its producer at the sibling.

Seven nodes in firms of two. Node 0 announces a recovery with an uncertified batch, and stays down. One byte of node 1's
record of that batch changes, before its checkpoint. Five peers have the batch intact. The control changes no byte.
"""

import sys

import harness
import history_support as support
from superseded_support import retry_publish, schema, supersede_requests

PAYLOAD = b"superseded payment"
TIMEOUT_S = 60

with harness.create_cluster(7, 2, start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="256MiB")
    proxy = support.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    message = schema.Publication(subject="order", payload=PAYLOAD)
    request = schema.PublishRequest(
        producer="payments", first_producer_sequence=1, messages=[message]
    )
    supersede_requests(cluster, proxy, [1], [request])
    harness.require(
        cluster.publish_filler(2, 10_000) == 10_000, "setup failed: the filler has no receipts"
    )
    cluster.kill_nodes([1])
    cluster.start_nodes([1])
    if "--control" not in sys.argv:
        path = next(
            it for it in cluster.get_path(1, "data").glob("*.log") if PAYLOAD in it.read_bytes()
        )
        with path.open("r+b") as file:
            file.seek(file.read().find(PAYLOAD))
            file.write(b"S")
    refusal = retry_publish(cluster, 1, request, TIMEOUT_S)
    lines = cluster.run_client(1, "status").stdout.decode().splitlines()
    summary = "; ".join(
        " ".join(it.split()) for it in lines if it.startswith(("State", "Warnings", "Damage"))
    )
    harness.require(refusal is None, f"VIOLATION: {refusal} after {TIMEOUT_S} s; {summary}")
print("ok")
