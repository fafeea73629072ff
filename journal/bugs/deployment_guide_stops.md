# Bug: deployment_guide_stops

Found by a model tester who followed `docs/operations/deployment.md`.

**Symptom.** Publishing stops for good once the disks are full.

**Cause.** The generated nodes declare no consumer, so they keep every message for [`default`](../decisions/default-retention.md). Neither client of the page was
permitted to commit that name, and the page started no consumer. Its test published one message.

**Fix.** `client issue` permits `default` to a client with `--subscribe`, unless it has `--consumer` or `--admin`. The permission is written to
`clients.toml`, so existing clients gain nothing, and it has no effect on a node that declares other names. The page starts a consumer at every firm.

**Rejected.** Permitting `default` to every subscriber in the node would let an existing auditor's client release an application's messages.
Generating `discard_unread_messages = true` would lose messages silently.

**Test.** `committee_of_the_deployment_page_keeps_publishing_beyond_its_disk_budget` runs the page with a budget of 16 MiB, publishes 40 MB, and checks
that every firm has every message and has deleted the first.
With the binary of 5fc7d67, the same commands are denied the consumer, and publishing stops after 39 of the 200 messages.
