"""One bit in a segment and one in its index stop the node at every start.

All messages of the segment are stable, and the node only has to delete it. --control leaves the index intact.
"""

import time

import harness
import storage_support as support

with support.create_cluster(disk_budget="72MiB") as cluster:
    cluster.start_nodes(cluster.nodes)
    for node in cluster.nodes:
        support.start_consumer(cluster, node)
    for node in cluster.nodes:
        support.publish_bulk(cluster, node, 4000)
    harness.wait_until(cluster.get_path(0, "data/checkpoint").exists, "setup failed: no checkpoint")
    cluster.kill_nodes([0])
    segment_path = support.list_files(cluster, 0, "*.log")[1]
    index_path = segment_path.with_suffix(".index")
    support.flip_bit(segment_path, support.list_records(segment_path)[0].offset + 50)
    if not support.IS_CONTROL:
        support.flip_bit(index_path, index_path.stat().st_size - 1)
    cluster.start_nodes([0])
    for node in (1, 2, 3):
        support.publish_bulk(cluster, node, 4000)
    errors = []
    for _ in range(3):
        time.sleep(4)
        if cluster.processes[0].poll() is not None:
            errors.append(support.get_log_tail(cluster, 0))
            support.start_node(cluster, 0)
    harness.require(
        len(errors) < 2, f"VIOLATION: node 0 exited {len(errors)} of 3 times: {errors[-1:]}"
    )
print("ok")
