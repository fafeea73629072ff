# Bug: follower_never_catches_up

Found by a model developer in the simulator, while looking for the cause of a slow cold start ([packet-loss](packet-loss.md)). It was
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

**Still open.** A model found that the simulator test depends on its seed, 0. With the seeds 1 to 5, the backlog after 28 s is 235, 273, 145, 223
and 12 batches, against a limit of 50. No fix was attempted. `distant_followers_catch_up_with_other_seeds` is expected to fail.
