# Searches of the membership models

The output of `cargo run --release -p rivenhall-membership-model`, on one core of a loaded machine. A mutation is `ok` if it
finds a violation, whose trace follows. [Membership changes](../decisions/membership.md) explains the models.

## succession

```text
ok succession/exhaustive/four: 3309868 states, 6 s
ok succession/random/five: 3582508 states, 3 s
ok succession/random/seven: 4273258 states, 5 s
ok succession/random/seven-one-liar: 4973886 states, 7 s
ok succession/mutation/ApproveTwice/four: 38106 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, Approve { attempt: 1, proposal: 1, firm_count: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 2 }, Accept { node: 1, attempt: 2, proposal: 1 }, RecordAttempt { node: 0, attempt: 2 }, Accept { node: 0, attempt: 2, proposal: 1 }
ok succession/mutation/ApprovalsDecide/four: 15 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Accept { node: 1, attempt: 2, proposal: 2 }, Accept { node: 2, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 2 }, Accept { node: 0, attempt: 2, proposal: 2 }, Approve { attempt: 0, proposal: 1, firm_count: 2 }
ok succession/mutation/SingleAttempt/four: 102 states, 0 s
    no successor: Approve { attempt: 0, proposal: 2, firm_count: 2 }
ok succession/mutation/NoCarryOver/four: 3708 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/AcceptAfterAnnouncement/four: 149 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Accept { node: 1, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 2 }, Approve { attempt: 0, proposal: 1, firm_count: 2 }, Accept { node: 2, attempt: 0, proposal: 1 }, Accept { node: 0, attempt: 0, proposal: 1 }, Accept { node: 2, attempt: 2, proposal: 2 }
ok succession/mutation/SupersededAcceptanceCounts/four: 250016 states, 0 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, RecordAttempt { node: 0, attempt: 2 }, LoseDisk(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, RecordAnnouncement(2), Accept { node: 2, attempt: 2, proposal: 1 }, RecordAnnouncement(1), Recover(0), Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/IgnoreIncarnations/four: 251861 states, 0 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, LoseDisk(0), RecordAnnouncement(2), Accept { node: 2, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, RecordAnnouncement(1), Recover(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/RecoveryForgetsAcceptance/four: 318524 states, 0 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, LoseDisk(0), RecordAnnouncement(2), RecordAttempt { node: 2, attempt: 2 }, RecordAnnouncement(1), Recover(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/RecoveryForgetsAnnouncement/four: 473505 states, 0 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 2 }, LoseDisk(0), Approve { attempt: 2, proposal: 2, firm_count: 3 }, RecordAnnouncement(2), RecordAnnouncement(1), Recover(0), Accept { node: 1, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 1, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 1 }, Accept { node: 0, attempt: 1, proposal: 1 }, RecordAttempt { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 2 }
```

## transition

