"""P4: a sibling copies the tail of a superseded stream without its head, so a cancellation is shown before its order.

Seven nodes in firms of two, no liar, at most two down. One stream gives node 0 "order A" (number 2) and "cancel A" (3).
They reach only node 6, which crashes. Node 0 loses its disk. The restarted application continues on node 1 with the
next free number: "order B" (2). Node 0 announces its recovery and stops, and node 6 returns. The application's publish
of number 3 now makes node 1 copy "cancel A" alone. No client retries either message.
The control publishes number 3 only after node 0 has recovered.
"""

import queue
import shutil
import sys
import time

import grpc

import harness
import history_support as support

OTHER_NODES = [1, 2, 3, 4, 5]
schema = support.load_schema()

with harness.create_cluster(7, 2, start=False) as cluster:
    proxy = support.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    ports = [cluster.base_port + harness.PORTS_PER_NODE * node + 1 for node in (0, 1)]
    stubs = [
        support.create_stub(schema, grpc, cluster.directory / "firm-0", *it)
        for it in enumerate(ports)
    ]

    def create_request(first_number, *payloads):
        messages = [schema.Publication(subject="order", payload=it.encode()) for it in payloads]
        return schema.PublishRequest(
            producer="payments", first_producer_sequence=first_number, messages=messages
        )

    def publish_on_sibling(number, payload):
        """Retry temporary refusals for 10 s. Return "RECEIPT" or the last refusal's reason."""
        deadline = time.monotonic() + 10
        while True:
            response = next(stubs[1].Publish(iter([create_request(number, payload)]), timeout=20))
            if response.HasField("certified"):
                return "RECEIPT"
            if time.monotonic() >= deadline or not response.refused.HasField("retry_delay_ms"):
                return schema.reasons[response.refused.reason]
            time.sleep(0.3)

    def get_chain_value(node, key):
        return harness.parse_records(cluster.run_client(node, "status", "--json"))[0]["members"][0][
            key
        ]

    def read_payloads(description):
        messages = cluster.read_messages(2)
        print(
            description,
            [f"{it['id']} number {it['producer_sequence']} {it['payload']}" for it in messages],
        )
        return [it["payload"] for it in messages]

    requests = queue.SimpleQueue()
    call = stubs[0].Publish(iter(requests.get, None), timeout=30)
    requests.put(create_request(1, "first"))
    harness.require(next(call).HasField("certified"), "setup failed: number 1 has no receipt")
    blocked = support.list_directions([0, 6], OTHER_NODES)
    proxy.block_directions(blocked)
    requests.put(create_request(2, "order A", "cancel A"))
    harness.wait_until(
        lambda: get_chain_value(6, "acked_height") >= 2, "setup failed: node 6 lacks the batch"
    )
    time.sleep(0.3)
    cluster.kill_nodes([0, 6])
    requests.put(None)
    proxy.reset_connections(set(blocked))
    time.sleep(0.3)
    proxy.unblock_directions(blocked)
    harness.require(
        publish_on_sibling(2, "order B") == "RECEIPT", "setup failed: order B has no receipt"
    )

    shutil.rmtree(cluster.get_path(0, "data"))
    # The delay keeps the recovery from finishing before the kill.
    proxy.delays = {(node, 0): 0.7 for node in OTHER_NODES}
    cluster.start_nodes([0], wait=False)
    harness.wait_until(
        lambda: get_chain_value(1, "recovery_count"), "setup failed: node 0 announces no recovery"
    )
    cluster.kill_nodes([0])
    proxy.delays = {}
    cluster.start_nodes([6])
    harness.wait_until(
        lambda: get_chain_value(1, "acked_height") >= 2, "setup failed: node 1 lacks the batch"
    )

    if "--control" not in sys.argv:
        print("order C:", publish_on_sibling(3, "order C"))
    read_payloads("without node 0:")
    cluster.start_nodes([0])
    print("order C:", publish_on_sibling(3, "order C"))
    payloads = [it for it in read_payloads("after the recovery:") if it.endswith(" A")]
    harness.require(
        payloads in ([], ["order A", "cancel A"]), f"VIOLATION: P4: node 2 shows {payloads}"
    )
print("ok")
