"""docs/archive.md (Failures, Limits): after `--rejoin`, a node refuses its own complete archive until it is adopted.

The node got its archive at a recovery from a lost disk, has not restarted since, and has archived and deleted batches. It is stopped and abandoned. Its archive volume is
mounted 5 s after the start with `--rejoin`. --mounted: the volume is never unmounted. --control: the node was restarted once before.
"""

import sys
import time

import harness
from operator_support import *

with harness.create_cluster(start=False) as cluster:
    mount_path, volume_path = cluster.directory / "archive", cluster.directory / "volume"
    cluster.configure_nodes(
        cluster.nodes, disk_budget="256MiB", replay_retention="1s", discard_unread_messages=True
    )
    cluster.start_nodes(cluster.nodes)
    publish_numbers(cluster, 1, 1, 1)
    set_archive(cluster, 0, f"file://{mount_path}")
    restore_backup(cluster, 0, None)
    publish_numbers(cluster, 1, 2, 1000)
    _, end, _ = read_numbers(cluster, 0, "--from", "earliest", "--count", 1000)
    wait_until_archived(cluster, 0)
    harness.wait_until(
        lambda: not cluster.get_path(0, f"data/{1:020}.log").exists(), "setup: no deletion"
    )
    publish_numbers(cluster, 1, 1001, 1001)
    time.sleep(1)
    if IS_CONTROL:
        stop_node(cluster, 0)
        start_node(cluster, 0)
        time.sleep(1)
    stop_node(cluster, 0)
    for peer in [1, 2, 3]:
        cluster.run_client(peer, "retention", "abandon", "--node", 0)
    publish_numbers(cluster, 1, 1002, 2000)
    time.sleep(5)
    for peer in [1, 2, 3]:
        cluster.run_client(peer, "retention", "reinstate", "--node", 0)
    is_late = "--mounted" not in sys.argv
    if is_late:
        mount_path.rename(volume_path)
        mount_path.mkdir()
    start_node(cluster, 0, "--rejoin")
    if is_late:
        time.sleep(5)
        mount_path.rename(cluster.directory / "hidden-by-mount")
        volume_path.rename(mount_path)
    publish_numbers(cluster, 1, 2001, 2010)
    time.sleep(6)
    print("after the rejoin:", get_status(cluster, 0)["archive"])
    if get_status(cluster, 0)["archive"]["error"]:
        stop_node(cluster, 0)
        start_node(cluster, 0)
        time.sleep(2)
    archive = get_status(cluster, 0)["archive"]
    numbers, _, error = read_numbers(cluster, 0, "--until", end, timeout_s=5)
    harness.require(
        not archive["error"] and numbers == list(range(1, 1001)),
        f"node 0 serves {len(numbers)} of 1000 archived messages: {error}; {archive}",
    )
