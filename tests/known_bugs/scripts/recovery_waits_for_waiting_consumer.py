"""A node fills its disk before it reaches its consumer's cursor, and never finishes its recovery.

Node 2 stops with one uncertified message. Node 3 publishes more than 80 MiB, which the consumer of node 0 commits. Node 2
returns, and its message is delivered last. Node 0 then starts on an empty disk of 80 MiB, and delivers that message first.
With `--siblings`, nodes 2 and 3 are of one firm. With `--control` node 2 publishes nothing.
"""

import shutil
import signal
import subprocess
import sys
import time

import harness

MESSAGE_COUNT = 1200


def list_consumer_arguments(cursor):
    return ["subscribe", "--consumer", "default", "--cursor", cursor]


nodes_per_firm = 2 if "--siblings" in sys.argv else 1
with harness.create_cluster(nodes_per_firm=nodes_per_firm, start=False) as cluster:
    cluster.configure_nodes([1, 2, 3], discard_unread_messages=True)
    cluster.start_nodes(cluster.nodes)
    cluster.signal_nodes([0, 1, 3], signal.SIGSTOP)
    if "--control" not in sys.argv:
        arguments = ["publish", "--subject", "late", "--lines", "--timeout", "1s"]
        cluster.run_client(2, *arguments, stdin=b"late", check=False)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes([0, 1, 3])
    cluster.publish_lines(3, harness.generate_lines("filler", MESSAGE_COUNT, 100_000))
    cursor = cluster.read_messages(0, "--consumer", "default")[-1]["cursor"]
    cluster.start_nodes([2])
    time.sleep(2)
    cluster.read_messages(0, "--cursor", cursor)

    cluster.kill_nodes([0])
    shutil.rmtree(cluster.get_path(0, "data"))
    cluster.configure_nodes([0], disk_budget="80MiB")
    cluster.start_nodes([0], wait=False)
    profile_path = cluster.get_path(0, "client.toml")
    command = harness.build_command(*list_consumer_arguments(cursor), "--profile", profile_path)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as consumer:
        try:
            harness.wait_until(lambda: cluster.is_ready(0), "VIOLATION: node 0 is not ready", 40)
        finally:
            print(cluster.run_client(0, "status", check=False).stdout.decode())
            consumer.kill()
print("node 0 has recovered")
