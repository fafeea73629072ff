"""replay_retention counts from when a segment was written, not from when its messages became stable.

With replay_retention = 30 s, the consumers commit after 32 s, and every node deletes the messages at once.
--control commits without that delay.
"""

import time

import harness
import storage_support as support

with support.create_cluster(disk_budget="128MiB", replay_retention="30s") as cluster:
    cluster.start_nodes(cluster.nodes)
    support.publish_bulk(cluster, 1, 4000)
    time.sleep(0 if support.IS_CONTROL else 32)
    commit_time = time.monotonic()
    for node in cluster.nodes:
        cluster.run_client(node, "subscribe", "--consumer", "default", "--count", 4000)
    time.sleep(4)
    results = [
        cluster.run_client(node, "subscribe", "--count", 1, check=False) for node in cluster.nodes
    ]
    harness.require(
        all(result.returncode == 0 for result in results),
        f"VIOLATION: {time.monotonic() - commit_time:.0f} s after the first commit, with replay_retention "
        f"= 30s, {sum(it.returncode != 0 for it in results)} nodes fail: {support.get_error(results[0])}",
    )
print("ok")
