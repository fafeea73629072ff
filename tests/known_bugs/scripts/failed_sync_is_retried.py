"""A failed sync of a snapshot does not stop the node, which retries without end.

strace fails every fdatasync of base.tmp on a node with an empty disk. --control fails those of the log instead.
"""

import shutil
import time

import harness
import storage_support as support

with support.create_cluster(
    disk_budget="128MiB", replay_retention="1s", discard_unread_messages=True
) as cluster:
    cluster.start_nodes(cluster.nodes)
    support.publish_bulk(cluster, 1, 5000)
    time.sleep(6)
    cluster.kill_nodes([0])
    shutil.rmtree(cluster.get_path(0, "data"))
    path = cluster.get_path(0, "data") / (f"{1:020}.log" if support.IS_CONTROL else "base.tmp")
    support.start_node(
        cluster,
        0,
        wrapper=[
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-P",
            str(path),
            "-e",
            "trace=fdatasync",
            "-e",
            "inject=fdatasync:error=EIO",
        ],
    )
    has_exited = support.poll_until(lambda: cluster.processes[0].poll() is not None, 15)
    failure_count = cluster.get_path(0, "output.log").read_text().count("cannot sync")
    harness.require(failure_count, "setup failed: no sync failed")
    harness.require(has_exited, f"VIOLATION: node 0 still runs after {failure_count} failed syncs")
print("ok")