```text
ok transition/exhaustive/replace: 585540 states, 6 s
ok transition/exhaustive/replace-without-endorsements: 279767 states, 1 s
ok transition/exhaustive/two-heights: 2377374 states, 17 s
ok transition/exhaustive/grow: 892166 states, 7 s
ok transition/exhaustive/shrink: 373960 states, 2 s
ok transition/exhaustive/causal: 3838042 states, 28 s
ok transition/exhaustive/leak: 69714 states, 0 s
ok transition/exhaustive/two-changes: 1820381 states, 13 s
ok transition/exhaustive/seal: 113255 states, 0 s
ok transition/exhaustive/seal-two-heights: 1424370 states, 9 s
ok transition/exhaustive/seal-replace: 1416998 states, 10 s
ok transition/exhaustive/seal-promote: 1567462 states, 10 s
ok transition/exhaustive/seal-all-late: 489388 states, 2 s
ok transition/exhaustive/seal-disk-loss: 10803428 states, 48 s
ok transition/exhaustive/disk-loss-no-liar: 763340 states, 4 s
ok transition/exhaustive/leaver-disk-loss: 11765456 states, 69 s
ok transition/exhaustive/voter-disk-loss: 19583492 states, 108 s
ok transition/exhaustive/joiner-disk-loss: 13221688 states, 88 s
ok transition/random/four: 9500907 states, 40 s
ok transition/random/four-seal: 9372889 states, 36 s
ok transition/random/seven: 13152597 states, 126 s
ok transition/random/seven-seal: 13024122 states, 76 s
ok transition/random/seven-one-liar: 16738891 states, 132 s
ok transition/random/seven-one-liar-seal: 16824537 states, 114 s
ok transition/random/seven-ten-four: 13170308 states, 117 s
ok transition/random/seven-ten-four-seal: 13146493 states, 90 s
ok transition/mutation/VoteAfterFinalAck/replace: 784 states, 0 s
    fork: Ack(0, "A1"), SignFinalAck(0), LearnEvidence(0), Ack(3, "B1"), SignFinalAck(2), Ack(1, "B1"), SignFinalAck(1), Enter(3), Ack(2, "A1"), Deliver(0, "A1"), Enter(1), Deliver(1, "B1")
ok transition/mutation/ReportAfterFinalAck/voter-disk-loss: 64365 states, 0 s
    no running node has a confirmed batch: Ack(1, "A1"), Ack(2, "B1"), LearnEvidence(1), LearnEvidence(2), SignFinalAck(2), Ack(0, "B1"), SignFinalAck(1), Deliver(1, "B1"), Enter(1), Deliver(0, "B1"), LoseDisk(1), RecordAnnouncement(2), RecordAnnouncement(0), RecordAnnouncement(3), Enter(2)
ok transition/mutation/CrashForgetsFinalAck/replace: 19840 states, 0 s
    fork: SignFinalAck(0), Crash(0), Ack(3, "A1"), Ack(0, "B1"), SignFinalAck(0), LearnEvidence(0), Ack(2, "A1"), Ack(1, "B1"), SignFinalAck(2), Enter(3), Endorse(3, "B1"), Enter(2), Endorse(2, "B1"), Deliver(2, "A1"), SignFinalAck(1), Enter(1), Endorse(1, "B1"), Deliver(0, "A1"), Deliver(1, "B1")
ok transition/mutation/RemovedNodeStopsEarly/replace: 67 states, 0 s
    a member never enters the last epoch: LearnEvidence(3), LearnEvidence(0), LearnEvidence(1), SignFinalAck(0), SignFinalAck(2), Enter(3), LearnEvidence(2), SignFinalAck(1)
ok transition/mutation/EnterWithoutTips/replace: 10284 states, 0 s
    fork: SignFinalAck(2), Ack(0, "A1"), Ack(2, "B1"), SignFinalAck(0), Enter(2), LearnEvidence(2), Ack(3, "B1"), Ack(1, "A1"), Endorse(2, "A1"), Enter(3), Deliver(1, "B1"), SignFinalAck(1), Endorse(3, "A1"), Deliver(2, "A1")
ok transition/mutation/EnterWithoutDeliveries/voter-disk-loss: 29625 states, 0 s
    no running node has a confirmed batch: Ack(2, "A1"), Ack(0, "A1"), Deliver(0, "A1"), Deliver(1, "A1"), SignFinalAck(1), LoseDisk(1), SignFinalAck(0), Enter(3), SignFinalAck(2), Enter(2)
ok transition/mutation/EnterWithFewerFinalAcks/replace: 8959 states, 0 s
    fork: Ack(1, "A1"), Ack(2, "B1"), Ack(0, "B1"), SignFinalAck(2), Enter(2), Endorse(2, "B1"), SignFinalAck(1), Enter(1), Ack(3, "A1"), Endorse(1, "B1"), Deliver(1, "B1"), Enter(3), LearnEvidence(2), Deliver(2, "B1"), LearnEvidence(0), LearnEvidence(3), Endorse(3, "B1"), Deliver(3, "B1"), Deliver(0, "A1")
ok transition/mutation/EnterWithFewerNewAcks/replace: 328 states, 0 s
    fork: Enter(3), Ack(3, "A1"), Ack(0, "B1"), LearnEvidence(3), Ack(2, "B1"), Deliver(0, "B1"), Ack(1, "A1"), Deliver(2, "B1"), SignFinalAck(1), Enter(1), Deliver(3, "A1")
ok transition/mutation/EnterOnlyWithFinalAcks/replace: 16 states, 0 s
    a member never enters the last epoch: SignFinalAck(2), LearnEvidence(2), Ack(3, "A1"), Ack(1, "B1"), Ack(0, "B1"), Deliver(2, "B1"), Deliver(1, "B1"), Deliver(0, "B1"), LearnEvidence(0), SignFinalAck(0), Enter(2), LearnEvidence(1), Deliver(3, "B1"), Enter(3), SignFinalAck(1)
ok transition/mutation/FinalAcksIgnoreIncarnations/leaver-disk-loss: 889102 states, 1 s
    fork: SignFinalAck(0), Ack(2, "A1"), LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Ack(1, "B1"), LearnEpoch(0, 0), Recover(0), SignFinalAck(0), SignFinalAck(1), Enter(3), RecordAnnouncement(3), Enter(1), LearnEvidence(2), SignFinalAck(2), Deliver(1, "B1"), Deliver(2, "A1")
ok transition/mutation/VoteOnRemovedChain/seal: 985 states, 0 s
    a seal omits a delivery of a member: SignFinalAck(1), SignFinalAck(2), Enter(2), Enter(1), SignFinalAck(0), LearnEvidence(1), Ack(0, "A1"), Ack(2, "A1"), Enter(0), Retire(1), Deliver(1, "A1"), Retire(0), DecideEpochTwo { seal: "empty" }
ok transition/mutation/DropRemovedDependencies/causal: 838 states, 0 s
    causal order: Ack(1, "A1"), Ack(2, "A1"), Deliver(2, "A1"), Ack(0, "A1"), SignFinalAck(1), Deliver(1, "A1"), LearnEvidence(2), SignFinalAck(0), Enter(0), Enter(1), Endorse(0, "A1"), Send(1), Ack(0, "Y1"), Deliver(0, "Y1")
ok transition/mutation/OlderCertificateDelivers/seal: 20 states, 0 s
    a seal omits a delivery of a member: LearnEvidence(2), SignFinalAck(2), LearnEvidence(1), LearnEvidence(0), SignFinalAck(0), Enter(2), Enter(0), SignFinalAck(1), Enter(1), Retire(2), Retire(0), DecideEpochTwo { seal: "empty" }, SignFinalAck(2), Retire(1), SignFinalAck(0), Enter(0), Enter(2), LeakKeys, Deliver(1, "A1")
ok transition/mutation/NoEndorsement/seal: 196 states, 0 s
    a member never enters the last epoch: SignFinalAck(0), Ack(1, "A1"), Ack(2, "A1"), Deliver(1, "A1"), SignFinalAck(2), Enter(0), Deliver(2, "A1"), Enter(2), LearnEvidence(1), SignFinalAck(1), Enter(1), Retire(1), Retire(2)
ok transition/mutation/EndorseOnlyAfterEntering/two-changes: 5655 states, 0 s
    a member never enters the last epoch: Ack(3, "A1"), LearnEvidence(2), Ack(0, "A1"), SignFinalAck(2), Ack(1, "A1"), Deliver(3, "A1"), Deliver(2, "A1"), LearnEvidence(1), SignFinalAck(0), Enter(3), Enter(2), Enter(0), DecideEpochTwo { seal: "none" }, SignFinalAck(3), Endorse(0, "A1"), SignFinalAck(2), SignFinalAck(1), Enter(1), Endorse(1, "A1"), SignFinalAck(1), Enter(3), Enter(2)
ok transition/mutation/EndorseBeforeEpochEnds/seal-disk-loss: 10971488 states, 57 s
    a seal omits a confirmed batch: Ack(2, "A1"), ExpireTimeout, Ack(1, "A1"), SignFinalAck(0), Deliver(0, "A1"), Endorse(0, "A1"), LoseDisk(0), RecordAnnouncement(2), SignFinalAck(2), RecordAnnouncement(1), SignFinalAck(1), Enter(2), Endorse(2, "A1"), Deliver(2, "A1"), Enter(1), LearnEpoch(0, 0), Recover(0), SignFinalAck(0), Enter(0), Retire(2), Retire(1), Deliver(1, "A1"), Retire(0), DecideEpochTwo { seal: "empty" }
ok transition/mutation/RetireWithoutWaiting/seal: 3347 states, 0 s
    a seal omits a delivery of a member: Ack(1, "A1"), LearnEvidence(1), SignFinalAck(1), Ack(0, "B1"), LearnEvidence(0), SignFinalAck(0), Enter(1), Retire(1), Enter(0), Retire(0), DecideEpochTwo { seal: "empty" }, SignFinalAck(1), Ack(2, "B1"), Deliver(2, "B1")
ok transition/mutation/EndorseAfterRetirement/seal: 40 states, 0 s
    a seal omits a delivery of a member: SignFinalAck(1), LearnEvidence(0), SignFinalAck(2), SignFinalAck(0), Enter(0), Enter(1), Enter(2), Retire(1), Retire(0), Retire(2), DecideEpochTwo { seal: "empty" }, LeakKeys, Endorse(0, "A1"), Endorse(1, "B1"), Endorse(1, "A1"), Deliver(1, "A1")
ok transition/mutation/CrashForgetsRetirement/seal: 205814 states, 0 s
    a seal omits a delivery of a member: LearnEvidence(1), SignFinalAck(1), Ack(2, "A1"), Ack(0, "A1"), SignFinalAck(2), Enter(2), LearnEvidence(0), Enter(1), Endorse(2, "A1"), SignFinalAck(0), Enter(0), Retire(0), Retire(1), DecideEpochTwo { seal: "empty" }, SignFinalAck(2), SignFinalAck(1), Enter(2), Enter(1), Crash(0), Endorse(0, "A1"), Retire(0), Deliver(0, "A1")
ok transition/mutation/RetirementOmitsEndorsements/seal: 2303 states, 0 s
    a seal omits a delivery of a member: Ack(1, "A1"), Ack(2, "B1"), Ack(0, "A1"), LearnEvidence(1), SignFinalAck(1), SignFinalAck(2), Enter(1), Enter(2), Endorse(2, "A1"), Endorse(1, "A1"), SignFinalAck(0), Enter(0), Retire(0), Retire(1), Retire(2), Deliver(1, "A1"), DecideEpochTwo { seal: "empty" }
ok transition/mutation/SealWithFewerRetirements/seal: 2257 states, 0 s
    a seal omits a delivery of a member: Ack(1, "A1"), Ack(2, "B1"), Ack(0, "A1"), LearnEvidence(1), SignFinalAck(1), SignFinalAck(2), Enter(1), Enter(2), Endorse(2, "A1"), Endorse(1, "A1"), SignFinalAck(0), Enter(0), Retire(0), Retire(1), Deliver(1, "A1"), Retire(2), DecideEpochTwo { seal: "empty" }
ok transition/mutation/IgnoreSeal/seal-promote: 25834 states, 0 s
    a seal omits a delivery of a member: SignFinalAck(2), Ack(1, "A1"), Ack(3, "A1"), Ack(0, "A1"), SignFinalAck(1), Enter(3), Enter(2), Enter(1), LearnEvidence(0), SignFinalAck(0), Enter(0), Retire(0), Retire(1), DecideEpochTwo { seal: "empty" }, SignFinalAck(1), SignFinalAck(2), SignFinalAck(3), Enter(3), SignFinalAck(0), Enter(1), Enter(2), ExpireTimeout, Endorse(2, "A1"), Endorse(3, "A1"), Deliver(1, "A1")
ok transition/mutation/RecoverFromFinalAcks/voter-disk-loss: 177092 states, 0 s
    fork: Ack(1, "A1"), Ack(0, "B1"), SignFinalAck(1), SignFinalAck(2), Enter(1), SignFinalAck(0), LoseDisk(1), RecordAnnouncement(2), Enter(3), Deliver(3, "A1"), RecordAnnouncement(0), LearnEpoch(1, 0), Deliver(0, "A1"), LearnEvidence(3), RecordAnnouncement(3), Recover(1), SignFinalAck(1), Enter(1), Deliver(1, "B1")
ok transition/mutation/DeliverBeforeEpochIsKnown/seal-disk-loss: 3397 states, 0 s
    a seal omits a delivery of a member: ExpireTimeout, Ack(0, "A1"), Ack(1, "A1"), Ack(2, "A1"), SignFinalAck(0), SignFinalAck(2), SignFinalAck(1), Deliver(1, "A1"), Endorse(1, "A1"), Enter(2), Enter(0), Retire(2), Retire(0), DecideEpochTwo { seal: "empty" }, SignFinalAck(0), SignFinalAck(2), Endorse(1, "A1"), Enter(0), Enter(1), Retire(1), SignFinalAck(1), LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Enter(2), Deliver(0, "A1")
ok transition/mutation/RecoveredNodeEndorses/seal-disk-loss: 622282 states, 6 s
    a seal omits a delivery of a member: SignFinalAck(2), ExpireTimeout, Ack(1, "A1"), SignFinalAck(1), Enter(2), Enter(1), Ack(0, "A1"), Endorse(2, "A1"), SignFinalAck(0), Enter(0), Retire(2), Retire(1), Retire(0), DecideEpochTwo { seal: "empty" }, LoseDisk(0), RecordAnnouncement(2), SignFinalAck(2), RecordAnnouncement(1), SignFinalAck(1), Enter(2), Enter(1), LearnEpoch(0, 1), Recover(0), Endorse(0, "A1"), Retire(0), Deliver(0, "A1")
ok transition/mutation/RecoveredNodeSignsRetirement/seal-disk-loss: 445258 states, 1 s
    a seal omits a confirmed batch: Ack(0, "A1"), Ack(1, "A1"), SignFinalAck(0), SignFinalAck(1), Enter(0), Enter(1), Endorse(0, "A1"), LoseDisk(0), ExpireTimeout, RecordAnnouncement(2), RecordAnnouncement(1), Ack(2, "A1"), Endorse(1, "A1"), Deliver(1, "A1"), SignFinalAck(2), Enter(2), LearnEpoch(0, 1), Recover(0), Retire(2), Retire(0), Retire(1), Deliver(2, "A1"), DecideEpochTwo { seal: "empty" }
```

