# Bug: replay_over_limited_link

Found by a model tester of other systems' bug reports.

**Symptom.** 28 to 30 of 32 subscribers on one link of 100 Mbit/s got no message, and exited after 30 s.

**Cause.** The first response had up to 2 MiB and a fixed timeout of 3 s.

**Fix.** A call's timeout starts again while bytes arrive, and that of a stream doubles after each timeout, for a slow disk or
archive. A subscription's responses start at 64 KiB and grow while the socket takes them within 250 ms, so that slow subscribers
also stay within their client's share. See [the keepalive](keepalive_behind_buffered_data.md) for the monitor of a
connection's input.

The stall and idle timeouts of a running subscription had the same mistake, and now count bytes too.
`idle_timeout_waits_for_a_response_that_is_arriving` failed before.

**Rejected.** An empty first response: released clients take it for success, and would retry a deleted cursor forever.

**Test.** `subscriber_waits_for_a_first_response_that_is_arriving` failed before. The script passes with 203 MB on the link, and
with 6 MB for `--single`.

**Cost.** Five smaller responses at the start of a replay. Not measured.
