# `large_committee_lacks_next_sequence`: `GetProducer` timed out before the next probe

Found by a model that read the code. It was not run on real processes.

- **Cause.** The call waits 2 s for the responses to a later probe (C1). Above 384 nodes the probe interval is 2 to 4 s, so a healthy
  node often omitted `next_sequence`.
- **Fix.** The call requests a probe.
- **Test.** `c1_large_committee_probes_early_only_on_request` fails if the request is ignored.
- **Cost.** While clients call it, a node probes every 500 ms at any size.
