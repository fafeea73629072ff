"""One firm's named producers stop every firm with DISK_FULL, at half of its producer limit.

The budget is 80 MiB, above the minimum of 68 MiB, and nobody holds a message. Firm 0 publishes one empty message under
each of up to 600,000 names, which takes about 80 s. With --control, it uses 900 names for as many messages.
"""

import sys
import time

import harness
from reports_support import SERVICE, Connection, encode_field

GROUP_LENGTH = 900
is_control = "--control" in sys.argv


def encode_request(index: int) -> bytes:
    name_index, sequence = (
        (index % GROUP_LENGTH, index // GROUP_LENGTH + 1) if is_control else (index, 1)
    )
    return (
        encode_field(1, f"order-{name_index}")
        + encode_field(2, sequence)
        + encode_field(3, encode_field(1, "orders"))
    )


with harness.create_cluster(start=False) as cluster:
    cluster.configure_nodes(cluster.nodes, disk_budget="80MiB", discard_unread_messages=True)
    if (
        harness.run_command(
            "node", "check", "--config", cluster.get_path(0, "node.toml"), check=False
        ).returncode
        != 0
    ):
        print("the node refuses this budget")
        sys.exit(0)
    cluster.start_nodes(cluster.nodes)
    connection = Connection(cluster, 0)
    for first_index in range(0, 600_000, GROUP_LENGTH):
        indexes, deadline = (
            list(range(first_index, first_index + GROUP_LENGTH)),
            time.monotonic() + 10,
        )
        while indexes and time.monotonic() < deadline:
            calls = [
                connection.encode_call(SERVICE + "Publish", encode_request(index), True)
                for index in indexes
            ]
            connection.socket.sendall(b"".join(frames for _, frames in calls))
            while len(connection.ended) < len(calls):
                connection.read_frame()
            connection.ended.clear()
            # A response that starts with field 1 has receipts.
            indexes = [
                index
                for index, (stream_id, _) in zip(indexes, calls)  # noqa: B905
                if connection.responses.pop(stream_id, b"")[5:6] != b"\x0a"
            ]
            time.sleep(0.5 * bool(indexes))
        if indexes:
            break
    result = cluster.run_client(
        3, "publish", "--subject", "orders", "--timeout", "10s", check=False
    )
    harness.require(
        result.returncode == 0,
        f"after {first_index} producers of firm-0, firm-3 cannot publish: "
        f"{result.stderr.decode().strip()}",
    )
print("firm-3 can publish")
