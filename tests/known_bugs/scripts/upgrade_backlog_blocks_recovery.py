"""A sender that loses its disk at an upgrade, with more in flight than the new window, never recovers.

Under 7fc9b6a, only node 1 has acked 23 MiB of node 0. The new window is 7.5 MiB with these limits.
RIVENHALL_PREVIOUS_BINARY_DIRECTORY must hold a build of 7fc9b6a. --control keeps the disk; --no-upgrade keeps the release.
"""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

import harness

previous_directory = os.environ.get("RIVENHALL_PREVIOUS_BINARY_DIRECTORY")
harness.require(previous_directory, "setup: RIVENHALL_PREVIOUS_BINARY_DIRECTORY is not set")
current_directory, harness.BINARY_DIRECTORY = harness.BINARY_DIRECTORY, Path(previous_directory)

with harness.create_cluster(start=False) as cluster:
    committee_path = cluster.directory / "committee.toml"
    committee_path.write_text(
        re.sub(r"(?m)^range_bytes = .*", "range_bytes = 262144", committee_path.read_text())
    )
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
    cluster.configure_nodes(cluster.nodes, disk_budget="1GiB", discard_unread_messages=True)
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(0, ["first"])
    cluster.signal_nodes([2, 3], signal.SIGSTOP)
    lines = "\n".join(harness.generate_lines("order", 1200, 20_000)).encode()
    arguments = ("publish", "--subject", "order", "--lines", "--timeout", "4s")
    cluster.run_client(0, *arguments, stdin=lines, check=False)
    cluster.kill_nodes(cluster.nodes)
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.get_path(0, "data"))
    if "--no-upgrade" not in sys.argv:
        harness.BINARY_DIRECTORY = current_directory
    cluster.start_nodes(cluster.nodes, wait=False)
    harness.wait_until(lambda: cluster.is_ready(0), "VIOLATION: node 0 does not recover", 45)
print("ok")
