"""Helpers for the storage scripts: small budgets and background clients."""

import json
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import harness

IS_CONTROL = "--control" in sys.argv
# With these limits, the minimum disk_budget is 2.5 MiB per node.
SMALL_LIMITS = {
    "max_payload_bytes": 128 << 10,
    "max_batch_bytes": 256 << 10,
    "range_bytes": 256 << 10,
    "window_batches": 128,
}
clients: list[subprocess.Popen[bytes]] = []


@contextmanager
def create_cluster(
    node_count: int = 4,
    limits: dict[str, int] | None = None,
    nodes_per_firm: int = 1,
    **settings: object,
) -> Iterator[harness.Cluster]:
    """Yield a cluster whose nodes are not started. `settings` replace values in every node.toml."""
    with harness.create_cluster(node_count, nodes_per_firm, start=False) as cluster:
        cluster.configure_nodes(cluster.nodes, **settings)
        path = cluster.directory / "committee.toml"
        for key, value in (limits or {}).items():
            path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))
        for node in cluster.nodes if limits else ():
            shutil.rmtree(cluster.get_path(node, "data"))
            harness.run_command("node", "init", "--config", cluster.get_path(node, "node.toml"))
        try:
            yield cluster
        finally:
            stop_clients(clients)
            kill_nodes(cluster, list(cluster.processes))


def start_node(
    cluster: harness.Cluster, node: int, *flags: str, wrapper: Iterable[str] = ()
) -> None:
    command = harness.build_command(
        "node", "run", "--config", cluster.get_path(node, "node.toml"), *flags
    )
    with cluster.get_path(node, "output.log").open("ab") as log:
        cluster.processes[node] = subprocess.Popen([*wrapper, *command], stdout=log, stderr=log)


def kill_nodes(cluster: harness.Cluster, nodes: Iterable[int]) -> None:
    """Unlike Cluster.kill_nodes, accept a node that has exited."""
    stop_clients([cluster.processes.pop(node) for node in nodes])


def stop_clients(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def get_status(cluster: harness.Cluster, node: int) -> harness.Record:
    return json.loads(cluster.run_client(node, "status", "--json").stdout)
