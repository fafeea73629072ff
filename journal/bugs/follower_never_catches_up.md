# Bug: follower_never_catches_up

Found by a model developer in the simulator, while looking for the cause of a slow cold start ([packet-loss](../decisions/packet-loss.md)). It was
not reproduced on real processes.

**Symptom.** After a burst or an outage, a follower far from a busy sender stayed behind although its links had twice the capacity
that the load needed.

```sh
cargo run --profile simulation -p rivenhall-simulation --example relay_latency -- --nodes 12 --seconds 30 \
    --regions singapore,sydney,oregon,sao-paulo --hot-payload-bytes 300000 --burst-factor 4 --burst-seconds 2
```

**Causes.**

1. A chain has one fetch at a time, of at most 4 MiB: 12.7 MB/s at 330 ms, against a load of 15. Ranges come from several peers at
   once, but did not start while a range's worth of stored batches was uncertified. That was checked right after each response,
   which has two ranges' worth. One node thus stored 42 batches a second of 50, and its p99 had reached 9.7 s in second 21.
2. A follower requested ranges only two steps ahead, about 1.2 s of the load. The first of them waited about a second in one peer's
   queue, so the follower gained nothing.

**Fix.** A follower starts ranges if it lacks four batches for each uncertified one, and requests them at least 5 s ahead. With the
first change alone, the command above has a p99 of 363 ms from second 19 on.

| Lookahead, with the first change | Backlog in batches, 16 s and 28 s after an outage of 4 s |
|---|---|
| 2 steps | 266; 284 |
| 4 steps | 145; 121 |
| 8 steps, about 5 s | 59; 8 |

**Tests.** `r5_follower_requests_ranges_although_a_range_of_its_batches_is_uncertified` has a mutant.
`distant_followers_catch_up_with_a_sender_that_is_faster_than_one_fetch` fails with the old lookahead, at a final backlog of 208
batches instead of 13. Both were seen failing. The second passes without the first change, which only the first test covers.

**Cost.** Such a start downloads the uncertified batches again. A follower with a short lag uses more of its existing window for ranges.

## Third cause: one peer got most ranges

A model found that the simulator test depended on its seed, 0. With the seeds 1 to 5, the backlog after 28 s was 235, 273, 145, 223
and 12 batches, against a limit of 50.

**Cause.** The scheduler assumed that a peer sends 25 MB/s at any distance, and charged every connection without a feed one more round trip.
So the first eight ranges of each window went to one peer, whose connection carries 12.7 MB/s, and later ranges could not be delivered before
them. That peer's responses took 2 s, and the others' 330 ms. Its queue counted as this node's own congestion, so it was not penalized.

**Fix.** The choice of a peer adds one round trip for each 4 MiB that is already requested from it.

| Backlog after 28 s | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| No extra round trip for bulk requests | 10 | 9, but 94 a second earlier | 12 | 12 |
| The same only while others are outstanding | 12 | 118 | 11 | 11 |
| **A round trip per 4 MiB** | 13 | 10 | 14 | 11 |

**Test.** `distant_followers_catch_up_with_other_seeds` failed before, and is no longer expected to. With the seeds 0 to 12, the backlog stays
below 50 from second 14 to 21 on. With four of them it first pauses near 100 for 3 to 5 s. In the one that was traced, a follower
used single fetches until it was far enough behind for ranges again.

**Cost.** A backlog uses connections in slow start sooner. The limit is an estimate: with larger TCP buffers, requests are spread earlier than necessary.
