"""`flush` succeeds without the commit on a reachable node, because it reuses a failure from before the call.

Node 1 is down at the commit, and answers again before `flush`. With `--control`, `flush` is called 1 s later.
"""

import os
import sys
import time

import harness

os.environ.setdefault("RIVENHALL_LOG", "off")  # Keeps the result on the last line.
from rivenhall import Client

with harness.create_cluster(nodes_per_firm=2) as cluster:
    cluster.publish_lines(0, harness.generate_lines("order", 5))
    client = Client.connect(cluster.directory / "firm-0/client.toml")
    consumer, subscriber = client.open_consumer("default"), client.subscribe()
    for _ in range(5):
        cluster.kill_nodes([1])
        consumer.commit(cursor := subscriber.read_message().cursor)
        time.sleep(0.1)
        cluster.start_nodes([1], wait=False)
        harness.wait_until(
            lambda: isinstance(client.list_consumers()[1], list), "node 1 does not answer"
        )
        time.sleep(1 if "--control" in sys.argv else 0)
        consumer.flush()
        harness.require(
            client.list_consumers()[1][0].cursor >= cursor,
            "flush succeeded, but reachable node 1 lacks the commit",
        )
print("every flush reached node 1")
