"""A producer that restarts at its correct number gets a final SEQUENCE_GAP with a used "next free" number.

payments/1 has a receipt from node 0, which then crashes. Node 1's peer links are delayed. The application continues at
`expected_sequence`, and its second, equal payment counts as a retry. With `--control` the links are not delayed.
"""

import sys

import rivenhall

import harness
from clients_support import create_peer_proxies

with harness.create_cluster(nodes_per_firm=2, start=False) as cluster:
    proxies = create_peer_proxies(cluster)
    cluster.start_nodes(cluster.nodes)
    for nodes, proxy in proxies.items():
        proxy.is_paused = 1 in nodes and "--control" not in sys.argv
    cluster.publish_lines(0, ["pay 100"], "--producer", "payments")
    cluster.kill_nodes([0])
    client, refusal = rivenhall.Client.connect(cluster.directory / "firm-0/client.toml"), None
    try:
        # The command line's default for a firm with two nodes.
        producer = client.create_producer(
            "payments", first_sequence=2, dependency_timeout=2.5, timeout=8
        )
        producer.publish("settlement.order", b"pay 100").wait()
    except rivenhall.PublishError as error:
        refusal = error
    for nodes, proxy in proxies.items():  # noqa: B007
        proxy.is_paused = False
    if refusal:
        producer = client.create_producer("payments", first_sequence=refusal.expected_sequence)
        producer.publish("settlement.order", b"pay 100").wait()
    payment_count = len(cluster.read_messages(2))
    harness.require(
        payment_count == 2, f"{payment_count} of 2 payments are delivered after: {refusal}"
    )
print("both payments are delivered")
