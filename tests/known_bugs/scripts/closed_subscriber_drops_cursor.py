"""The rest of resumed_cursor_not_attached. A restarted application polls for new messages in a `with`
block, and publishes its cancellation. Closing the subscriber removes the stored cursor from the publish.

With `--retry` the cancellation is published inside the block, and only its retry after a reconnection is later.
With `--control` the subscriber stays open.
"""

import contextlib
import sys
import time

import rivenhall

import harness
from clients_support import create_client_proxies, create_peer_proxies

with harness.create_cluster(nodes_per_firm=2, start=False) as cluster:
    proxies = create_peer_proxies(cluster)
    cluster.start_nodes(cluster.nodes)
    profile, client_proxies = create_client_proxies(
        cluster, cluster.directory / "firm-0/client.toml"
    )
    for nodes, proxy in proxies.items():
        proxy.is_paused = 1 in nodes
    cluster.publish_lines(0, ["order"])
    stored_cursor = cluster.read_messages(0, "--count", 1)[0]["cursor"]
    cluster.kill_nodes([0])
    client = rivenhall.Client.connect(profile)
    producer, subscriber = client.create_producer("cancellations"), client.subscribe(stored_cursor)
    with contextlib.nullcontext() if "--control" in sys.argv else subscriber:
        if "--retry" in sys.argv:
            producer.publish("settlement.cancel", b"cancellation")
        with contextlib.suppress(TimeoutError):
            subscriber.read_message(0.2)
    if "--retry" in sys.argv:
        client_proxies[1].close_connections()
    else:
        producer.publish("settlement.cancel", b"cancellation")
    time.sleep(0.5)
    for nodes, proxy in proxies.items():
        proxy.is_paused = 0 in nodes
    producer.flush()
    payloads = [message["payload"] for message in cluster.read_messages(1)]
    harness.require(
        payloads == ["order", "cancellation"], f"VIOLATION: node 1 delivered {payloads}"
    )
print("the order precedes its cancellation")
