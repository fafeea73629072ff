# Independent checks of takeovers

A model tester that wrote none of the code ran [takeovers](../decisions/takeovers.md) on real processes, and checked the clients' records against the
[guarantees](../../docs/usage/guarantees.md). It found no lost receipt, fork, wrong order, repeat or foreign ID. It found five problems of availability.

All nodes shared one machine with other work, at load averages of 20 to 200 on 32 cores. TCP proxies added delay and cuts. The *early build* has
a23ca3f and lacks 3ee8c05. The first runs on 5370518 still used its Python client. Nothing after 70f444e was run. Of the tester's scripts, only that of finding 4 is in this repository.

## Findings

| | Symptom | State |
|---|---|---|
| 1 | After four takeovers, a sibling died between its announcement and its handover. The healthy node then refused every publish for 32 s, and next for 64 s, because its own chain had a backoff too. 5fc7d67 took at most 2.8 s. | Fixed in b7366cd: at most 3.1 s in 21 such failures |
| 2 | An idle, healthy sibling was taken over. The other node had 30% of its producer limit, and expired an unnamed producer 20 s earlier. | Fixed in b7366cd, and retested |
| 3 | A superseded node refuses all publishes until it has delivered the handover, and so its backlog. Behind links of 300 KB/s it refused for all of 15 s; 5fc7d67 gave a receipt after 8 s. | Remains; the guarantees now say so |
| 4 | A producer that moves between disconnected siblings starts a takeover every few seconds. | [Open](../bugs/moving_producer_repeats_takeovers.md) |
| 5 | Since 3ee8c05, a failover within 30 s of another is slower, also from a node that is paused or cut off. Three pauses 10 s apart took 1.5, 2.1 and 3.1 s, against 1.5, 1.1 and 1.1 s. | Remains; it is the [client's](../../docs/usage/client.md#publishing) damping of overload |

## Failover times

The longest wait for a receipt of a named producer with the firm's profile, with four nodes and round trips of 40 ms. The faults followed each other in this order, 10 s
apart. The columns ran at the same time, once each and the last one twice, at a load average of 29. The other firm waited at most 0.11 s.

| Fault of the producer's node | 5fc7d67, early client, s | 5fc7d67, client of 6521801, s | 70f444e, early client, s | 70f444e, client of 6521801, s |
|---|---|---|---|---|
| Killed | 1.4 | 1.4 | 0.6 | 0.7; 0.7 |
| Paused | 1.5 | 1.1 | 1.1 | 1.5; 1.5 |
| Cannot send to its peers | 3.1 | 5.1 | 3.1 | 5.1; 5.1 |
| Cannot receive from them | 3.1 | 6.1 | 3.1 | 6.1; 6.1 |
| Neither | 3.1 | 4.6 | 3.1 | 4.6; 4.6 |

As a first fault, a cut in either direction took 3.1 s with the new client too. So only a kill is faster than at 5fc7d67, and a cut from the peers misses the goal of 2 s.
If the client's link is cut as well, the early client took 1.1 to 1.7 s at round trips of 120 ms, and 5.3 to 6.3 s if the host could still send. Both releases were alike there.

## Runs

| Check | Builds | Result |
|---|---|---|
| 13 fault campaigns of 75 s with 4 to 7 nodes, raw gRPC, Python and command-line clients, and about 50 checked promises. Ten aimed at one firm, and killed, paused or cut nodes just after their announcements. | Early, 5370518, 6521801, 70f444e | No violation, in over 250 takeovers and reopenings |
| `tests/promises`, seeds 9301 to 9304, two with small disks | 5370518, 70f444e | Pass |
| Two instances compete for 2,880 numbers around pauses, cuts and kills, in firms of two and three | 5370518, 6521801 | One content each |
| 110 upgrades from 5fc7d67 in the middle of a recovery, a fork, a closing or unsent batches | Early, 5370518, 6521801, 70f444e | All converged with every receipt |
| The superseded node returns with unsent batches, or an old, restored or empty disk; both siblings restart; a snapshot ends at a handover | Early to 70f444e | Pass. An abandoned node with an empty disk needed `--rejoin`, as documented |
| `repeat_takeovers` and `fork_handover`, 10 runs, 8 of them with disk losses | Early to 70f444e | Other firms waited at most 0.2 s, or 1.8 s if their own node lost its disk. A fork stopped the victim |
| Certificates of 663 messages around two takeovers; evidence of a forked handover | 5370518 | All verify; only the signer is accused |
| Four nodes on one contended core, with receipts after up to 17 s; a node that is paused 90% of the time | Early to 70f444e | No takeover |
| Round trips of 0.9 s with a pause and a disk loss | 5370518, b7366cd | One takeover per fault |
| Round trips of 1.8 and 2.6 s, beside a cut between siblings | b7366cd | Named producers were refused (`slow_link_blocks_named_producers`), and healthy nodes were taken over repeatedly |
| The scenarios `partition`, `disk-loss` and `power-loss` | 5370518 | Pass |

No node log of the campaigns or the tester's own scripts had a panic or a failed order check. Not run: more than 7 nodes, separate machines, simulator seeds and mutants.

The 113 scripts that reproduce earlier bugs ran three times. None has a set-up that the new design makes impossible.

| Build | Pass | Failures |
|---|---|---|
| Early | 110 | `proxy_certificate_ends_clients`, `slow_dns_blocks_clients` and `reconnect_storm_never_ends`, as at 5fc7d67 |
| 6521801 | 112 | `reconnect_storm_never_ends`: 91 of 600 subscribers exited, at a load average of about 150. At 5370518 it was 80, and on the early build 599 |
| 70f444e | 113 | None. That script ran on a less loaded machine, so it may still fail on a busy one |

Of nine scripts of known bugs, two passed on 5370518: `fingerprints_block_small_node`, and `returning_node_waits_for_waiting_consumer` without `--lost-disk`. One run does not show that the first is fixed.

## Changed tests

The verdicts come from reading the diffs; no mutant was run.

| Change | Verdict |
|---|---|
| 0b5d7e4: two tests expect the other copy of a message | As strict. Each still compares the exact list, and either copy is correct |
| 0b5d7e4: two expected panics became tests; `run_until_archived` rereads the position | Stricter |
| a23ca3f: `republishing.rs` and `d6_batch_that_is_dropped_during_the_check_is_not_copied` are deleted | They covered copies, which are deleted. One also checked the shown order when an opening certifies other content under used numbers; the tester saw no direct replacement of that case |
| a23ca3f: the tests of closing moved to `forks.rs` | As strict, and also without the restart |
| a23ca3f: the lease tests drop announcements, and a D4 test ends before the takeover | As strict for the paths that they name. `takeovers.rs` covers the others |
| a23ca3f: `d6_sibling_that_never_opens_its_incarnation_blocks_no_producer` allows 3 s, and `d6_opening_that_only_the_sibling_receives_blocks_no_producer` 9 s | Weaker than the earlier 2 s. The first follows from the timeout of O5. The second publishes only after 8 s, so it no longer bounds how long a waiting producer is blocked |
| a23ca3f: the simulator exempts a fenced batch from D6 | Sound, because it also requires that the batch is not delivered |
| a23ca3f: the simulator exempts the firm of a liar that has used takeovers from progress, and after a fork from the check of acked numbers | Weaker, as the new guarantee allows. It also hides a firm that stays stopped after its liar has stopped |
| 4433de2: `unsent_batch_two_contents` waits for the lease | Still shows the bug |
| 3c37daa: the flooded slow node has less CPU; c3954ef: a cache test fixes its intervals | As strict |
| 3ee8c05: three client tests expect no immediate failover | They follow the new policy, which `overload.rs` covers. No test noticed finding 5 |
| c021abc: the test of a failed writeback is replaced | It covered two syncs of one file, which no longer occur |
| f10bf22: exchanged round trips may cost 2% more acks, instead of saving 5% | Weaker. The mechanism that saved them is deleted, and the bound on the p99 stays |
| 947bbf4: `local-128.toml` has 200 instead of 500 messages a second | Weaker; the tester ran neither |