## seals, with retirements

This model was replaced after 73f6dfe4.

```text
ok seals/exhaustive/seven: 1492 states, 0 s
ok seals/exhaustive/seven-one-branch: 3376 states, 0 s
ok seals/exhaustive/seven-one-down: 9720 states, 0 s
ok seals/exhaustive/seven-two-heights: 84394 states, 0 s
ok seals/exhaustive/five-disk-loss: 73612 states, 0 s
ok seals/exhaustive/seven-disk-loss: 2545498 states, 11 s
ok seals/exhaustive/ten-two-down: 201008 states, 1 s
ok seals/exhaustive/ten-two-liars-one-absent: 54880 states, 0 s
ok seals/random/seven-two-heights-disk-loss: 3170215 states, 2 s
ok seals/random/ten-disk-loss: 3743340 states, 4 s
ok seals/mutation/QuorumOfDeliveries/seven: 39 states, 0 s
    a seal omits a shown batch: Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Deliver(3, "B1"), Deliver(4, "B1"), SignFinalAck(3), SignFinalAck(4), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2)
ok seals/mutation/FewerTips/seven: 429 states, 0 s
    a seal conflicts with a certified batch: Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Ack(3, "A1"), Ack(4, "A1"), Deliver(0, "B1"), Deliver(1, "B1"), SignFinalAck(3), SignFinalAck(4), SignFinalAck(2)
ok seals/mutation/TwoMissingVoters/seven: 39 states, 0 s
    a seal omits a shown batch: Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Deliver(3, "B1"), Deliver(4, "B1"), SignFinalAck(3), SignFinalAck(4), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2)
ok seals/mutation/UncertifiedEnd/seven: 51 states, 0 s
    a seal conflicts with a certified batch: Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Deliver(3, "B1"), Ack(4, "B1"), SignFinalAck(3), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2), SignFinalAck(4)
ok seals/mutation/EligibleAfterFinalAck/seven: 89 states, 0 s
    a seal omits a shown batch: Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Deliver(3, "B1"), Ack(4, "B1"), SignFinalAck(3), SignFinalAck(0), Deliver(0, "B1"), SignFinalAck(1), Deliver(1, "B1"), SignFinalAck(2), Deliver(2, "B1"), SignFinalAck(4)
ok seals/mutation/RecoveredNodeReportsTip/seven-disk-loss: 403192 states, 1 s
    a seal conflicts with a certified batch: Ack(1, "B1"), Ack(2, "B1"), Ack(3, "A1"), Ack(4, "A1"), Ack(0, "B1"), Deliver(1, "B1"), LoseDisk, RecordAnnouncement(3), RecordAnnouncement(4), RecordAnnouncement(2), Deliver(2, "B1"), RecordAnnouncement(1), Recover { tip: 0, uses_evidence: true }, SignFinalAck(3), SignFinalAck(4), SignFinalAck(2), SignFinalAck(1), SignFinalAck(0)
ok seals/mutation/UnsettledVoterCounts/seven-disk-loss: 18338 states, 0 s
    a seal omits a shown batch: Ack(1, "B1"), Ack(2, "B1"), Ack(3, "B1"), Deliver(4, "B1"), Deliver(0, "B1"), LoseDisk, RecordAnnouncement(4), RecordAnnouncement(1), RecordAnnouncement(2), RecordAnnouncement(3), Recover { tip: 0, uses_evidence: true }, SignFinalAck(4), SignFinalAck(1), SignFinalAck(2), SignFinalAck(3), SignFinalAck(0)
ok seals/mutation/IgnoreIncarnations/seven-disk-loss: 21763 states, 0 s
    a seal omits a shown batch: Ack(1, "B1"), Ack(2, "B1"), Ack(3, "B1"), Deliver(4, "B1"), Ack(0, "B1"), SignFinalAck(4), SignFinalAck(0), LoseDisk, RecordAnnouncement(4), RecordAnnouncement(1), RecordAnnouncement(2), RecordAnnouncement(3), Recover { tip: 0, uses_evidence: true }, Deliver(0, "B1"), SignFinalAck(1), SignFinalAck(2), SignFinalAck(3)
ok seals/mutation/NoTips/seven-one-branch: 24 states, 0 s
    no seal is possible: Ack(0, "A1"), Ack(1, "A1"), Ack(2, "A1"), Deliver(3, "A1"), Deliver(4, "A1"), Ack(3, "A2"), Ack(4, "A2"), Ack(0, "A2"), Deliver(3, "A2"), Deliver(4, "A2"), Ack(1, "A2"), Ack(2, "A2"), Deliver(0, "A1"), Deliver(1, "A1"), Deliver(2, "A1"), Deliver(0, "A2"), Deliver(1, "A2"), Deliver(2, "A2"), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2), SignFinalAck(3), SignFinalAck(4)
ok seals/mutation/NoMissingVoter/seven-one-down: 467 states, 0 s
    no seal is possible: Ack(5, "B1"), SignFinalAck(5), Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Ack(3, "A1"), Ack(4, "A1"), SignFinalAck(3), SignFinalAck(4), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2)
ok seals/mutation/NoExemptionOfAccused/seven-one-down: 259 states, 0 s
    no seal is possible: Ack(5, "B1"), SignFinalAck(5), Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Ack(3, "B1"), Ack(4, "A1"), SignFinalAck(4), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2), SignFinalAck(3)
ok seals/mutation/NoAbsentVoters/ten-two-down: 1735 states, 0 s
    no seal is possible: Ack(7, "B1"), Ack(8, "B1"), SignFinalAck(7), SignFinalAck(8), Ack(0, "B1"), Ack(1, "B1"), Ack(2, "B1"), Ack(3, "B1"), Ack(4, "B1"), Ack(5, "A1"), Ack(6, "A1"), SignFinalAck(5), SignFinalAck(6), SignFinalAck(0), SignFinalAck(1), SignFinalAck(2), SignFinalAck(3), SignFinalAck(4)
```

