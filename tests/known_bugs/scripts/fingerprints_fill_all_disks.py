"""Small messages beside a silent, abandoned sibling fill every disk, and stop all firms for good.

Firm 1 has nodes 2 and 3. Node 3 is down and abandoned, and node 2 publishes payloads of 4 bytes until it is refused.
Firm 0 must continue, and starting node 3 must end the refusals. --control uses payloads of 100 bytes.
"""

import harness
import storage_support as support

PAYLOAD = b"y" * (100 if support.IS_CONTROL else 4)
PEERS = (0, 1, 2)

with support.create_cluster(
    nodes_per_firm=2, disk_budget="68MiB", discard_unread_messages=True
) as cluster:
    cluster.start_nodes(cluster.nodes)
    cluster.kill_nodes([3])
    for node in PEERS:
        cluster.run_client(node, "retention", "abandon", "--node", 3)
    for first_sequence in range(1, 6_000_000, 30_000):
        result = cluster.run_client(
            2,
            "publish",
            "--subject",
            "tick",
            "--lines",
            "--timeout",
            "10s",
            "--producer",
            "p",
            "--first-sequence",
            first_sequence,
            stdin=(PAYLOAD + b"\n") * 30_000,
            check=False,
        )
        if result.returncode:
            break
    print("firm 1:", support.get_error(result))
    results = (support.publish_bulk(cluster, 0, 1000) for _ in range(30))
    error = next((support.get_error(result) for result in results if result.returncode), None)

    for node in PEERS:
        cluster.run_client(node, "retention", "reinstate", "--node", 3, check=False)
    support.start_node(cluster, 3, "--rejoin")
    support.poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 60)
    unready_nodes = [node for node in cluster.nodes if not cluster.is_ready(node)]
    if error or unready_nodes:
        size_mib = (
            sum(path.stat().st_size for path in support.list_files(cluster, 2, "*.outlines")) >> 20
        )
        harness.require(
            False,
            f"VIOLATION: fingerprints take {size_mib} of 68 MiB; nodes {unready_nodes} are not "
            f"ready 60 s after node 3 has started; firm 0 got: {error}",
        )
print("ok")
