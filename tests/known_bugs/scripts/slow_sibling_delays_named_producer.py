"""Each message of a named producer takes 13 to 19 s instead of 4 to 9 s beside a healthy sibling.

The links from node 0 to its peers get 2.2 s of delay. There is no load, and the producer has one instance, which starts at node 0.

--control   The profile has only node 1.
"""

import sys
import time

import rivenhall

import harness
import history_support as network

MAX_DURATION_S = 12

with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = network.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    time.sleep(3)
    client = rivenhall.Client.connect(
        cluster.directory / ("node-1" if "--control" in sys.argv else "firm-0") / "client.toml"
    )
    producer = client.create_producer("payments")
    print("the first receipt is", producer.publish("order", b"pay").wait().id)
    proxy.delays = dict.fromkeys(network.list_directions([0], cluster.nodes, False), 2.2)
    durations_s = []
    for _ in range(4):
        start_time = time.monotonic()
        producer.publish("order", b"pay").wait()
        durations_s.append(round(time.monotonic() - start_time, 1))
        time.sleep(1.5)
    harness.require(
        max(durations_s) < MAX_DURATION_S, f"VIOLATION: the receipts took {durations_s} s"
    )
print(f"ok: {durations_s}")