## handovers

```text
ok handovers/exhaustive/keep: 358407 states, 1 s
ok handovers/exhaustive/replace: 1524144 states, 8 s
ok handovers/exhaustive/replace-two: 1137376 states, 6 s
ok handovers/exhaustive/replace-all: 226503 states, 0 s
ok handovers/exhaustive/grow: 3897137 states, 19 s
ok handovers/exhaustive/shrink: 2941816 states, 12 s
ok handovers/random/seven: 4464365 states, 8 s
ok handovers/mutation/EntryIsNoRecovery/replace-all: 123919 states, 0 s
    fork: SignFinalAck(0), RecordAnnouncement(1), RecordAnnouncement(2), Ack(1, Tip { parent: B, is_handover: true }), Ack(2, Tip { parent: B, is_handover: true }), SignFinalAck(1), Enter { node: 3, tip: Tip { parent: B, is_handover: true }, uses_evidence: false }, Enter { node: 4, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: true }, Enter { node: 5, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: true }, Ack(4, Tip { parent: B, is_handover: false }), Ack(5, Tip { parent: B, is_handover: false }), SignFinalAck(2), Ack(4, Tip { parent: A, is_handover: true }), Ack(5, Tip { parent: A, is_handover: true })
ok handovers/mutation/EntrantVotes/replace-all: 43840 states, 0 s
    fork: SignFinalAck(0), RecordAnnouncement(1), RecordAnnouncement(2), Ack(1, Tip { parent: B, is_handover: true }), Ack(2, Tip { parent: B, is_handover: true }), SignFinalAck(1), Enter { node: 3, tip: Tip { parent: B, is_handover: true }, uses_evidence: false }, Enter { node: 4, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: true }, Enter { node: 5, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: true }, Ack(4, Tip { parent: B, is_handover: false }), Ack(5, Tip { parent: B, is_handover: false }), SignFinalAck(2), Ack(4, Tip { parent: A, is_handover: true }), Ack(5, Tip { parent: A, is_handover: true })
ok handovers/mutation/CoverUnreportedTips/replace-all: 44259 states, 0 s
    fork: SignFinalAck(0), RecordAnnouncement(1), RecordAnnouncement(2), Ack(1, Tip { parent: B, is_handover: true }), Ack(2, Tip { parent: B, is_handover: true }), SignFinalAck(1), Enter { node: 3, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: true }, Enter { node: 4, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Enter { node: 5, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Ack(4, Tip { parent: B, is_handover: false }), Ack(5, Tip { parent: B, is_handover: false }), Ack(3, Tip { parent: B, is_handover: true }), Ack(4, Tip { parent: A, is_handover: true }), Ack(5, Tip { parent: A, is_handover: true })
ok handovers/mutation/EnterWithoutAnnouncement/replace-all: 41314 states, 0 s
    fork: SignFinalAck(0), RecordAnnouncement(1), RecordAnnouncement(2), SignFinalAck(1), Enter { node: 3, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Enter { node: 4, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Enter { node: 5, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, RecordAnnouncement(3), Ack(4, Tip { parent: B, is_handover: false }), Ack(5, Tip { parent: B, is_handover: false }), RecordAnnouncement(4), RecordAnnouncement(5), Ack(3, Tip { parent: B, is_handover: true }), Ack(4, Tip { parent: A, is_handover: true }), Ack(5, Tip { parent: A, is_handover: true })
ok handovers/mutation/MixedEpochReports/shrink: 2977 states, 0 s
    fork: SignFinalAck(3), SignFinalAck(0), SignFinalAck(1), RecordAnnouncement(2), SignFinalAck(2), Enter { node: 2, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Ack(2, Tip { parent: B, is_handover: false }), RecordAnnouncement(2), Enter { node: 0, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Enter { node: 1, tip: Tip { parent: Empty, is_handover: false }, uses_evidence: false }, Ack(0, Tip { parent: B, is_handover: false }), RecordAnnouncement(1), Ack(2, Tip { parent: B, is_handover: true }), Ack(1, Tip { parent: B, is_handover: false }), RecordAnnouncement(0), Ack(1, Tip { parent: A, is_handover: true }), Ack(0, Tip { parent: A, is_handover: true })
```

