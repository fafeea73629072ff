"""One old disk without --restored, beside f liars, gives a message ID two contents.

Four nodes; node 3 lies. Node 2 is down while node 0 gets a receipt. Node 0 restarts from an earlier copy of its disk
while node 1 is down. The control passes --restored. With --no-liar node 3 is honest, and with --two-disks it is honest
and also restarts from an old disk.
"""

import shutil
import subprocess
import sys
import time

import harness
import storage_support as support

old_nodes = [0, 3] if "--two-disks" in sys.argv else [0]
with support.create_cluster(4, disk_budget="256MiB") as cluster:
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(0, ["first"])
    time.sleep(1)
    cluster.kill_nodes(cluster.nodes)
    for node in old_nodes:
        shutil.copytree(cluster.get_path(node, "data"), cluster.get_path(node, "backup"))
    cluster.start_nodes([0, 1, 3])
    print("receipt of pay 100:", cluster.publish_lines(0, ["pay 100"])[0]["id"])
    cluster.run_client(1, "subscribe", "--count", 2)
    cluster.kill_nodes([0, 1, 3])

    for node in old_nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        cluster.get_path(node, "backup").rename(cluster.get_path(node, "data"))
        support.start_node(cluster, node, *["--restored"] * support.IS_CONTROL)
    support.start_node(cluster, 2)
    if "--no-liar" in sys.argv:
        support.start_node(cluster, 3)
    elif 3 not in old_nodes:
        cluster.get_path(3, "liar.toml").write_text(
            'behaviors = { false_replies = "0s", ack_everything = "0s", ignore_fetches = "0s" }'
        )
        cluster.processes[3] = subprocess.Popen(
            harness.build_command(
                "node",
                "run",
                "--config",
                cluster.get_path(3, "node.toml"),
                binary="rivenhall-testbed",
            ),
            stderr=subprocess.DEVNULL,
        )
    result = cluster.run_client(
        0, "publish", "--subject", "order", "--timeout", "8s", stdin=b"pay 999", check=False
    )
    print("receipts of pay 999:", [receipt["id"] for receipt in harness.parse_records(result)])
    time.sleep(2)
    support.start_node(cluster, 1)
    time.sleep(6)
    contents = {}
    for node in (1, 2):
        messages = harness.parse_records(
            cluster.run_client(node, "subscribe", "--count", 2, check=False, timeout_s=10)
        )
        contents[node] = [(message["id"], message["payload"]) for message in messages[1:]]
        status = support.get_status(cluster, node)
        print(
            f"node {node}: ready {status['ready']}, evidence {status['members'][0]['equivocating']}"
        )
    harness.require(
        contents[1] == contents[2] == [("0:2", "pay 100")], f"honest nodes deliver {contents}"
    )
print("ok")
