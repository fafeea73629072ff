# Bug: live_filter_waits_for_replay

Found by a model tester of the clients.

**Symptom.** A filtered subscription at the current cursor waited 0.7 to 1.1 s for another one's replay of 2.5 GB.

**Cause.** It joined any scan within 500,000 messages, whatever their size.

**Fix.** The scan must also be within 128 MiB of sealed segments.

**Test.** `subscriptions_near_each_other_share_one_scan_that_starts_before_all_of_them` has a case with large messages. The script
measures 0.07 s.

**Cost.** Replays that are further apart each make their own pass over the log. Not measured.
