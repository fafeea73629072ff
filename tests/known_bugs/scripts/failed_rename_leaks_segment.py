"""A segment whose rename to a spare fails with ENOSPC stays on the disk until a restart.

For 5 s, those renames fail on node 0, while its consumer releases a backlog. --control has no failure.
"""

import time

import harness
import storage_support as support

SHIM_SOURCE = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int rename(const char *source, const char *target) {
    char path[4096];
    snprintf(path, sizeof path, "%s/full", getenv("SHIM_DIRECTORY"));
    if (strstr(source, ".log") && strstr(target, ".spare") && !access(path, F_OK)) return errno = ENOSPC, -1;
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(source, target);
}
"""

with support.create_cluster(disk_budget="72MiB", replay_retention="1s") as cluster:
    cluster.configure_nodes([1, 2, 3], discard_unread_messages=True, disk_budget="256MiB")
    cluster.start_nodes([0], wait=False, env=harness.compile_shim(cluster.directory, SHIM_SOURCE))
    cluster.start_nodes([1, 2, 3])
    for node in cluster.nodes:
        support.publish_bulk(cluster, node, 5000)
    old_paths = support.list_files(cluster, 0, "*.log")[:-1]
    if not support.IS_CONTROL:
        (cluster.directory / "full").touch()
    support.start_consumer(cluster, 0)
    time.sleep(5)
    (cluster.directory / "full").unlink(missing_ok=True)
    result = support.publish_bulk(cluster, 0, 5000)
    support.poll_until(lambda: not any(path.exists() for path in old_paths), 20)
    sizes = [path.stat().st_size for path in old_paths if path.exists()]
    print(
        [
            line
            for line in cluster.run_client(0, "status").stdout.decode().splitlines()
            if line.startswith(("State", "On disk", "Held", "Warn"))
        ],
        support.get_error(result),
    )
    cluster.kill_nodes([0])
    cluster.start_nodes([0])
    print(f"{sum(path.exists() for path in old_paths)} remain after a restart")
    harness.require(
        not sizes,
        f"VIOLATION: {len(sizes)} deleted segments with {sum(sizes) >> 20} MiB remain in a "
        "budget of 72 MiB, 20 s after the last failure",
    )
print("ok")
