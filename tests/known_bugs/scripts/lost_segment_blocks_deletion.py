"""One lost segment of stable messages stops deletion for good, and the node stays full.

The segment has over 1,024 batches, which every consumer has committed and the peers have deleted.
--control keeps the segment. --seconds N sets how long publishing may stay refused.
"""

import sys
import time

import harness
import storage_support as support

TIMEOUT_S = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 90

with support.create_cluster(disk_budget="128MiB") as cluster:
    cluster.configure_nodes([1, 2, 3], replay_retention="1s")
    cluster.start_nodes(cluster.nodes)
    for node in cluster.nodes:
        support.start_consumer(cluster, node)
    support.publish_batches(cluster, cluster.nodes, 1500)
    for node in cluster.nodes:
        support.publish_bulk(cluster, node, 4000)
    harness.wait_until(cluster.get_path(0, "data/checkpoint").exists, "setup failed: no checkpoint")
    time.sleep(5)
    cluster.kill_nodes([0])
    batch_count, segment_path = max(
        (sum(it.payload_bytes > 0 for it in support.list_records(path)), path)
        for path in support.list_files(cluster, 0, "*.log")
    )
    harness.require(
        batch_count > 1100, f"setup failed: the fullest segment has {batch_count} batches"
    )
    if not support.IS_CONTROL:
        segment_path.unlink()
    cluster.start_nodes([0])
    # The scrub finds the damage before the disk budget needs the space.
    support.poll_until(
        lambda: support.IS_CONTROL or support.get_status(cluster, 0)["damaged_batch_count"] > 1000,
        90,
    )

    for _ in range(40):
        result = support.publish_bulk(cluster, 0, 2000, timeout=f"{TIMEOUT_S}s")
        status = support.get_status(cluster, 0)
        harness.require(
            result.returncode == 0,
            f"VIOLATION: node 0 stores {status['store_size_bytes'] >> 20} MiB, holds "
            f"{status['held_bytes']} bytes for {status['retention_holders']}, and has "
            f"{status['damaged_batch_count']} damaged batches: {support.get_error(result)}",
        )
print("ok")
