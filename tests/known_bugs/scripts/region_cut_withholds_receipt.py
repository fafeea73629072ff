"""CORE-10: in a cut between two regions, beside one silent node, a delivered message gets no receipt.

Seven nodes in three regions. Node 4 is paused, and region 0 is cut from region 1. Node 1 reaches region 0 only through
region 2. 7fc9b6a returns the receipt in 1.3 s. The control does not pause node 4.
"""

import re
import shutil
import signal
import sys
import time

import harness
import history_support as support

REGIONS = [0, 1, 2, 0, 1, 2, 0]

with harness.create_cluster(7, start=False) as cluster:
    path, regions = cluster.directory / "committee.toml", iter(REGIONS)
    path.write_text(
        re.sub(r"(?m)^region = .*", lambda _: f'region = "r{next(regions)}"', path.read_text())
    )
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
    proxy = support.route_peers(cluster)
    directions = support.list_directions(cluster.nodes, cluster.nodes)
    proxy.delays = {it: 0.02 for it in directions if REGIONS[it[0]] != REGIONS[it[1]]}
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(1, ["first"])
    if "--control" not in sys.argv:
        cluster.signal_nodes([4], signal.SIGSTOP)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        for node in (0, 2):
            cluster.publish_lines(node, ["load"])
    proxy.block_directions(support.list_directions([0, 3, 6], [1, 4]))
    result = cluster.run_client(
        1, "publish", "--subject", "a", "--timeout", "14s", stdin=b"pay", check=False
    )
    is_shown = any(message["payload"] == "pay" for message in cluster.read_messages(2))
    harness.require(
        result.returncode == 0,
        f"CORE-10: no receipt after 14 s; node 2 shows the message: {is_shown}",
    )
print("ok")
