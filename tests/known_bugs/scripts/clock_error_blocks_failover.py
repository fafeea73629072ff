"""After a corrected clock error, no running unnamed producer can fail over to that node.

Nodes 0 and 1 are one firm. Node 0 and one client are three days ahead for over a producer lifetime (a second clock
step shortens that wait). All clocks are then correct, and node 0 restarts. A new `publish --lines` starts on node 1,
which gets SIGTERM. The control has no clock error.
"""

import signal
import subprocess
import time

import harness
import known_support
import storage_support as support


def start_publisher(node, environment=None):
    command = harness.build_command(
        "publish",
        "--subject",
        "order",
        "--lines",
        "--timeout",
        "10s",
        "--profile",
        cluster.get_path(node, "client.toml"),
    )
    support.clients.append(
        subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            bufsize=0,
            env=environment,
        )
    )
    return support.clients[-1]


with support.create_cluster(4, nodes_per_firm=2, disk_budget="256MiB") as cluster:
    path = cluster.get_path(0, "node.toml")
    path.write_text(
        path.read_text().replace("[protocol]", '[protocol]\nunnamed_producer_lifetime = "10min"')
    )
    with cluster.get_path(1, "client.toml").open("a") as profile:
        profile.write(f'[[endpoints]]\nnode = 0\naddress = "127.0.0.1:{cluster.base_port + 1}"\n')
    clock = known_support.WallClock(cluster.directory)
    clock.set_offset(0 if support.IS_CONTROL else 3 * 86400)
    cluster.start_nodes([0], wait=False, env=clock.environment)
    cluster.start_nodes([1, 2, 3])
    start_publisher(0, clock.environment).communicate(b"first\n")
    clock.set_offset(0 if support.IS_CONTROL else 3 * 86400 + 700)
    cluster.kill_nodes([0])
    cluster.start_nodes([0], env=clock.environment)
    time.sleep(65)
    cluster.kill_nodes([0])
    cluster.start_nodes([0])

    publisher = start_publisher(1)
    publisher.stdin.write(b"pay 100\n")
    publisher.stdout.readline()
    cluster.signal_nodes([1], signal.SIGTERM)
    cluster.processes[1].wait(20)
    error = " ".join(publisher.communicate(b"pay 200\n")[1].decode().splitlines()[-1:])
    harness.require(
        publisher.returncode == 0,
        f"publish exits {publisher.returncode}, and node 0 has warnings "
        f"{support.get_status(cluster, 0)['warnings']}: {error}",
    )
print("ok")
