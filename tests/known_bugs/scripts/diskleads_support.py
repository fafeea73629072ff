"""Helpers for the scripts that test an archive."""

import time

import harness
import review_support


def get_chunk_count(cluster: harness.Cluster) -> int:
    return review_support.get_status(cluster, 0)["archive"]["chunk_count"]


def publish_chunk(cluster: harness.Cluster, node: int, lines: list[str], *flags: object) -> None:
    """Publish `lines`, and wait until node 0 has uploaded another chunk."""
    chunk_count = get_chunk_count(cluster)
    cluster.publish_lines(node, lines, *flags)
    harness.wait_until(
        lambda: get_chunk_count(cluster) > chunk_count, "setup failed: no chunk is uploaded"
    )


def restart_archiving_node(cluster: harness.Cluster) -> None:
    cluster.kill_nodes([0])
    cluster.start_nodes([0])
    time.sleep(2)
