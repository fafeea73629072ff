# `liar_supersedes_handovers`: a liar's ordinary reopening stopped its firm (a documented limit)

Found by simulator seed 2000817 at de926719: "P6: producer 3 (shared) has no outcome for number 7, 600s after the last fault".

**Cause.** The liar 9 owns the producer's token, and its sibling 10 takes over its chain 14 times. Each time:

1. Five honest nodes and all three liars ack the handover within 3 ms. Node 9 sends its peers a false ack, so only it has the certificate, and it serves none.
2. Its unmodified replica delivers the handover, and reopens its chain 40 ms later (O6).
3. The three other honest nodes record that announcement before their next ack, which is then no vote. The liars' false timestamps keep them congested, so they ack only every 240 ms.

After 14 handovers, the chain is at its limit of pending batches. This is the limit of O4, that a liar can keep superseding its siblings until a seal. The simulator exempted it only for three named behaviors.

**Change.** The progress check now also exempts a producer whose token is on a liar's chain, if honest nodes have recorded 8 announcements of that liar above the chain's last delivered batch.
That weakens the check by this one case. Announcements of an honest sibling do not count, so a livelock among honest nodes still fails.

Signing a pending vote before recording an announcement would have passed this seed. It was not built, because a liar can announce before the handover has arrived anywhere.

**Related.** Seed 2005277 at that commit has the same congestion at all nine honest nodes of 13. A receipt then takes 10 to 30 s, and a producer has only 48 after 600 s.
