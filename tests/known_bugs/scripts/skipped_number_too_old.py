"""TOO_OLD_TO_COMPARE ("delivered and deleted") for a message that is never delivered.

Nodes 0 to 2 are one firm of seven nodes. Node 2 lies, and node 0 crashes. An unnamed producer sends two messages to
node 0, whose batches reach only the liar. The liar certifies other content as number 2, and the producer retries
number 1 on node 1. In the control, node 2 tells no such lie.
"""

import subprocess
import time

import harness
import history_support as network
import storage_support as support

with support.create_cluster(7, nodes_per_firm=3, disk_budget="256MiB") as cluster:
    proxy = network.route_peers(cluster, extra_port_count=1)
    start = "1h" if support.IS_CONTROL else "4s"
    cluster.get_path(2, "liar.toml").write_text(
        f'behaviors = {{ conflicting_content = "{start}", ignore_fetches = "0s", withhold_acks = "0s" }}'
    )
    cluster.processes[2] = subprocess.Popen(
        harness.build_command(
            "node", "run", "--config", cluster.get_path(2, "node.toml"), binary="rivenhall-testbed"
        ),
        stderr=subprocess.DEVNULL,
    )
    lie_time = time.monotonic() + 4
    cluster.start_nodes([0, 1, 3, 4, 5, 6])
    failover_port = proxy.base_port + 49
    with cluster.get_path(0, "client.toml").open("a") as profile:
        profile.write(f'[[endpoints]]\nnode = 1\naddress = "127.0.0.1:{failover_port}"\n')
    publisher = subprocess.Popen(
        harness.build_command(
            "publish", "--subject", "order", "--lines", "--profile", profile.name
        ),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    support.clients.append(publisher)
    time.sleep(max(0, lie_time - 0.5 - time.monotonic()))
    proxy.block_directions(network.list_directions([0], [1, 3, 4, 5, 6]))
    publisher.stdin.write(b"pay 100\n")
    time.sleep(1.2)
    publisher.stdin.write(b"pay 200\n")
    time.sleep(0.5)
    cluster.kill_nodes([0])
    proxy.add_route(("client", 1), failover_port, cluster.base_port + harness.PORTS_PER_NODE + 1)
    error = " ".join(publisher.communicate(timeout=40)[1].decode().splitlines()[-1:])
    delivered = [
        (message["producer_sequence"], message["payload"]) for message in cluster.read_messages(1)
    ]
    harness.require(
        "TOO_OLD_TO_COMPARE" not in error,
        f"the whole history is {delivered}, but publish exits {publisher.returncode}: {error}",
    )
print("ok", delivered)
