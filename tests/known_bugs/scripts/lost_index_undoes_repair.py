"""After a completed repair, one damaged index file discards the log and the signing state.

A 4 KiB page of a segment is zeroed on nodes 0 and 1, one after the other. Each reports the repair, and survives a
restart. Later one bit flips in that segment's index, which the scrub does not notice. After a clean restart both
have lost their signing state. --control zeroes no page, and flips the same bits.
"""

import time

import harness
import storage_support as support


def restart_nodes(cluster, nodes):
    for node in nodes:
        cluster.processes[node].terminate()
    for node in nodes:
        cluster.processes.pop(node).wait()
    cluster.start_nodes(nodes, wait=False)
    return support.poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20)


def list_losses(cluster, node):
    return [
        line
        for line in cluster.get_path(node, "output.log").read_text().splitlines()
        if "is lost" in line
    ]


def is_repaired(cluster, node):
    status = support.get_status(cluster, node)
    return status["repaired_batch_count"] > 0 and status["damaged_batch_count"] == 0


with support.create_cluster(disk_budget="128MiB") as cluster:
    cluster.start_nodes(cluster.nodes)
    support.publish_batches(cluster, cluster.nodes, 10, 500)
    for node in cluster.nodes:
        support.publish_bulk(cluster, node, 3000)
    for node in () if support.IS_CONTROL else (0, 1):
        with support.list_files(cluster, node, "*.log")[0].open("r+b") as file:
            file.seek(8192)
            file.write(bytes(4096))
        harness.wait_until(
            lambda: is_repaired(cluster, node), f"setup failed: node {node} is not repaired", 40
        )
    harness.require(
        restart_nodes(cluster, (0, 1)) and not list_losses(cluster, 0),
        "setup failed: first restart",
    )
    time.sleep(3)
    for node in (0, 1):
        support.flip_bit(support.list_files(cluster, node, "*.index")[0], 30)
    time.sleep(25)
    print(
        {
            key: support.get_status(cluster, 0)[key]
            for key in ("ready", "warnings", "damaged_batch_count")
        }
    )
    is_ready = restart_nodes(cluster, cluster.nodes)
    for node in cluster.nodes:
        harness.require(
            cluster.processes[node].poll() is None,
            f"VIOLATION: node {node} exits: {cluster.get_path(node, 'output.log').read_text()[-2500:]}",
        )
    counts = [support.get_status(cluster, node)["delivered_count"] for node in cluster.nodes]
    harness.require(
        is_ready and not list_losses(cluster, 0),
        f"VIOLATION: all ready: {is_ready}; delivered: {counts}; {list_losses(cluster, 0)}",
    )
print("ok")
