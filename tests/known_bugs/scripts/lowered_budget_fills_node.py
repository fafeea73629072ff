"""After `disk_budget` is lowered while a member is absent, compacting a segment of the old
size fills the node. It stops delivering and refuses publishes, although its shards would fit the budget.

--control has the low budget from the start, and the same messages.
"""

import json
import re
import shutil
import sys
import time

import harness

LIMITS = {
    "max_payload_bytes": 128 << 10,
    "max_batch_bytes": 256 << 10,
    "range_bytes": 256 << 10,
    "window_batches": 128,
}


def get_status() -> dict:
    status = json.loads(cluster.run_client(0, "status", "--json").stdout)
    return {
        key: status[key]
        for key in (
            "not_ready_reason",
            "delivered_count",
            "held_bytes",
            "store_size_bytes",
            "disk_budget_bytes",
        )
    }


with harness.create_cluster(7, start=False) as cluster:
    committee_path = cluster.directory / "committee.toml"
    for key, value in LIMITS.items():
        committee_path.write_text(
            re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", committee_path.read_text())
        )
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
    cluster.configure_nodes(cluster.nodes, disk_budget="32MiB", discard_unread_messages=True)
    if "--control" not in sys.argv:
        cluster.configure_nodes([0], disk_budget="1GiB")
    cluster.start_nodes(cluster.nodes)
    cluster.kill_nodes([6])
    for index in range(54):
        cluster.publish_lines(index % 6, harness.generate_lines("order", 50, 10_000))
    time.sleep(2)
    cluster.kill_nodes([0])
    cluster.configure_nodes([0], disk_budget="32MiB")
    cluster.start_nodes([0], wait=False)
    time.sleep(8)
    cluster.publish_lines(1, ["last"])
    deadline = time.monotonic() + 20
    while (status := get_status())["not_ready_reason"] or status["delivered_count"] < 2701:
        harness.require(
            time.monotonic() < deadline, f"VIOLATION: 2701 messages have receipts; node 0: {status}"
        )
        time.sleep(0.5)
print("ok", status)
