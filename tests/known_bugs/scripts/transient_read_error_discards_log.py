"""A temporary read error makes a start discard an intact log.

Nodes 0 and 1 share a storage system, whose reads of their segments fail with EIO during one start. No stored byte is
wrong. 7fc9b6a exits, and the next start succeeds. Now both discard their logs and signing state, and the committee
stays stopped. strace injects the error; a symbolic link keeps new files readable, except with --new-files-fail.
--control fails no read.
"""

import sys
import time

import harness
import storage_support as support

with support.create_cluster(disk_budget="128MiB") as cluster:
    cluster.start_nodes(cluster.nodes)
    support.publish_batches(cluster, cluster.nodes, 10)
    time.sleep(1)
    cluster.kill_nodes([0, 1])
    for node in (0, 1):
        wrapper = [
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:error=EIO",
        ]
        for path in support.list_files(cluster, node, "*.log"):
            if "--new-files-fail" not in sys.argv:
                path.symlink_to(path.rename(cluster.get_path(node, path.name)))
            wrapper += ["-P", str(path.resolve())]
        support.start_node(cluster, node, wrapper=[] if support.IS_CONTROL else wrapper)
    time.sleep(2)
    print("exit statuses:", [cluster.processes[node].poll() for node in (0, 1)])
    support.kill_nodes(cluster, [0, 1])
    discarded_count = len(support.list_files(cluster, 0, "*.discarded"))
    cluster.start_nodes([0, 1], wait=False)
    is_ready = support.poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20)
    status = support.get_status(cluster, 0)
    harness.require(
        is_ready and not discarded_count,
        f"VIOLATION: all ready: {is_ready}; node 0 has {discarded_count} discarded files: "
        f"{status['not_ready_reason']}",
    )
print("ok")
