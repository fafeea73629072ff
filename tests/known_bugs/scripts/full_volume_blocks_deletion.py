"""Another program fills a node's volume while node 3 holds its data. After node 3 has caught up,
everything is stable, but the node deletes nothing and stays full.

It needs `unshare -m` for a private tmpfs. --control leaves 8 MiB of the volume free, so the node is full by its budget.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time

import harness

if "--unshared" not in sys.argv:
    os.execvp(
        "unshare",
        ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv, "--unshared"],
    )


def get_status() -> dict:
    status = json.loads(cluster.run_client(0, "status", "--json").stdout)
    return {"volume_free_bytes": shutil.disk_usage(volume_path).free} | {
        key: status[key]
        for key in (
            "not_ready_reason",
            "retention_holders",
            "held_bytes",
            "store_size_bytes",
            "disk_budget_bytes",
        )
    }


with harness.create_cluster(start=False) as cluster:
    volume_path, config_path = cluster.directory / "volume", cluster.get_path(0, "node.toml")
    volume_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", volume_path], check=True)
    try:
        cluster.configure_nodes(cluster.nodes, disk_budget="200MiB", discard_unread_messages=True)
        cluster.configure_nodes([0], data_directory=str(volume_path / "data"))
        config_path.write_text(re.sub(r"disk_budget.*\n", "", config_path.read_text()))
        harness.run_command("node", "init", "--config", config_path)
        cluster.start_nodes(cluster.nodes)
        cluster.kill_nodes([3])
        for index in range(9):
            cluster.publish_lines(index % 3, harness.generate_lines("order", 300, 20_000))
        time.sleep(2)
        # Like a growing log, the other file also takes the space of the spares that the node removes.
        with (volume_path / "other").open("wb", buffering=0) as file:
            for _ in range(6):
                file.write(
                    bytes(
                        max(
                            0,
                            shutil.disk_usage(volume_path).free
                            - (8 << 20) * ("--control" in sys.argv),
                        )
                    )
                )
                time.sleep(1)
        print("before node 3 returns:", get_status())
        harness.require(not cluster.is_ready(0), "setup: node 0 is not full")
        cluster.start_nodes([3], wait=False)
        harness.wait_until(lambda: cluster.is_ready(3), "setup: node 3 is not ready")
        deadline = time.monotonic() + 20
        while not cluster.is_ready(0):
            harness.require(
                time.monotonic() < deadline,
                f"VIOLATION: 20 s after node 3 has caught up: {get_status()}",
            )
            time.sleep(0.5)
    finally:
        subprocess.run(["umount", "--lazy", volume_path])  # noqa: PLW1510
print("ok")
