"""A subscription ends if its node restarts right after sending an added node's first message.

The subscriber's committee file lacks node 4. The subscriber is paused until node 0 has sent that
message and has been killed, so its request for the history fails. With --control, node 3 sends it.
"""

import json
import shutil
import signal
import subprocess
import time

import harness
from operator_support import IS_CONTROL, get_status, start_node

NODE_DOWNTIME_S = 4


def change_committee(*flags):
    epoch, proposal = get_status(cluster, 1)["epoch"], cluster.directory / "proposal.toml"
    cluster.run_client(1, "committee", "propose", *flags, "--output", proposal)
    for firm in firms:
        harness.run_command(
            "committee", "approve", "--dir", firm, "--output", firm / "approval.toml", proposal
        )
    cluster.run_client(1, "committee", "submit", *(firm / "approval.toml" for firm in firms))
    harness.wait_until(lambda: get_status(cluster, 1)["epoch"] > epoch, "setup: no new epoch")


with harness.create_cluster(5, start=False) as cluster:
    firms = [cluster.directory / f"firm-{node}" for node in cluster.nodes]
    committee = cluster.directory / "committee.toml"
    committee.unlink()
    members = [firm / "member.toml" for firm in firms]
    harness.run_command("committee", "assemble", "--output", committee, *members[:4])
    for node in cluster.nodes:
        shutil.rmtree(cluster.get_path(node, "data"))
    for node in range(4):
        harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
    cluster.start_nodes(range(4))
    cluster.publish_lines(0, ["first"])

    profile = cluster.get_path(0, "client.toml")
    command = harness.build_command("subscribe", "--profile", profile, "--count", 2)
    subscriber = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        subscriber.stdout.readline()
        change_committee("--add-learner", members[4])
        cluster.run_client(1, "committee", "fetch", "--output", committee)
        start_node(cluster, 4, wait=False)
        change_committee("--promote", 4)
        harness.wait_until(lambda: cluster.is_ready(4), "setup: node 4 is not ready")

        subscriber.send_signal(signal.SIGSTOP)
        cluster.publish_lines(3 if IS_CONTROL else 4, ["second"])
        cluster.read_messages(0)
        cluster.kill_nodes([0])
        subscriber.send_signal(signal.SIGCONT)
        time.sleep(NODE_DOWNTIME_S)
        start_node(cluster, 0)
        output, error = subscriber.communicate(timeout=60)
    finally:
        subscriber.kill()
    harness.require(subscriber.returncode == 0, f"VIOLATION: {error.decode()}")
    harness.require(json.loads(output)["payload"] == "second", f"unexpected output {output!r}")
