"""The rest of listen_change_blocks_revocation. If one listener moves to the port that another
listener of the same node leaves, every SIGHUP fails although `node check` succeeds, and a revoked client still publishes.

--control has a pending change of storage.disk_budget instead.
"""

import signal
import sys

import harness

with harness.create_cluster(start=False) as cluster:
    firm_directory, log_path = cluster.directory / "firm-0", cluster.get_path(0, "output.log")
    harness.run_command(
        "client", "issue", "--dir", firm_directory, "payments", "--publish", "settlement.>"
    )
    cluster.start_nodes(cluster.nodes)
    publish = (
        "publish",
        "--profile",
        firm_directory / "client-payments/client.toml",
        "--subject",
        "settlement.order",
        "--lines",
    )
    harness.run_command(*publish, stdin=b"pay 100")
    if "--control" in sys.argv:
        cluster.configure_nodes([0], disk_budget="30GiB")
    else:
        cluster.configure_nodes(
            [0],
            grpc=f"127.0.0.1:{cluster.base_port + 2}",
            http=f"127.0.0.1:{cluster.base_port + 1}",
        )
    harness.run_command("client", "revoke", "--dir", firm_directory, "payments")
    # The two ExecReload commands of the systemd unit.
    harness.run_command("node", "check", "--config", cluster.get_path(0, "node.toml"))
    cluster.signal_nodes([0], signal.SIGHUP)
    harness.wait_until(lambda: "configuration" in log_path.read_text(), "the reload is not logged")
    result = harness.run_command(*publish, stdin=b"pay 999", check=False)
    harness.require(
        result.returncode,
        f"VIOLATION: the revoked client got a receipt; the node logged: "
        f"{log_path.read_text().splitlines()[-1]}",
    )
print("ok")
