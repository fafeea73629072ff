# Bug: exempt_flood_starves_named_producer

Found by a model tester of the fix of [flood_suspends_other_clients](flood_suspends_other_clients.md), which caused it.

**Symptom.** Two clients kept 5.25 MB and 1.65 MB in flight over peer links of 300 kB/s. A named publish timed out after 30 s.

**Cause.** A quarter of any backlog was exempt, so the second flood was suspended only after the first had drained.

**Fix.** The exempt clients may have at most 128 KiB in flight together.

**Test.** `d6_large_floods_of_different_sizes_are_suspended_together` failed on the old code. The tester's script now gets its receipt in 25.5 s.

**Cost.** A client with over 128 KiB in flight is suspended with a flood, even if its share is small.
