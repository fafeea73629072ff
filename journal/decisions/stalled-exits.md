# A signer repeats a batch whose exit has stalled

## Problem

In [set 6](../measurements/reference-runs.md), the median subscriber's p99 was 445 to 608 ms, while the median node had confirmed 99% of the sampled batches within 352 ms. The
conclusion had been that over 1% of the messages wait before their batch, and the suspect was C2. **Both were wrong.**

- Three of the four runs logged no throttle at all.
- The stages sample one batch in 257 of every chain, so the few busy chains that set the p99 are a small part of that sample. In the other three runs it did contain such batches.

Joining the runs' message samples by sender gave this. The cells are the percentage of the messages of the four busiest nodes that took over 480 ms to the median subscriber.

| In that second or the next | Defaults, first run | Defaults, last run | `poll_idle_cores`, two runs |
|---|---|---|---|
| No machine of the sender's region is starved | 0.03 | 0.33 | 2.2; 2.7 |
| Another one has lost over 1.3 cores | 2.5 | 2.4 | 1.4; 7.0 |
| The sender's has lost over 1 core | 6.4 | 6.1 | 6.2; 5.1 |
| Both | 14.7 | 7.4 | 17.1; 8.8 |

Those four nodes had about 80% of the slowest 1%. Polling hides steal, so its columns say little.

The delays came in episodes of about half a second, which peaked 300 to 400 ms above the median at every sender. Pauses would not be that uniform, but a repair is. Of the 19 sampled batches that took
over 440 ms, most had reached their own region within 60 ms, except at one starved node, and the distant regions after three one-way delays. A busy chain is striped over all eight exits of its region, so one stalled exit
holds up the whole chain until other regions have pulled that stripe. Its credit lasts for 130 to 400 ms more.

Reading the code showed two ways in which a healthy exit drops a batch too. It takes the push for a response if it has requested that height, as after a delay on its connection from a starved signer. And
a substitute takes it for the copy of a subscription, which all neighbors start after the first repair. How often each happened was not measured.

## Options

| Option | Result |
|---|---|
| A shorter credit | Rejected by reasoning. The batches in flight would still need a repair, and a starved signer would find all its exits late. |
| Fewer stripes | Rejected by reasoning. Node 0 would send 300 MB/s. |
| A second path for every batch | [Measured before](paths-and-parity.md): half as many bytes again across regions, and no gain. |
| **The exit announces each batch back, and the signer repeats an overdue one at the next exit** | Built. It needs no new frame. |

A push is overdue after 50 ms and a local round trip, and only once a later push has been announced, as in TCP's RACK. So a pause of the signer repeats nothing. The exit is then skipped
for 1 s, and at most a third of the neighbors are, which bounds the duplicates. A subscriber of a stripe no longer substitutes for its exit.

## Measurements

`scale_collapse --nodes 64 --skew 1.0 --hot-share 0.11 --seconds 8`, one seed. Cells are the p99 in ms at the median and the 90th percentile node. Without faults the median's seconds are at 335 to 350.

| Faults | Before | After | A timeout of 30 ms | Skipping for 4 s |
|---|---|---|---|---|
| `--pause-rate 1` | 477; 512 | **398; 430** | 387; 422 | 392; 425 |
| `--slow-count 6 --slow-cores 1.1 --fault-seconds 5` | 475; 517 | **411; 473** | 400; 459 | 411; 473 |
| `--pause-rate 0.02 --pause-ms 150` | 351; 385 | 347; 383 | | |
| Only node 0 has 1.2 cores | 347; 377 | 347; 376 | | |

The timeout stayed at 50 ms, because healthy neighbors on real machines took 10 to 50 ms to store a batch. In a region of two nodes the announcements only changed the schedule, so an only exit sends none.

## What stands in the way of 360 ms

- **A starved signer.** It is the larger row above, and the simulator does not reproduce it. In three sampled batches even the signer's neighbors had nothing for about 140 ms. Only the part that went through a repair can have improved.
- A repeated push still costs 55 ms, and a substitute's partners announce instead of pushing, which costs two ticks.
- An exit that lies in its announcements costs a repair and a subscription, as before. A stalled entry delays its own region.

The testbed now prints each sender's part of the slowest 1%, and its latency before and after the batch's timestamp. It cannot split the first part between the client and the node.
