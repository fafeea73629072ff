"""A node certifies a second content under a number that already has a receipt.

Nodes 2 and 3 are one firm. Node 3 is 150 ms from the others, and no node is faulty.

1. A stream on node 3 publishes number 1, gets the receipt, and stays open and idle.
2. A stream on node 2 sends number 2, and is closed once that is delivered.
3. A new stream on node 2 continues with number 3, and gets the receipt.
4. Only then, the stream on node 3 repeats number 2, and sends other content as number 3.

With --control, step 3 uses the stream of step 2.
"""

import sys
import time

import harness
from protocol_support import GrpcApi, PeerProxy, PublishStream

with harness.create_cluster(4, nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="256MiB")
    PeerProxy(cluster).delay_s = 0.15
    cluster.start_nodes(cluster.nodes)
    api = GrpcApi(cluster, firm=1, nodes=[2, 3])
    producers = [f"payments-{index}" for index in range(5)]
    for producer in producers:
        old_stream = PublishStream(api, 3, producer)
        old_stream.send_message(1, "first")
        harness.require(old_stream.read_outcome(1) == "certified", "number 1 has no receipt")
        time.sleep(0.5)

        new_stream = PublishStream(api, 2, producer)
        new_stream.send_message(2, "second")
        harness.wait_until(
            lambda: api.get_delivered_number(2, "firm-1", producer) == 2, "number 2 is undelivered"
        )
        if "--control" not in sys.argv:
            new_stream.close()
            new_stream = PublishStream(api, 2, producer)
        new_stream.send_message(3, "pay 100")
        harness.require(new_stream.read_outcome(3) == "certified", "number 3 has no receipt")

        old_stream.send_message(2, "second")
        old_stream.send_message(3, "pay 999")
        print(
            f"{producer}: other content after the receipt of number 3: {old_stream.read_outcome(3)}"
        )
        old_stream.close()
        new_stream.close()

    conflicts = [message for message in cluster.read_messages(0) if message["payload"] == "pay 999"]
    harness.require(
        not conflicts,
        f"node 0 delivered a second content of number 3, sent after that "
        f"number's receipt, for {len(conflicts)} of {len(producers)} producers",
    )
