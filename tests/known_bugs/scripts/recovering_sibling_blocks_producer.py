"""D6: a sibling that announces a recovery with an uncertified batch, and then stays down, blocks that batch's producer.

Four nodes, no liar. All peers ack payments/2 of node 0, but no ack arrives. Node 0 loses its disk, announces its
recovery and is killed. Node 1 has a quorum and certifies another producer's message, but not the retry of payments/2
with equal content, until node 0 returns. The control omits the announcement.
"""

import queue
import shutil
import sys
import time

import grpc

import harness
import history_support as support

PEERS = [1, 2, 3]
# The documented failover takes up to 3 s, and a turn among siblings 4 s.
FAILOVER_TIMEOUT_S = 20
schema = support.load_schema()

with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = support.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    firm_directory = cluster.directory / "firm-0"
    ports = [cluster.base_port + harness.PORTS_PER_NODE * node + 1 for node in (0, 1)]
    stubs = [support.create_stub(schema, grpc, firm_directory, *it) for it in enumerate(ports)]

    def create_request(producer, number):
        message = schema.Publication(subject="order", payload=f"{producer}/{number}".encode())
        return schema.PublishRequest(
            producer=producer,
            first_producer_sequence=number,
            messages=[message],
            dependency_timeout_ms=1000,
        )

    def publish_on_sibling(producer, number):
        """Retry for FAILOVER_TIMEOUT_S. Return None after a receipt, or else the last refusal."""
        deadline = time.monotonic() + FAILOVER_TIMEOUT_S
        while True:
            response = next(stubs[1].Publish(iter([create_request(producer, number)]), timeout=20))
            if response.HasField("certified"):
                return None
            if time.monotonic() >= deadline:
                return f"{schema.reasons[response.refused.reason]}: {response.refused.description}"
            time.sleep(0.5)

    def list_member_values(key):
        results = [cluster.run_client(node, "status", "--json") for node in PEERS]
        return [harness.parse_records(result)[0]["members"][0][key] for result in results]

    requests = queue.SimpleQueue()
    call = stubs[0].Publish(iter(requests.get, None), timeout=30)
    requests.put(create_request("payments", 1))
    harness.require(next(call).HasField("certified"), "setup failed: payments/1 has no receipt")
    incoming = support.list_directions(PEERS, [0], is_two_way=False)
    between_peers = support.list_directions(PEERS, PEERS)
    proxy.block_directions(incoming + between_peers)
    requests.put(create_request("payments", 2))
    harness.wait_until(
        lambda: min(list_member_values("acked_height")) >= 2,
        "setup failed: a peer has not acked payments/2",
    )
    cluster.kill_nodes([0])
    requests.put(None)
    proxy.reset_connections(set(incoming))
    time.sleep(0.2)
    proxy.unblock_directions(incoming)
    shutil.rmtree(cluster.get_path(0, "data"))
    if "--control" not in sys.argv:
        # The delay keeps the recovery from finishing before the kill.
        proxy.delays = dict.fromkeys(incoming, 0.7)
        cluster.start_nodes([0], wait=False)
        harness.wait_until(
            lambda: all(list_member_values("recovery_count")),
            "setup failed: node 0 announces no recovery",
        )
        cluster.kill_nodes([0])
        proxy.delays = {}
    proxy.reset_connections(set(between_peers))
    time.sleep(0.2)
    proxy.unblock_directions(between_peers)

    refusal = publish_on_sibling("invoices", 1)
    harness.require(refusal is None, f"setup failed: invoices/1 has no receipt: {refusal}")
    refusal_during_absence = publish_on_sibling("payments", 2)

    cluster.start_nodes([0])
    for number in (2, 3):
        refusal = publish_on_sibling("payments", number)
        assert refusal is None, f"payments/{number} has no receipt after the recovery: {refusal}"
    payloads = sorted(message["payload"] for message in cluster.read_messages(2))
    assert payloads == ["invoices/1", "payments/1", "payments/2", "payments/3"], payloads
    harness.require(
        refusal_during_absence is None,
        f"VIOLATION: the retry of payments/2 has no receipt after {FAILOVER_TIMEOUT_S} s without "
        f"node 0: {refusal_during_absence}",
    )
print("ok")
