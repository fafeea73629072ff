"""A wrong wall clock deletes replay history long before replay_retention (here 100 s).

By default, node 0 restarts with a clock that is one hour ahead. With --behind, its clock is one hour behind while it
writes, and is correct from before the restart. The control has a correct clock.
"""

import sys
import time

import harness
import known_support
import storage_support as support

offsets_s = (0, 0) if support.IS_CONTROL else (-3600, 0) if "--behind" in sys.argv else (0, 3600)
with support.create_cluster(
    4, disk_budget="128MiB", replay_retention="100s", discard_unread_messages=True
) as cluster:
    clock = known_support.WallClock(cluster.directory)
    cluster.start_nodes([0], wait=False, env=clock.environment)
    cluster.start_nodes([1, 2, 3])
    clock.set_offset(offsets_s[0])
    time.sleep(24 if offsets_s[0] else 12)
    start_time = time.monotonic()
    cluster.publish_filler(1, 15_000)
    time.sleep(3)
    clock.set_offset(offsets_s[1])
    cluster.kill_nodes([0])
    cluster.start_nodes([0], env=clock.environment)

    def is_deleted(node):
        return (
            cluster.run_client(
                node, "subscribe", "--count", 1, check=False, timeout_s=10
            ).returncode
            == 1
        )

    support.poll_until(lambda: is_deleted(0), 25)
    age_s = time.monotonic() - start_time
    counts = [len(cluster.read_messages(node, "--from", "earliest")) for node in (0, 1)]
    harness.require(
        counts[0] == 15_000, f"after {age_s:.0f} s of 100 s, nodes 0 and 1 serve {counts} messages"
    )
print("ok")
