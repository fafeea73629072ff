# second_empty_start_stops_committee

Found by a model tester of the operator's tools. It is a remainder of [`empty_start_poisons_intact_disks`](empty_start_poisons_intact_disks.md).

- **Symptom.** After all four nodes had started without their volumes for the second time, two or more recovered forever on their intact disks.
- **Cause.** They had opened round 1 after the first time. Among empty peers, they announced round 1 again. If its random bits were higher, it was not
  one round above the tip, and started a full recovery.
- **Fix.** A node also resumes a higher incarnation of round 1. No recovery signs under that round. An earlier resumption does, and S2 reveals
  its acks and headers as before.
- **Test.** `s2_intact_disks_resume_after_each_start_of_all_nodes_on_empty_ones` failed with the fix disabled. The tester's script failed before the fix, and passes.
- **Cost.** None.