## tokens

```text
ok tokens/exhaustive/removed-owner: 13020 states, 0 s
ok tokens/exhaustive/heir-owner: 32043 states, 0 s
ok tokens/exhaustive/other-owner: 31905 states, 0 s
ok tokens/exhaustive/six-batches: 1655883 states, 1 s
ok tokens/mutation/HeirSkipsEnd/removed-owner: 43 states, 0 s
    two messages have one number: Certify(Batch { chain: 0, epoch: 0, past: [0, 0, 0], action: Handover { signer: 2 } }), Certify(Batch { chain: 2, epoch: 0, past: [1, 0, 0], action: Use }), Certify(Batch { chain: 2, epoch: 0, past: [1, 0, 1], action: Use }), StartEpoch(1), StartEpoch(2), Certify(Batch { chain: 1, epoch: 2, past: [0, 0, 0], action: Use })
ok tokens/mutation/HeirAtRemoval/removed-owner: 1052 states, 0 s
    two messages have one number: Certify(Batch { chain: 0, epoch: 0, past: [0, 0, 0], action: Handover { signer: 2 } }), Certify(Batch { chain: 2, epoch: 0, past: [1, 0, 0], action: Transfer { recipient: 0 } }), StartEpoch(1), Certify(Batch { chain: 1, epoch: 1, past: [1, 0, 1], action: Use }), Certify(Batch { chain: 0, epoch: 0, past: [1, 0, 1], action: Use })
ok tokens/mutation/NoLaterTransfers/other-owner: 13 states, 0 s
    a sealed chain keeps a token: Certify(Batch { chain: 2, epoch: 0, past: [0, 0, 0], action: Use }), Certify(Batch { chain: 2, epoch: 0, past: [0, 0, 1], action: Use }), Certify(Batch { chain: 2, epoch: 0, past: [0, 0, 2], action: Use }), Certify(Batch { chain: 2, epoch: 0, past: [0, 0, 3], action: Transfer { recipient: 0 } }), StartEpoch(1), StartEpoch(2)
```

## joining

```text
ok joining/exhaustive/silent-sender: 140 states, 0 s
ok joining/exhaustive/replace-two: 37216 states, 0 s
ok joining/exhaustive/disk-loss: 1241 states, 0 s
ok joining/exhaustive/replace-disk-loss: 1167878 states, 1 s
ok joining/random/seven-replace-disk-loss: 5803458 states, 2 s
ok joining/mutation/NoExemption/silent-sender: 16 states, 0 s
    the joiner never settles: AckSupersededBatch(0), AckSupersededBatch(1), AckSupersededBatch(2), AckSupersededBatch(3), AckSupersededBatch(4), Respond(0), Respond(1), Respond(2), JoinerAnnounces, RecordJoiner(0), RecordJoiner(1), RecordJoiner(2), JoinerSigns, RecordJoiner(3), RecordJoiner(4)
ok joining/mutation/GenesisNodeIsExempt/disk-loss: 49 states, 0 s
    a node that has signed acks starts settled: LoseDisk, RecordAnnouncement(1), RecordAnnouncement(2), RecordAnnouncement(3), RecordAnnouncement(4), Recover { epoch: 0 }, JoinerAnnounces, RecordJoiner(1), RecordJoiner(2), JoinerSigns, JoinerLosesDisk, Respond(3), Respond(4), RecordJoiner(3), RecordJoiner(4), Respond(0)
ok joining/mutation/FewerResponses/disk-loss: 29 states, 0 s
    a node that has signed acks starts settled: LoseDisk, RecordAnnouncement(1), RecordAnnouncement(2), RecordAnnouncement(3), RecordAnnouncement(4), Recover { epoch: 0 }, JoinerAnnounces, RecordJoiner(1), RecordJoiner(2), RecordJoiner(3), JoinerSigns, JoinerLosesDisk, Respond(4), RecordJoiner(4), Respond(0)
ok joining/mutation/RecoveringNodeResponds/disk-loss: 1037 states, 0 s
    a node that has signed acks starts settled: JoinerAnnounces, RecordJoiner(1), RecordJoiner(2), RecordJoiner(0), LoseDisk, RecordAnnouncement(3), RecordAnnouncement(4), RecordAnnouncement(1), RecordAnnouncement(2), JoinerSigns, JoinerLosesDisk, Respond(3), Respond(4), RecordJoiner(3), RecordJoiner(4), Respond(0)
ok joining/mutation/FinalNodeResponds/replace-two: 388 states, 0 s
    a node that has signed acks starts settled: SignFinalAck(3), SignFinalAck(4), SignFinalAck(2), SignFinalAck(0), Enter(3), Enter(4), Enter(2), SignFinalAck(1), JoinerAnnounces, RecordJoiner(3), RecordJoiner(4), RecordJoiner(2), JoinerSigns, JoinerLosesDisk, Respond(0), Respond(1)
ok joining/mutation/EnterWithoutAnnouncement/replace-two: 3108 states, 0 s
    a node that has signed acks starts settled: SignFinalAck(3), SignFinalAck(4), SignFinalAck(2), JoinerAnnounces, RecordJoiner(3), RecordJoiner(0), RecordJoiner(1), SignFinalAck(0), Enter(4), Enter(3), Enter(2), SignFinalAck(1), Enter(0), Enter(1), JoinerSigns, JoinerLosesDisk, Respond(4), RecordJoiner(4), Respond(2)
```

## seals, as built

