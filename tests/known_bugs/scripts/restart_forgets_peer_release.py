"""A restart forgets what a stopped peer has released, if the node's own consumer is behind.

The consumer of node 1 is stopped until firm 0 exceeds its share. Node 3 has released everything, and stops. Node 1
restarts cleanly, and its consumer catches up. Publishing does not resume. --control leaves out the restart.
"""

import time

import harness
import storage_support as support

with support.create_cluster(disk_budget="80MiB") as cluster:
    cluster.start_nodes(cluster.nodes)
    for node in (0, 2, 3):
        support.start_consumer(cluster, node)
    while support.publish_bulk(cluster, 0, 2500, timeout="4s").returncode == 0:
        pass
    time.sleep(6)
    cluster.kill_nodes([3])
    if not support.IS_CONTROL:
        cluster.processes[1].terminate()
        cluster.processes.pop(1).wait()
        cluster.start_nodes([1], wait=False)
        harness.wait_until(lambda: cluster.is_ready(1), "setup failed: node 1 is not ready")
    support.start_consumer(cluster, 1)
    time.sleep(10)
    held_mib = [support.get_status(cluster, node)["held_bytes"] >> 20 for node in range(3)]
    result = support.publish_bulk(cluster, 0, 5000, timeout="15s")
    harness.require(
        result.returncode == 0,
        f"VIOLATION: every node had released every message, but nodes 0 to 2 "
        f"held {held_mib} MiB, and publishing fails: {' '.join(result.stderr.decode().split())[-500:]}",
    )
print("ok", held_mib)
