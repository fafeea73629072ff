"""`subscribe --from earliest` fails in an archive outage, although a sibling has the same history.

Both nodes of the firm have deleted the first messages. Node 0 then starts with a new archive whose store does not respond.
With --control it has no archive.
"""

import socket

import harness
from operator_support import IS_CONTROL, set_archive, start_node, stop_node

listener = socket.create_server(("127.0.0.1", 0))
options = {
    "endpoint": f"http://127.0.0.1:{listener.getsockname()[1]}",
    "allow_http": "true",
    "region": "test",
    "access_key_id": "test",
    "secret_access_key": "test",
}
with harness.create_cluster(nodes_per_firm=2, start=False) as cluster:
    cluster.configure_nodes(
        cluster.nodes, disk_budget="128MiB", discard_unread_messages=True, replay_retention="0s"
    )
    cluster.start_nodes(cluster.nodes)
    cluster.publish_filler(2, 3000)
    harness.wait_until(
        lambda: all(
            cluster.run_client(n, "certificate", "get", "2:1", check=False).returncode
            for n in (0, 1)
        ),
        "setup: no deletion",
    )
    cluster.publish_lines(2, ["order"])
    stop_node(cluster, 0)
    if not IS_CONTROL:
        set_archive(cluster, 0, "s3://bucket/archive", **options)
    start_node(cluster, 0)
    profile = cluster.directory / "firm-0/client.toml"
    flags = ["--from", "earliest", "--idle-timeout", "1s"]
    result = harness.run_command(
        "subscribe", "--profile", profile, *flags, check=False, timeout_s=60
    )
    harness.require(result.returncode == 0, f"VIOLATION: {result.stderr.decode()}")
