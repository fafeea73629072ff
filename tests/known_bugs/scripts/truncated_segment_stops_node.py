"""With direct_io, a truncated segment is repaired, and stops the node when its file is reused.

--control zeroes the same bytes instead of truncating the file.
"""

import os

import harness
import storage_support as support

with support.create_cluster(disk_budget="72MiB") as cluster:
    cluster.configure_nodes([0], direct_io=True)
    cluster.start_nodes(cluster.nodes)
    for node in cluster.nodes:
        support.start_consumer(cluster, node)
    for index in range(60):
        support.publish_bulk(cluster, index % 4, 250)
    harness.wait_until(cluster.get_path(0, "data/checkpoint").exists, "setup failed: no checkpoint")
    cluster.kill_nodes([0])
    segment_path = max(support.list_files(cluster, 0, "*.log")[:3], key=os.path.getsize)
    size_bytes = segment_path.stat().st_size
    os.truncate(segment_path, 65536)
    if support.IS_CONTROL:
        os.truncate(segment_path, size_bytes)
    cluster.start_nodes([0])
    harness.wait_until(
        lambda: support.get_status(cluster, 0)["repaired_batch_count"], "node 0 repairs nothing"
    )
    for index in range(80):
        support.publish_bulk(cluster, 1 + index % 3, 250)
    harness.require(
        cluster.processes[0].poll() is None,
        f"VIOLATION: node 0 exited: {support.get_log_tail(cluster, 0)}",
    )
print("ok")
