"""After a disk loss, a node accepts indexes whose MACs were removed, and gives them valid ones.

A variant of altered_archive_index, with an archive that only the new release has written. The first index marks a
cancellation as a copy of its order. With --swap, it swaps them instead. --control only removes the MACs.
With --adopt, the disk stays and the node restarts with --adopt-archive.
"""

import struct
import sys
import time

import diskleads_support as support
import harness
import operator_support
import review_support


def compute_crc32c(content: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def alter_index(body: bytes) -> bytes:
    order_offset, cancellation_offset = (
        body.rindex(bytes([chain, 1, 1, 1, 0, 0, 0, 0])) - 1 for chain in (1, 2)
    )
    order, cancellation = body[order_offset:cancellation_offset], body[cancellation_offset:]
    harness.require(
        len(order) == len(cancellation) and body[order_offset - 1] == 2,
        "setup failed: index format",
    )
    if "--swap" not in sys.argv:
        return body[: cancellation_offset + 11] + bytes([1, 1, 1, 1, 1]) + cancellation[12:]
    return body[:order_offset] + order[:1] + cancellation[1:] + cancellation[:1] + order[1:]


with harness.create_cluster(start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="128MiB")
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(1, ["order"], "--producer", "orders")
    cluster.publish_lines(
        2, ["cancellation"], "--producer", "cancellations", "--requires", "firm-1/orders/1"
    )
    cluster.run_client(0, "subscribe", "--count", 2)
    cluster.kill_nodes(cluster.nodes)
    review_support.start_archiving_cluster(cluster, f"file://{cluster.directory}/archive")
    harness.wait_until(
        lambda: support.get_chunk_count(cluster), "setup failed: no chunk is uploaded"
    )
    cluster.publish_filler(3, 5000)
    review_support.wait_until_deleted(cluster)
    operator_support.wait_until_archived(cluster, 0)

    for path in cluster.directory.glob("archive/*/node-0/chunks/000/000/*"):
        content, key = path.read_bytes(), str(path.relative_to(cluster.directory / "archive"))
        # The tag, the MAC, the ID and two counts.
        body = content[24 + 69 :] if content[24] == 0 else content[24:]
        if path.stem == "001" and "--control" not in sys.argv:
            body = alter_index(body)
        checksum = compute_crc32c(key.encode() + content[8:12] + body)
        path.write_bytes(content[:12] + struct.pack("<IQ", checksum, len(body)) + body)
    if "--adopt" in sys.argv:
        operator_support.stop_node(cluster, 0)
        operator_support.start_node(cluster, 0, "--adopt-archive")
    else:
        operator_support.restore_backup(cluster, 0, None)
    time.sleep(2)
    result = cluster.run_client(0, "subscribe", "--idle-timeout", "2s", check=False, timeout_s=20)
    payloads = [it["payload"] for it in harness.parse_records(result) if it["subject"] != "filler"]
    expected = ["order", "cancellation"][: len(payloads) if result.returncode else 2]
    status = review_support.get_status(cluster, 0)
    print(result.returncode, payloads, review_support.get_error(result), status["archive"])
    harness.require(
        payloads == expected,
        f"VIOLATION: a replay exits with {result.returncode} and shows {payloads}; "
        f"archive error={status['archive']['error']}, warnings={status['warnings']}",
    )
