"""A read that gives a sender no end (2^64-1) stops for good once that sender's sibling passes its own end.

The end is {0: 2^64-1, 2: 2^64-1}. Node 1 publishes one message, and node 2 then an order. No message has a copy.
With `--control` node 1 publishes nothing.
"""

import sys

import grpc

import harness
import history_support as support

schema = support.load_schema()
with harness.create_cluster(nodes_per_firm=2) as cluster:
    if "--control" not in sys.argv:
        cluster.publish_lines(1, ["beyond the end"])
        cluster.read_messages(2, "--count", 1)
    cluster.publish_lines(2, ["order"])
    stub = support.create_stub(schema, grpc, cluster.directory / "firm-0", 0, cluster.base_port + 1)
    end = schema.EndCursor(
        entries=[schema.MessageId(sender=node, sequence=2**64 - 1) for node in (0, 2)]
    )
    try:
        for response in stub.Subscribe(schema.SubscribeRequest(until=end), timeout=5):
            if any(batch.messages for batch in response.batches):
                break
    except grpc.RpcError as error:
        harness.require(
            False,
            f"VIOLATION: {error.code().name} without the order; waiting_for is "
            f"{response.waiting_for.sender}:{response.waiting_for.sequence}",
        )
print("the order is shown")
