"""A recovering node without a quorum answers from its incomplete log instead of refusing temporarily.

Node 0 issues the receipts of payments 1 to 3, and is restored from a backup that has only payment 1. Its peers are down.
With --control, one is down, so that node 0 is still recovering but has a quorum.
"""

import os
import shutil
import subprocess
import sys
import time

import harness

os.environ.setdefault("RIVENHALL_LOG", "off")  # Keeps the result on the last line.
from rivenhall import Client, PublishError

with harness.create_cluster() as cluster:
    data_directory, backup_directory = cluster.get_path(0, "data"), cluster.get_path(0, "backup")
    cluster.publish_lines(0, ["pay 1"], "--producer", "payments")
    cluster.kill_nodes([0])
    subprocess.run(["cp", "--archive", data_directory, backup_directory], check=True)
    cluster.start_nodes([0])
    cluster.publish_lines(0, ["pay 1", "pay 100", "pay 3"], "--producer", "payments")
    cluster.kill_nodes([0, 3] if "--control" in sys.argv else cluster.nodes)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    with cluster.get_path(0, "output.log").open("ab") as log:
        command = harness.build_command(
            "node", "run", "--restored", "--config", cluster.get_path(0, "node.toml")
        )
        cluster.processes[0] = subprocess.Popen(command, stdout=log, stderr=log)
    harness.wait_until(lambda: cluster.fetch_page(0, "/livez"), "node 0 does not start")
    time.sleep(3)
    client = Client.connect(cluster.get_path(0, "client.toml"))

    def publish_payment(sequence, payload, timeout_s=2):
        try:
            producer = client.create_producer(
                "payments", first_sequence=sequence, timeout=timeout_s
            )
            return producer.publish("settlement.order", payload).wait()
        except PublishError as error:
            return error

    print(
        f"retry of 1: {publish_payment(1, b'pay 1')!r}\nretry of 2: {publish_payment(2, b'pay 100')!r}"
    )
    error = publish_payment(1, b"pay 100")
    print(f"new content under 1: {error!r}")
    if error.root_code == "SEQUENCE_CONFLICT" and error.expected_sequence in (2, 3):
        cluster.start_nodes(set(cluster.nodes) - set(cluster.processes))
        receipt = publish_payment(error.expected_sequence, b"pay 100", 20)
        harness.require(
            False,
            f"the recovering node answered {error.root_code} with the next free number "
            f"{error.expected_sequence}, although it issued receipts up to 3; a new payment under "
            f"that number gets {receipt!r}",
        )
print("the recovering node named no used number as free")
