# Checks of tokens on real processes

A model tester that had not written [tokens](../decisions/tokens.md) or [takeovers](../decisions/takeovers.md) measured them and tried to break them. The scripts are in `experiments/ownership`.

## Latency across regions

`measure_latency.py` runs 8 nodes of 4 firms, one per region, behind proxies with the delays of `data/regions.toml`. Siblings are 18 to 312 ms apart, and clients have no delay. Each firm
publishes 50 messages a second meanwhile. A figure is the time from a line's input to its receipt, in ms: the median, and the maximum in parentheses, for each of three runs.

The nodes and the proxies shared two cores, on a machine with a load average of 60 to 120 on 32 cores. dbc422a1 was built with the `simulation` profile. The runs overlapped
in time and did not strictly alternate, so differences below about 20% mean nothing.

| Case (samples per run) | 5fc7d67 | dbc422a1 | Goal |
|---|---|---|---|
| Sporadic named producer (96) | 524 (953); 478 (599); 426 (647) | 513 (700); 464 (916); 427 (542) | As unnamed: met |
| Sporadic unnamed producer (96) | 515 (736); 481 (625); 430 (608) | 516 (755); 451 (846); 425 (580) | |
| Planned move, with the command's start (32) | 928 (1,893); 655 (1,023); 640 (1,068) | 1,451 (1,884); 966 (1,482); 1,003 (2,154) | 1,000: missed |
| Killed node (4) | 2,657 (2,916); 2,439 (3,149); 2,406 (2,635) | 1,832 (2,027); 1,603 (2,174); 1,730 (2,105) | 2,000: met, except at the slowest firm |
| Paused node (4) | 2,544 (2,887); 2,391 (2,410); 2,508 (2,824) | 3,016 (3,336); 2,500 (2,547); 2,562 (2,616) | 2,000: missed |
| Node cut off from its peers (4) | 4,653 (4,890); 4,547 (4,590); 4,603 (4,839) | 3,386 (3,514); 3,080 (3,297); 3,327 (3,435) | 2,000: missed |
| Node that can only receive (4) | 5,841 (5,973); 5,699 (5,832); 5,763 (5,770) | 3,760 (3,918); 4,313 (4,334); 4,304 (4,551) | 2,000: missed |
| Rolling restart, each firm's longest wait (4) | 2,828 (2,865); 2,655 (2,671); 2,930 (2,969) | 1,018 (1,145); 942 (960); 908 (960) | 800: missed |

- **A move is slower than in the release.** It takes two certifications in a row, and one took 430 to 510 ms here. A reservation took one round trip to the sibling.
- **The release's sporadic named producers were not slower** in this set-up, so it does not reproduce the 710 against 457 ms that motivated that goal.
- **A pause or a cut costs 0.8 to 2.7 s more than a kill.** That is probably the client's detection, since the takeover is the same. It was not traced.
- Before a stopping node transferred its tokens (dab7287), the rolling restart took 2,139 (2,413) in one run.

## The same after faster detection

Two changes came later. The 500 ms of silence before a takeover now count from the first delivery that the sibling has not acked, instead of from the request for its token. And a producer
leaves a lagging node once its whole cursor is unchanged for one probe, instead of its own chain for two.

The same script ran three times, with both builds side by side on three cores each, at a load average of 50 to 100. Cells are the medians in ms. The newer build had the `simulation` profile.

| Case | de926719 | aee91912 | Goal |
|---|---|---|---|
| Sporadic named producer | 362; 398; 344 | 373; 413; 367 | As unnamed: met |
| Sporadic unnamed producer | 371; 403; 351 | 370; 420; 361 | |
| Planned move, with the command's start | 721; 1,178; 1,018 | 758; 1,200; 975 | 1,000: met in two runs |
| Killed node | 1,584; 1,854; 1,443 | 1,561; 1,714; 1,460 | 2,000: met; the worst sample was 2,260 |
| Paused node | 2,430; 2,523; 2,481 | 2,293; 2,342; 2,321 | 2,000: missed |
| Node cut off from its peers | 3,197; 2,970; 2,956 | 2,623; 1,991; 2,542 | 2,000: missed in two runs |
| Node that can only receive | 4,352; 4,037; 4,165 | 3,436; 3,115; 3,168 | 2,000: missed |
| Rolling restart | 1,161; 719; 808 | 1,089; 726; 856 | 800: met in one run |

What stands in the way, by the constants and not by a trace:

- **A move or a restart** is two certifications in a row, of 350 to 420 ms each. The rest followed the machine's load on both builds.
- **A pause** takes the client 1 s to detect, and the takeover and the message take over 1 s more. I had expected to gain 500 ms and gained 160. Probing after 250 ms would still miss the goal, and
  would make a node probe all its peers for every sporadic publish.
- **A cut** shows only as a lag of 1.25 s, which a busy healthy node must not reach. A node that can still receive keeps delivering other chains, so it needs three probes, as a starved one does.

## A million names for one firm

`lookup_latency fill PROFILE firm-0 1000000 1` at 9b12e291, with `name_quotas = { firm-0 = 1000000 }`: 4 nodes of 2 firms in one region, on 6 cores at a load average of 65. One run.

| Step | Result |
|---|---|
| A million named producers, one message each | 81 s. Nodes peaked at 467 to 539 MiB, and one stored 230 MiB. |
| One more name | A final `LIMIT_REACHED` that names the limit, after 0.1 s |
| A producer moves to the sibling | 0.17 s, with the command's start |
| The owner of all others is killed, and one continues | 0.74 s |
| That node restarts, until it answers a retry | 12.5 s, of which about 12 s passed while it opened its log; not profiled |

## Two messages under one number

In `race_numbers.py`, each node of two firms runs two instances of the same producers, with unique lines, and keeps creating new names that its siblings also try. For 45 s, nodes are
killed, stopped, paused, cut off in either direction or from their siblings, emptied, restored from a backup, or all killed at once. Half of the seeds have 16 MiB disks and delete their history.

Live subscribers on every honest node feed the check. Each number has one message and no gap, each receipt names that message, no refused line is delivered, and no honest node's ID
is on a line that it did not get. Afterwards each firm without a liar must publish through each of its nodes.

| Commit | Seeds | Result |
|---|---|---|
| dab7287 | 1 to 17, with lines of 500 bytes | No violation |
| 3cfedf2 | 18 to 41 | No violation |
| 0db5919a | 42 to 57 | No violation |

Seeds 2 to 41 had 75,158 receipts, 32,350 refused lines and 522 faults, of which 104 were empty disks or backups. In 20 of them, a sibling lied in up to three ways. The check itself was not
tested against a mutant, and no seed changed the committee.