```text
ok seals/exhaustive/four-two-losses: 126857 states, 0 s
ok seals/exhaustive/five-loss: 27163 states, 0 s
ok seals/exhaustive/five-removed-loss: 74775 states, 0 s
ok seals/exhaustive/seven: 211 states, 0 s
ok seals/exhaustive/seven-absent: 896 states, 0 s
ok seals/exhaustive/seven-loss: 192172 states, 2 s
ok seals/exhaustive/seven-forked-loss: 126982 states, 1 s
ok seals/exhaustive/seven-absent-loss: 1746905 states, 23 s
ok seals/exhaustive/five-two-losses: 1641751 states, 20 s
ok seals/random/seven-one-liar-two-losses: 6081781 states, 31 s
ok seals/random/seven-two-losses: 5458518 states, 20 s
ok seals/random/ten-absent-two-losses: 7919663 states, 75 s
ok seals/mutation/ApprovalStopsNothing/seven: 210 states, 0 s
    a voter that is not absent halts: RecordBallot(0), Deliver(0), RecordBallot(1), RecordBallot(2), RecordBallot(3), RecordBallot(4), Accept(1), Accept(2), Accept(3)
ok seals/mutation/VoterNeedNotStop/seven: 77 states, 0 s
    a seal omits a shown batch: Deliver(0), Deliver(1), Show(0), RecordBallot(2), RecordBallot(3), RecordBallot(4), Accept(2), Deliver(2), Accept(3), Accept(4)
ok seals/mutation/VoterMayBeBeyond/seven: 48 states, 0 s
    a seal omits a shown batch: Deliver(0), Deliver(1), Show(0), RecordBallot(2), RecordBallot(3), RecordBallot(4), RecordBallot(0), RecordBallot(1), Accept(2), Deliver(2), Accept(3), Accept(4)
ok seals/mutation/QuorumOfVoters/seven: 95 states, 0 s
    a seal omits a shown batch: Deliver(0), Deliver(1), Show(0), RecordBallot(2), RecordBallot(3), RecordBallot(4), Accept(2), Deliver(2), Accept(3), Accept(4)
ok seals/mutation/ResumeAtFewerClaims/seven: 212 states, 0 s
    a seal omits a shown batch: RecordBallot(0), Deliver(0), RecordBallot(1), Deliver(1), Show(0), RecordBallot(2), RecordBallot(3), RecordBallot(4), Accept(2), Accept(3), Accept(4)
ok seals/mutation/ExtraAbsentVoter/seven-absent: 179 states, 0 s
    a seal omits a shown batch: Deliver(4), Deliver(5), RecordBallot(4), RecordBallot(5), RecordBallot(0), RecordBallot(1), RecordBallot(2), RecordBallot(3), Accept(0), Deliver(0), Show(0), Accept(1), Deliver(1), Accept(2), Deliver(2), Accept(3)
ok seals/mutation/NoAbsentVoters/seven-absent: 208 states, 0 s
    no change is possible: Deliver(5), RecordBallot(5), RecordBallot(0), RecordBallot(1), RecordBallot(2), RecordBallot(3), RecordBallot(4)
ok seals/mutation/ExtraRemovedReporter/five-removed-loss: 71017 states, 1 s
    a seal omits a shown batch: Deliver(0), Show(0), LoseDisk(0), RecordLoss(1, 0), RecordLoss(2, 0), RecordLoss(3, 0), RecordLoss(4, 0), RecordBallot(1), RecordBallot(2), RecordBallot(3), RecordBallot(4), Recover { node: 0, is_adopted: false }, Settle(0), RecordBallot(0), Accept(1), Accept(2), Accept(3), Accept(4)
ok seals/mutation/ResumeAtClaimsOfLostDisks/five-loss: 21567 states, 0 s
    a seal omits a shown batch: Deliver(0), LoseDisk(0), RecordLoss(1, 0), RecordLoss(2, 0), RecordLoss(3, 0), Recover { node: 0, is_adopted: false }, RecordBallot(1), Deliver(1), RecordBallot(2), RecordBallot(3), Settle(0), RecordBallot(0), Accept(2), Accept(3), Deliver(2), Show(1), Deliver(3), Accept(0)
ok seals/mutation/RecoveryEndsBeyondSeal/five-loss: 25833 states, 0 s
    a voter that is not absent halts: RecordBallot(1), RecordBallot(2), RecordBallot(3), RecordBallot(0), LoseDisk(0), Deliver(0), Accept(1), Accept(2), Accept(3), RecordLoss(1, 0), RecordLoss(2, 0), RecordLoss(3, 0), RecordBallot(0), Recover { node: 0, is_adopted: true }
ok seals/mutation/AdoptionIsVote/four-two-losses: 40831 states, 0 s
    a voter that is not absent halts: LoseDisk(0), RecordLoss(2, 0), RecordBallot(2), RecordLoss(1, 0), RecordBallot(1), RecordBallot(0), Recover { node: 0, is_adopted: true }, DropAdoption(0), Accept(1), LoseDisk(1), Deliver(1), RecordLoss(2, 1), RecordLoss(1, 0), RecordBallot(1), RecordLoss(0, 1), Recover { node: 1, is_adopted: false }
ok seals/mutation/VoterMayLackIncarnation/seven-forked-loss: 113667 states, 2 s
    a seal omits a shown batch: Deliver(0), LoseDisk(0), RecordLoss(1, 0), RecordLoss(2, 0), RecordLoss(3, 0), Recover { node: 0, is_adopted: false }, RecordBallot(4), Deliver(4), RecordLoss(4, 0), RecordBallot(1), Deliver(1), RecordBallot(2), RecordBallot(3), RecordBallot(0), Accept(2), Deliver(2), Show(1), Accept(3), Deliver(3), Accept(0)
ok seals/mutation/AdoptionStays/seven-one-liar-two-losses: 60 states, 0 s
    no change is possible: RecordBallot(1), RecordBallot(0), RecordBallot(4), Deliver(5), RecordBallot(5), LoseDisk(0), RecordLoss(1, 0), RecordLoss(5, 0), RecordLoss(3, 0), RecordBallot(0), RecordLoss(4, 0), RecordBallot(2), RecordLoss(2, 0), Recover { node: 0, is_adopted: true }, LoseDisk(1), RecordLoss(1, 0), RecordLoss(4, 1), RecordLoss(5, 1), RecordLoss(0, 1), RecordLoss(2, 1), RecordBallot(1), RecordLoss(3, 1), Recover { node: 1, is_adopted: true }, RecordBallot(3)
```

## reports

```text
ok reports/exhaustive/same-none: 13251 states, 0 s
ok reports/exhaustive/same-crash: 9937 states, 0 s
ok reports/exhaustive/same-loss: 1348532 states, 5 s
ok reports/exhaustive/early-none: 648003 states, 3 s
ok reports/exhaustive/early-crash: 433726 states, 1 s
ok reports/exhaustive/late-none: 580226 states, 3 s
ok reports/exhaustive/late-crash: 436667 states, 2 s
ok reports/random/early-loss: 5466686 states, 9 s
ok reports/random/late-loss: 5465802 states, 10 s
ok reports/random/replaced-none: 5400000 states, 13 s
ok reports/random/replaced-loss: 6667233 states, 12 s
ok reports/random/replaced-crash: 5258198 states, 9 s
ok reports/random/seven-loss: 9061813 states, 23 s
ok reports/random/seven-crash: 7291820 states, 30 s
ok reports/mutation/FinalAcksOfLatestEpochCount/same-none: 258 states, 0 s
    a node enters an epoch without a confirmed batch: LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), LearnSuccession(1), LearnSuccession(2), Enter(1), Deliver(2), Enter(2), LearnSuccession(0), Enter(0), Deliver(0), Confirm(0)
ok reports/mutation/EntryOmitsDeliveries/same-none: 922 states, 0 s
    a node enters an epoch without a confirmed batch: LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), LearnSuccession(1), Deliver(2), LearnSuccession(2), Enter(2), Enter(1), LearnSuccession(0), Enter(0), Deliver(0), Confirm(0)
ok reports/mutation/ShowWithOwnReport/same-crash: 72 states, 0 s
    a node publishes without a batch that it has shown: LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), Deliver(1), LearnSuccession(0), Enter(0), LearnSuccession(0), ShowAndCrash { latest_epoch: 2 }, PassBarrier, Deliver(2), Enter(0)
ok reports/mutation/NoStartBarrier/same-crash: 17 states, 0 s
    a node publishes without a batch that it has shown: LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), Deliver(1), Deliver(2), LearnSuccession(0), Enter(0), LearnSuccession(0), ShowAndCrash { latest_epoch: 2 }, PassBarrier, Enter(0)
ok reports/mutation/IgnoreIncarnations/same-loss: 171140 states, 1 s
    a node enters an epoch without a confirmed batch: LearnSuccession(1), LearnSuccession(2), Enter(1), Enter(2), Deliver(1), LearnSuccession(0), Enter(0), LearnSuccession(0), LoseDisk, RecordLoss(2), LearnSuccession(2), Enter(2), RecordLoss(1), LearnSuccession(1), Enter(1), LearnSuccession(0), Deliver(0), Recover, Confirm(0)
ok reports/mutation/EarlierVotersCount/replaced-none: 802 states, 0 s
    a node enters an epoch without a confirmed batch: LearnSuccession(3), LearnSuccession(0), Deliver(3), Deliver(1), Confirm(3), LearnSuccession(1), Enter(1), Enter(3), LearnSuccession(4), LearnSuccession(2), Enter(2), Enter(4), LearnSuccession(3), Enter(0), LearnSuccession(0), Enter(3), LearnSuccession(4), Enter(4)
ok reports/mutation/ShowBeforeSuccessionIsDurable/replaced-crash: 5501 states, 0 s
    a node publishes without a batch that it has shown: Deliver(4), LearnSuccession(2), LearnSuccession(3), Deliver(1), LearnSuccession(4), LearnSuccession(1), Enter(4), Enter(1), Deliver(3), Enter(3), ShowAndCrash { latest_epoch: 1 }, PassBarrier
```

