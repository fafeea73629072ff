"""After "Lost disk", `status` no longer counts two contents under one producer number, although the node
still shows both from its archive. The conflicts come from two instances of a producer, as in
two_instances_two_contents.py; if that is fixed, this set-up needs a lying node.

--control restarts the node on its disk.
"""

import json
import shutil
import signal
import subprocess
import sys
import time

import harness


def count_conflicts(node: int) -> int:
    status = json.loads(cluster.run_client(node, "status", "--json").stdout)
    return sum(member["conflict_count"] for member in status["members"])


with harness.create_cluster(nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(
        cluster.nodes, disk_budget="128MiB", replay_retention="1s", discard_unread_messages=True
    )
    with cluster.get_path(2, "node.toml").open("a") as file:
        file.write(
            f'\n[archive]\nurl = "file://{cluster.directory}/archive"\nflush_interval = "200ms"\n'
        )
    cluster.start_nodes(cluster.nodes)
    for index in range(20):
        publishers = [
            subprocess.Popen(
                harness.build_command(
                    "publish",
                    "--subject",
                    "order",
                    "--producer",
                    f"payments-{index}",
                    "--lines",
                    "--profile",
                    cluster.get_path(node, "client.toml"),
                ),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for node in (0, 1)
        ]
        time.sleep(0.1)
        cluster.signal_nodes([2, 3], signal.SIGSTOP)
        for publisher, line in zip(publishers, (b"pay 100\n", b"pay 999\n")):  # noqa: B905
            publisher.stdin.write(line)
            publisher.stdin.close()
        time.sleep(0.1)
        cluster.signal_nodes([2, 3], signal.SIGCONT)
        for publisher in publishers:
            publisher.wait()
    for node in (0, 1, 3):
        cluster.publish_lines(node, harness.generate_lines("filler", 300, 20_000))
    time.sleep(5)
    expected_count = count_conflicts(2)
    harness.require(expected_count, "setup: there is no conflict")
    cluster.kill_nodes([2])
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.get_path(2, "data"))
    cluster.start_nodes([2])
    messages = cluster.read_messages(2, "--subject", "order")
    shown_count = len(messages) - len({message["producer"] for message in messages})
    harness.require(
        count_conflicts(2) == expected_count,
        f"VIOLATION: node 2 shows {shown_count} conflicts and counts {count_conflicts(2)}; "
        f"node 3 counts {count_conflicts(3)}",
    )
print("ok")
