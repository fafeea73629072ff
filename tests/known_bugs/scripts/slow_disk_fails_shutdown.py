"""With 30 ms per disk read and no reading client, SIGTERM takes 20 s and the node exits 1.

The `maintenance` thread keeps reading the log record by record after the stop.

--control  Without the delay, still under strace.
"""

import subprocess
import sys
import time

import rivenhall

import harness

READ_DELAY_MICROSECONDS = 1 if "--control" in sys.argv else 30_000

with harness.create_cluster(4, 2) as cluster:
    producers = [
        rivenhall.Client.connect(cluster.get_path(node, "client.toml")).create_producer(
            f"payments-{node}"
        )
        for node in cluster.nodes
    ]
    for _ in range(100):
        for pending in [
            producer.publish("ledger.order", b"fx firm-1 100") for producer in producers
        ]:
            pending.wait()
    cluster.kill_nodes([0])
    tracer = [
        "strace",
        "-D",
        "-f",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-e",
        "trace=pread64",
        "-e",
        f"inject=pread64:delay_exit={READ_DELAY_MICROSECONDS}",
    ]
    command = harness.build_command("node", "run", "--config", cluster.get_path(0, "node.toml"))
    with cluster.get_path(0, "output.log").open("ab") as log:
        cluster.processes[0] = subprocess.Popen(tracer + command, stdout=log, stderr=log)
    harness.wait_until(
        lambda: all(map(cluster.is_ready, cluster.nodes)), "set-up: a node is not ready", 90
    )
    time.sleep(5)
    process, start_time = cluster.processes.pop(0), time.monotonic()
    process.terminate()
    print(f"status {process.wait()} after {time.monotonic() - start_time:.1f} s")
    harness.require(process.returncode == 0, "BUG: the shutdown fails although the disk responds")
