# What a node keeps by default

## Problem

With `consumers = []`, a node released a message as soon as it had delivered it. The message then lasted for
`replay_retention` or until the budget needed its space: about two minutes of 20 GiB at 100 MB/s, and seconds under another
firm's flood. An application that was down for longer lost certified instructions and their certificates.

## Options

| Option | Drawback |
|---|---|
| Generate `consumers = ["ledger"]` | Existing and hand-written files still lose data |
| Refuse to start without a consumer | Every existing file stops working, and a first trial needs an edit |
| The first commit creates a consumer | Nothing holds the messages before it, a typing error holds them for ever, and a lost disk forgets the name |
| A subscription holds what it has not been sent | Sent is not applied, and a subscriber that is down holds nothing |
| **An implicit consumer `default`** | A firm that never commits fills the disks in the end |

Only the last was built. It needs no rule and no format: the configuration supplies one name, and the commit, the listing and
`retention abandon` are those of any consumer. Its drawback is a refusal that names the consumer, instead of a silent loss.

An archive replaces `default`, because archived messages stay readable. `discard_unread_messages = true` restores the old behaviour.

## What the first version missed

Adding or removing an archive now also removes or adds `default`, and both directions released unread messages. The start
declared consumers before the archive, which left a moment without a holder. And a new consumer started at the first frontier,
which is the present on a node that has only had an archive. A new holder is now added first, and `released` does not move to a
frontier that a consumer has not passed.