## succession, with adopted and dropped acceptances

```text
ok succession/exhaustive/four: 4540020 states, 40 s
ok succession/random/five: 3687614 states, 12 s
ok succession/random/seven: 4392100 states, 19 s
ok succession/random/seven-one-liar: 5094912 states, 26 s
ok succession/mutation/ApproveTwice/four: 63985 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, Approve { attempt: 1, proposal: 1, firm_count: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 2 }, Accept { node: 1, attempt: 2, proposal: 1 }, RecordAttempt { node: 0, attempt: 2 }, Accept { node: 0, attempt: 2, proposal: 1 }
ok succession/mutation/ApprovalsDecide/four: 15 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Accept { node: 1, attempt: 2, proposal: 2 }, Accept { node: 2, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 2 }, Accept { node: 0, attempt: 2, proposal: 2 }, Approve { attempt: 0, proposal: 1, firm_count: 2 }
ok succession/mutation/SingleAttempt/four: 114 states, 0 s
    no successor: Approve { attempt: 0, proposal: 2, firm_count: 2 }
ok succession/mutation/NoCarryOver/four: 4917 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 1, firm_count: 3 }, DropAcceptance { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/AcceptAfterAnnouncement/four: 163 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 2 }, Approve { attempt: 2, proposal: 2, firm_count: 3 }, Accept { node: 1, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 2 }, Approve { attempt: 0, proposal: 1, firm_count: 2 }, Accept { node: 2, attempt: 0, proposal: 1 }, Accept { node: 0, attempt: 0, proposal: 1 }, DropAcceptance { node: 2, attempt: 2 }, DropAcceptance { node: 0, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 2 }
ok succession/mutation/SupersededAcceptanceCounts/four: 298038 states, 1 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, RecordAttempt { node: 0, attempt: 2 }, LoseDisk(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, RecordAnnouncement(2), DropAcceptance { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 1 }, RecordAnnouncement(1), Recover(0), Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/DropRepeatedAcceptance/four: 17459 states, 0 s
    two successors: LoseDisk(0), RecordAnnouncement(1), RecordAnnouncement(2), Recover(0), RecordAttempt { node: 1, attempt: 2 }, Approve { attempt: 0, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 0, proposal: 2 }, Accept { node: 0, attempt: 0, proposal: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 2, attempt: 2 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, DropAcceptance { node: 2, attempt: 1 }, DropAcceptance { node: 0, attempt: 1 }, Accept { node: 0, attempt: 1, proposal: 2 }, Approve { attempt: 2, proposal: 1, firm_count: 3 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/IgnoreIncarnations/four: 324217 states, 1 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, LoseDisk(0), RecordAnnouncement(2), Accept { node: 2, attempt: 1, proposal: 2 }, RecordAttempt { node: 2, attempt: 2 }, RecordAnnouncement(1), Recover(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, DropAcceptance { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/RecoveryForgetsAcceptance/four: 372701 states, 1 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, LoseDisk(0), RecordAnnouncement(2), RecordAttempt { node: 2, attempt: 2 }, RecordAnnouncement(1), Recover(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, DropAcceptance { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
ok succession/mutation/RecoveryForgetsAnnouncement/four: 688042 states, 2 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 2 }, LoseDisk(0), Approve { attempt: 2, proposal: 2, firm_count: 3 }, RecordAnnouncement(2), RecordAnnouncement(1), Recover(0), Accept { node: 1, attempt: 2, proposal: 2 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 1, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 1 }, Accept { node: 0, attempt: 1, proposal: 1 }, RecordAttempt { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 2 }
ok succession/mutation/DropAdoptedAcceptance/four: 495678 states, 2 s
    two successors: RecordAttempt { node: 1, attempt: 2 }, RecordAttempt { node: 2, attempt: 1 }, RecordAttempt { node: 0, attempt: 1 }, Approve { attempt: 1, proposal: 2, firm_count: 2 }, Accept { node: 2, attempt: 1, proposal: 2 }, Accept { node: 0, attempt: 1, proposal: 2 }, LoseDisk(0), RecordAnnouncement(2), RecordAttempt { node: 2, attempt: 2 }, RecordAnnouncement(1), Recover(0), LowerAdoption(0), Approve { attempt: 2, proposal: 1, firm_count: 3 }, DropAcceptance { node: 2, attempt: 2 }, Accept { node: 2, attempt: 2, proposal: 1 }, Accept { node: 1, attempt: 2, proposal: 1 }
```

## openings

