# Ledger example

All firms' tables must end equal, although each sees concurrent instructions in its own order and a lying firm can have two
contents certified under one number (D5). That includes two limit changes, or a limit change and an order.

## Which limit applies to an order

| Option | Problem |
|---|---|
| The newest one delivered | Diverges as soon as two producers or two contents are involved |
| The newest one of the same producer, as in `rivenhall demo` | A late second content inserts a limit into the past, and every later order must be judged again |
| A number with two contents is void | The liar can revoke an accepted order, or all orders under a limit, without a cancellation |
| **The one that the order requires; any content under that key may allow it** | A firm can cite an old limit. The limits are its own, so it could also raise them |

Three details would have depended on the order: a `bigint` balance overflows in some orders only, a position of 0 exists only
where the order preceded its cancellation, and the message ID of a retry differs between firms.

## What the crash test found

With seeds 2 to 4 on a busy machine, the lying node halted. Its honest replica fetched a completed range of its own, forged
chain, and S2 stopped it. The liar already hid such batches and certificates, but not ranges. Seed 1 had passed. The liar now
hides ranges too, and the unchanged test passes with seeds 1 to 12, each with about 5,000 honest instructions, 450
conflicts and 21 faults.

A run of three times the length failed for another reason: the liar forged 1,330 of 1,440 messages. Its replica delivers
nothing, so peers send it only 512 batches per chain. A slow machine would have reached that too. The lying firm now
publishes a fixed number of messages per fault, 525 in all, and every assertion is unchanged.

A busy machine later gave 506 of those 525. The liar's replica had become a [follower](following.md), which cancels its feeds and
fetches only 256 batches per chain. A liar with a forged branch now keeps its feeds, so neither limit remains. Its copies also
arrive before the next number, so each of the 105 iterations waits for a lease (D7), and the test takes two minutes.

The test fails with each of four mutants: no epoch check, no transaction around the cursor and the effects, a late limit
that accepts no order, and a late order that ignores its cancellation.

## Restoring a backup

The guide first told operators to copy their own instructions back to the outbox by hand. That missed `outbox_accounts`, so new
orders would have required an outdated limit, and nothing said when the consumer had caught up. `ledger restore` does both, and
asks every node of the firm for its highest acked number. The delivered number would miss an instruction in flight. Having the
consumer maintain the outbox needs no command, but races with new instructions while it catches up; it was not built.

## Database encodings

Another firm's subject `ledger.€` stopped the consumer of a LATIN1 database permanently. Payloads were `bytea` and parsed as ASCII,
but subjects, producer names and `requires` are Unicode in `text` columns. `PGCLIENTENCODING=LATIN1` did the same to a UTF8 database.

| Option | Assessment |
|---|---|
| Skip a message that the database rejects | Firms with different encodings would apply different orders. |
| Escape the names, or store them as `bytea` | Keys would differ from those in existing tables and in `requires`, and every query would decode them. |
| **Set the client encoding, and refuse a database that cannot store Unicode** | Chosen. `ledger init` fails, before any message exists. |

No other field can fail: names have at most 255 bytes and no control characters, so a key has no NUL and fits an index entry.
