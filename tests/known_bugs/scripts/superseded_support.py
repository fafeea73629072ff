"""Leaves the messages of node 0 in superseded batches: all peers ack them, and it then announces a recovery and stops."""

import shutil
import time

import grpc

import harness
import history_support as support

schema = support.load_schema()


def create_stub(cluster, node):
    port = cluster.base_port + harness.PORTS_PER_NODE * node + 1
    return support.create_stub(schema, grpc, cluster.directory / "firm-0", node, port)


def get_status(cluster, node):
    return harness.parse_records(cluster.run_client(node, "status", "--json"))[0]


def supersede_requests(cluster, proxy, siblings, requests):
    peers, directions = (
        list(cluster.nodes)[1:],
        support.list_directions(cluster.nodes, cluster.nodes),
    )
    # A node assumes for 2.5 s after its start that it has yielded every producer.
    time.sleep(3)
    proxy.block_directions(
        [it for it in directions if it[0] != 0 and not (it[0] in siblings and it[1] == 0)]
    )
    stub = create_stub(cluster, 0)
    calls = [stub.Publish(iter([request]), timeout=20) for request in requests]
    time.sleep(2)
    cluster.kill_nodes([0])
    del calls
    own_directions = support.list_directions([0], peers)
    proxy.reset_connections(set(own_directions))
    time.sleep(0.2)
    for direction in own_directions:
        proxy.blocked[direction] = 0
    shutil.rmtree(cluster.get_path(0, "data"))
    # The delay keeps the recovery from finishing before the kill.
    proxy.delays = {(node, 0): 0.7 for node in peers}
    cluster.start_nodes([0], wait=False)
    harness.wait_until(
        lambda: get_status(cluster, 1)["members"][0]["recovery_count"],
        "setup failed: node 0 announces no recovery",
    )
    cluster.kill_nodes([0])
    proxy.reset_connections(set(directions))
    time.sleep(0.2)
    proxy.delays = {}
    proxy.blocked.clear()
    proxy.flush_queues()
    time.sleep(4)
    harness.wait_until(
        lambda: all(map(cluster.is_ready, peers)), "setup failed: a peer is not ready"
    )
    chain = get_status(cluster, 1)["members"][0]
    harness.require(
        chain["acked_height"] > chain["delivered_height"], "setup failed: no batch is superseded"
    )


def retry_publish(cluster, node, request, timeout_s):
    """Return None once all messages have receipts, or else the last refusal."""
    stub, deadline = create_stub(cluster, node), time.monotonic() + timeout_s
    while True:
        refusals = [
            it.refused
            for it in stub.Publish(iter([request]), timeout=120)
            if it.HasField("refused")
        ]
        if not refusals:
            return None
        if time.monotonic() >= deadline:
            return f"{schema.reasons[refusals[0].reason]} at number {refusals[0].first_producer_sequence}"
        time.sleep(0.3)
