"""A message that waits for a requirement keeps its clearance forever, and is sent after its number has a receipt.

Nodes 0 and 1 are one firm. "pay 999" waits on node 0 as payments/1 for funding/1, and its check passes. Node 0 then receives
nothing for 3 s. Meanwhile funding/1 is published, and "pay 100" gets the receipt of payments/1 from node 1. Node 0's links from
nodes 2 and 3 resume 1 s before that from node 1. The control blocks only the link from node 1, and publishes funding/1 last.
"""

import sys
import time

import grpc

import harness
import history_support as network

is_control = "--control" in sys.argv
with harness.create_cluster(4, nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="256MiB")
    proxy, schema = network.route_peers(cluster), network.load_schema()
    proxy.delays = dict.fromkeys(network.list_directions(cluster.nodes, cluster.nodes), 0.02)
    cluster.start_nodes(cluster.nodes)
    stub = network.create_stub(schema, grpc, cluster.directory / "firm-0", 0, cluster.base_port + 1)
    requirement = dict(firm="firm-1", producer="funding", producer_sequence=1)  # noqa: C408
    call = stub.Publish(
        iter(
            [
                schema.PublishRequest(
                    producer="payments",
                    first_producer_sequence=1,
                    dependency_timeout_ms=10_000,
                    messages=[
                        dict(subject="settlement.order", payload=b"pay 999", requires=[requirement])  # noqa: C408
                    ],
                )
            ]
        ),
        timeout=30,
    )
    time.sleep(0.5)
    proxy.block_directions([(1, 0)] if is_control else [(1, 0), (2, 0), (3, 0)])
    if not is_control:
        cluster.publish_lines(2, ["fund"], "--producer", "funding")
    time.sleep(1)
    cluster.publish_lines(1, ["pay 100"], "--producer", "payments")
    if is_control:
        time.sleep(2)
        cluster.publish_lines(2, ["fund"], "--producer", "funding")
    proxy.unblock_directions([(2, 0), (3, 0)])
    time.sleep(1)
    proxy.unblock_directions([(1, 0)])
    response = next(call)
    print(
        "pay 999:",
        schema.reasons[response.refused.reason] if response.HasField("refused") else "certified",
    )
    payloads = [
        message["payload"]
        for message in cluster.read_messages(2)
        if message["producer"] == "payments"
    ]
    harness.require(payloads == ["pay 100"], f"payments/1 has the contents {payloads}")
print("ok")