```text
ok openings/exhaustive/liar: 20478 states, 0 s
ok openings/exhaustive/liar-forged: 210667 states, 0 s
ok openings/exhaustive/liar-and-absent: 96155 states, 0 s
ok openings/exhaustive/liar-and-absent-forged: 730628 states, 1 s
ok openings/exhaustive/liar-and-learner: 760052 states, 2 s
ok openings/exhaustive/absent: 395477 states, 0 s
ok openings/random/seven-voters: 8282920 states, 18 s
ok openings/random/seven-voters-forged: 10139176 states, 23 s
ok openings/random/seven-voters-two-liars: 6306842 states, 9 s
ok openings/mutation/OpeningAfterApproval/liar: 7906 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(0, 2), StoreOldOpening(1), StoreOldOpening(2), Advance(1, Approved), Advance(2, Approved), RecordAnnouncement(1, 2), SignNewOpening(OldOpening, 0), RecordAnnouncement(2, 2), Ack(1, OldOpening), Ack(1, NewOpening), Ack(2, OldOpening), Ack(2, NewOpening), Deliver(1, NewOpening), Deliver(2, NewOpening), Advance(1, Ready), Advance(2, Ready), Advance(0, Approved), Advance(0, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(1, NextEpoch), StoreOldOpening(0), Advance(0, Ended), Deliver(0, NewOpening)
ok openings/mutation/OpeningAfterSuccession/liar-forged: 11129 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(0, 2), Ack(1, Batch), Advance(2, Approved), Advance(2, Ready), RecordAnnouncement(2, 2), SignNewOpening(Batch, 0), Ack(1, NewOpening), Ack(2, Batch), Ack(2, NewOpening), Advance(1, Approved), Advance(1, Ready), Advance(0, Approved), Advance(0, Ready), Decide, Advance(2, Ended), Advance(1, Ended), Advance(2, NextEpoch), Advance(1, NextEpoch), Advance(0, Ended), StoreOldOpening(0), Ack(0, OldOpening)
ok openings/mutation/CertifiedOpeningIsRefused/absent: 33 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(1, 2), StoreOldOpening(2), StoreOldOpening(3), StoreOldOpening(1), StoreOldOpening(0), Advance(2, Approved), Advance(3, Approved), RecordAnnouncement(2, 2), RecordAnnouncement(3, 2), SignNewOpening(OldOpening, 0), Ack(2, OldOpening), Ack(2, NewOpening), Ack(3, OldOpening), Ack(3, NewOpening), Advance(1, Approved), Ack(1, OldOpening), Ack(1, NewOpening), Deliver(1, NewOpening), Deliver(2, NewOpening), Deliver(3, NewOpening), Advance(1, Ready), Advance(2, Ready), Advance(3, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(3, Ended), Advance(1, NextEpoch), Advance(2, NextEpoch), Advance(3, NextEpoch), Advance(0, Ended), RecordAnnouncement(0, 2)
ok openings/mutation/ReadyWithStoredOpening/liar: 37 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(0, 2), StoreOldOpening(1), StoreOldOpening(2), StoreOldOpening(0), Advance(1, Approved), Advance(2, Approved), Advance(1, Ready), Advance(2, Ready), RecordAnnouncement(1, 2), SignNewOpening(OldOpening, 0), RecordAnnouncement(2, 2), Ack(1, OldOpening), Ack(1, NewOpening), Ack(2, OldOpening), Ack(2, NewOpening), Deliver(1, NewOpening), Deliver(2, NewOpening), Advance(0, Approved), Advance(0, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(1, NextEpoch), Advance(0, Ended), Deliver(0, NewOpening)
ok openings/mutation/QuorumOfVoters/liar: 40 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(0, 2), StoreOldOpening(1), StoreOldOpening(2), StoreOldOpening(0), Advance(1, Approved), Advance(2, Approved), RecordAnnouncement(1, 2), SignNewOpening(OldOpening, 0), RecordAnnouncement(2, 2), Ack(1, OldOpening), Ack(1, NewOpening), Ack(2, OldOpening), Ack(2, NewOpening), Deliver(1, NewOpening), Deliver(2, NewOpening), Advance(1, Ready), Advance(2, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(1, NextEpoch), Advance(0, Ended), Deliver(0, NewOpening)
ok openings/mutation/NoDrop/absent: 258219 states, 0 s
    a peer cannot cover the acks of a node: RecordAnnouncement(1, 2), StoreOldOpening(0), Advance(2, Approved), Advance(3, Approved), Advance(2, Ready), Advance(3, Ready), RecordAnnouncement(2, 2), RecordAnnouncement(3, 2), SignNewOpening(OldOpening, 0), Advance(1, Approved), Advance(1, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(3, Ended), Advance(1, NextEpoch), Advance(2, NextEpoch), Advance(3, NextEpoch), Advance(0, Ended), RecordAnnouncement(0, 2), Advance(0, NextEpoch), Ack(0, OldOpening)
ok openings/mutation/NoDrop/liar-and-learner: 362846 states, 1 s
    a peer cannot cover the acks of a node: RecordAnnouncement(3, 2), StoreOldOpening(3), Advance(3, Approved), Ack(3, OldOpening), Advance(0, Approved), Advance(1, Approved), Advance(2, Approved), Advance(0, Ready), Advance(1, Ready), Advance(2, Ready), Decide, Advance(3, Ended), Advance(0, Ended), Advance(1, Ended), Advance(3, NextEpoch), Advance(0, NextEpoch), Advance(1, NextEpoch), Advance(2, Ended), Advance(2, NextEpoch), RecordAnnouncement(0, 2), RecordAnnouncement(1, 2), SignNewOpening(OldOpening, 1), Ack(3, NewOpening), RecordAnnouncement(2, 2)
ok openings/mutation/DropEveryOpening/liar: 339 states, 0 s
    a node cannot enter the next epoch: RecordAnnouncement(0, 2), StoreOldOpening(1), StoreOldOpening(2), StoreOldOpening(0), Advance(1, Approved), Advance(2, Approved), RecordAnnouncement(1, 2), SignNewOpening(Empty, 0), Ack(2, NewOpening), Advance(2, Ready), Ack(1, NewOpening), Deliver(2, NewOpening), Advance(1, Ready), Deliver(1, NewOpening), Advance(0, Approved), Ack(0, NewOpening), Advance(0, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(1, NextEpoch), Advance(0, Ended), Deliver(0, NewOpening)
ok openings/mutation/ReportAfterDrop/liar-and-absent: 45026 states, 0 s
    fork: RecordAnnouncement(1, 2), StoreOldOpening(2), StoreOldOpening(0), Advance(2, Approved), Ack(2, OldOpening), RecordAnnouncement(2, 2), Advance(1, Approved), Advance(1, Ready), Advance(0, Approved), Ack(0, OldOpening), Deliver(2, OldOpening), Advance(2, Ready), Decide, Advance(2, Ended), Advance(1, Ended), Advance(2, NextEpoch), Advance(0, Ended), Advance(1, NextEpoch), RecordAnnouncement(0, 2), Advance(0, NextEpoch), SignNewOpening(Empty, 1), Ack(1, NewOpening), Deliver(1, OldOpening), Ack(0, NewOpening)
ok openings/mutation/NoReportAfterEntry/absent: 35 states, 0 s
    a peer cannot cover the acks of a node: RecordAnnouncement(1, 2), StoreOldOpening(2), StoreOldOpening(3), StoreOldOpening(1), StoreOldOpening(0), Advance(2, Approved), Advance(3, Approved), RecordAnnouncement(2, 2), RecordAnnouncement(3, 2), SignNewOpening(OldOpening, 0), Ack(2, OldOpening), Ack(2, NewOpening), Ack(3, OldOpening), Ack(3, NewOpening), Advance(1, Approved), Ack(1, OldOpening), Ack(1, NewOpening), Deliver(1, NewOpening), Deliver(2, NewOpening), Deliver(3, NewOpening), Advance(1, Ready), Advance(2, Ready), Advance(3, Ready), Decide, Advance(1, Ended), Advance(2, Ended), Advance(3, Ended), Advance(1, NextEpoch), Advance(2, NextEpoch), Advance(3, NextEpoch), Advance(0, Ended), Deliver(0, NewOpening), Advance(0, NextEpoch)
```
