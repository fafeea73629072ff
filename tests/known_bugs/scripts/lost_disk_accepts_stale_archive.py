"""OPS-14, docs/archive.md (Failures, Limits): after "Lost disk", a node accepts an outdated copy of its archive without an error.

The archive has moved, as documented, and the old copy still exists. The replacement machine's node.toml has the old `url`. The
node's snapshot is beyond the end of that copy, which proves that chunks are missing. --control uses the present `url`.
"""

import time

import harness
from operator_support import *

with harness.create_cluster(start=False) as cluster:
    old_path, new_path = cluster.directory / "old-archive", cluster.directory / "new-archive"
    cluster.configure_nodes(
        cluster.nodes, disk_budget="128MiB", replay_retention="1s", discard_unread_messages=True
    )
    set_archive(cluster, 0, f"file://{old_path}")
    cluster.start_nodes(cluster.nodes)
    publish_numbers(cluster, 1, 1, 100)
    wait_until_archived(cluster, 0)
    stop_node(cluster, 0)
    shutil.copytree(old_path, new_path)
    set_archive(cluster, 0, f"file://{new_path}")
    start_node(cluster, 0)
    publish_numbers(cluster, 1, 101, 700)
    wait_until_archived(cluster, 0)
    time.sleep(5)

    set_archive(cluster, 0, f"file://{new_path if IS_CONTROL else old_path}")
    restore_backup(cluster, 0, None)
    publish_numbers(cluster, 1, 701, 1200)
    time.sleep(6)
    status = get_status(cluster, 0)
    print(status["archive"], status["warnings"])
    if not status["archive"]["error"]:
        numbers, _, error = read_numbers(cluster, 0, "--from", "earliest", "--idle-timeout", "2s")
        harness.require(
            numbers == list(range(1, 1201)),
            f"status has no error, but --from earliest shows {numbers[:1]} to {numbers[-1:]} of 1 to 1200: {error}",
        )
