"""`expected_sequence` names a number that already has a receipt.

Node 1 is cut off after payments/1, and has lost its quorum. Node 0 certifies payments 2 and 3. A restarted producer gets
SEQUENCE_CONFLICT from node 1 with "next free" number 2. Its new payment there equals the old one, counts as a retry,
and is never delivered. The control has no partition.
"""

import sys

import rivenhall

import harness
import history_support as support

with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = support.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    cluster.publish_lines(1, ["open account"], "--producer", "payments")
    if "--control" not in sys.argv:
        proxy.block_directions(support.list_directions([1], cluster.nodes))
        harness.wait_until(lambda: not cluster.is_ready(1), "node 1 stays ready")
    cluster.publish_lines(
        0, ["pay 100", "pay 200"], "--producer", "payments", "--first-sequence", 2
    )
    client = rivenhall.Client.connect(cluster.directory / "firm-0" / "client.toml")
    try:
        client.create_producer("payments", preferred_node=1).publish(
            "settlement.order", b"pay 100"
        ).wait()
    except rivenhall.RefusedError as error:
        code, sequence = error.code, error.expected_sequence
    receipt = (
        client.create_producer("payments", first_sequence=sequence)
        .publish("settlement.order", b"pay 100")
        .wait()
    )
    harness.require(
        sequence == 4,
        f"{code} has expected_sequence {sequence}; the next free number is 4. "
        f"The new payment got duplicate={receipt.duplicate}",
    )
    print("expected_sequence is 4")
