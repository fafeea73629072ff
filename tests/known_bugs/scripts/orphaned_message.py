"""One firm applies a certified message that no honest node ever delivers again.

Seven nodes, so f is 2: node 6 lies, and node 0 loses its disk. Only node 0 receives a quorum of acks for a message
of node 6. By default node 6 then announces a recovery and withholds the opening, which leaves no evidence, so
`cursor check --remove-orphans` fails too. With --equivocate it sends two branches. The control keeps the disk.
"""

import shutil
import subprocess
import sys
import time

import harness
import history_support as network
import storage_support as support

is_equivocating = "--equivocate" in sys.argv
with support.create_cluster(7, disk_budget="256MiB") as cluster:
    proxy = network.route_peers(cluster)
    behaviors = (
        'equivocate = "0s"'
        if is_equivocating
        else 'selective_batches = "0s", withhold_opening = "0s"'
    )
    # With this seed, node 0 is not one of the liar's two victims.
    cluster.get_path(6, "liar.toml").write_text(f"seed = 1\nbehaviors = {{ {behaviors} }}")
    cluster.processes[6] = subprocess.Popen(
        harness.build_command(
            "node", "run", "--config", cluster.get_path(6, "node.toml"), binary="rivenhall-testbed"
        ),
        stderr=subprocess.DEVNULL,
    )
    cluster.start_nodes(range(6))
    time.sleep(1)
    outgoing = network.list_directions([0], cluster.nodes, is_two_way=False)
    between_others = network.list_directions(range(1, 6), range(1, 6))
    proxy.block_directions(outgoing + between_others)
    cluster.run_client(
        6, "publish", "--subject", "order", stdin=b"pay 100", check=False, timeout_s=1
    )
    (applied,) = harness.parse_records(
        cluster.run_client(0, "subscribe", "--count", 1, timeout_s=3)
    )
    print("the application of node 0 applies", applied["id"], applied["payload"])
    cluster.kill_nodes([0])
    proxy.reset_connections(set(outgoing))
    time.sleep(0.2)
    proxy.unblock_directions(outgoing + between_others * is_equivocating)
    if not support.IS_CONTROL:
        shutil.rmtree(cluster.get_path(0, "data"))
    time.sleep(3 * is_equivocating)
    cluster.start_nodes([0], wait=False)
    if not is_equivocating:
        support.poll_until(
            lambda: all(
                support.get_status(cluster, node)["members"][6]["recovery_count"]
                for node in range(1, 6)
            ),
            3,
        )
        proxy.unblock_directions(between_others)
    harness.wait_until(
        lambda: all(map(cluster.is_ready, range(6))), "the honest nodes are not ready", 40
    )
    cluster.publish_lines(1, ["later"])
    resumed = cluster.run_client(
        0, "subscribe", "--cursor", applied["cursor"], "--count", 1, check=False, timeout_s=15
    )
    repair = cluster.run_client(
        0, "cursor", "check", "--remove-orphans", applied["cursor"], check=False
    )
    counts = [
        support.get_status(cluster, node)["members"][6]["delivered_count"] for node in range(6)
    ]
    harness.require(
        all(counts) and resumed.stdout,
        f"{applied['id']} was applied, but the honest nodes deliver {counts} messages of node 6; "
        f"the application reads {len(resumed.stdout.splitlines())} later messages; "
        f"--remove-orphans exits {repair.returncode}: {support.get_error(repair)}",
    )
print("ok")
