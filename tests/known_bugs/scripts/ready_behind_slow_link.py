"""A node behind queueing links stays ready however far it is behind.

The queueing delay of each link to node 0 grows by 0.7 s per second while its peers publish. Node 0 then lacks
messages that all peers delivered over 8 s ago. It still reports ready, and so keeps its subscribers. Unlike in
idle_timeout_in_partition, new acks keep arriving, and the state does not end. With --rate-limit the links carry
40 kB/s instead, which shows it in about half of the runs. The control has no delay.
"""

import sys
import time

import harness
import history_support as network
import storage_support as support

MAX_AGE_S = 8
has_rate_limit = "--rate-limit" in sys.argv
with harness.create_cluster(4, 2, start=False) as cluster:
    proxy = network.route_peers(cluster)
    cluster.start_nodes(cluster.nodes)
    incoming = network.list_directions([1, 2, 3], [0], is_two_way=False)
    if has_rate_limit and not support.IS_CONTROL:
        proxy.rates = dict.fromkeys(incoming, 40_000)
    history, ready_ages, deadline = [], [], time.monotonic() + 20
    while time.monotonic() < deadline:
        if not has_rate_limit and not support.IS_CONTROL:
            proxy.delays = dict.fromkeys(incoming, 0.7 * (time.monotonic() + 20 - deadline))
        for node in (1, 2, 3):
            cluster.publish_lines(
                node, harness.generate_lines("order", 60 if has_rate_limit else 1, 2000)
            )
        history.append(
            (
                min(support.get_status(cluster, node)["delivered_count"] for node in (1, 2, 3)),
                time.monotonic(),
            )
        )
        status = support.get_status(cluster, 0)
        age_s = history[-1][1] - next(
            (at for count, at in history if count > status["delivered_count"]), history[-1][1]
        )
        if status["ready"] and age_s > MAX_AGE_S:
            ready_ages.append((round(age_s, 1), status["lag_ms"]))
        time.sleep(0.5)
    harness.require(
        not ready_ages,
        f"node 0 was ready in {len(ready_ages)} samples while over {MAX_AGE_S} s "
        f"behind; the highest (actual lag in s, reported lag_ms): {max(ready_ages, default=0)}",
    )
print("ok")
