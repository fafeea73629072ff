# Client permissions

## Problem

Any certificate from a firm's authority could do everything, including `retention abandon`, which deletes data. A certificate was
verified once per connection, was valid until the year 4096, and could not be revoked.

## Where permissions live

| Option | For | Against |
|---|---|---|
| In the certificate, with a revocation list | Issuing touches no node | A node with a missing or old list accepts revoked clients. Narrowing a permission needs a new certificate and a revocation. No file says who has access. |
| A file of names | Works with any PKI and automatic renewal | Issuing a revoked name again restores its stolen key |
| **A file of names and serial numbers** | Fails closed. One file to audit. | Issuing and renewing need a reload of the firm's nodes. |

Only the third was built. A firm has few nodes, so a reload is cheap.

## Enforcement

- **No RPC without a permission.** A table with a default of "deny" would fail only at run time, and an option in the `.proto` files
  would put a custom extension into every client's build. `build.rs` instead generates an enum of the RPCs, which one `match` covers.
- **Revocation closes the connection.** Ending each stream with a status needs a check in every handler, and a subscriber that does
  not read never receives it. A closed connection needs no new client logic: the client reconnects, and then continues with a renewed
  certificate or learns the cause. A connection's permissions are therefore immutable, and a check takes no lock.
- **A pattern that is too wide is refused.** Intersecting it with the permission would give a ledger a stream with silent gaps, and
  cost a second match per message. The check runs once per subscription.

## Leaks without a payload

The first design restricted only Publish and Subscribe. Reading the other responses found three ways to confirm a guessed payload,
which matters because an instruction has little entropy.

| Path | Rule |
|---|---|
| A certificate has the unsalted payload digest and the subject | It needs permission for that message |
| A retry gets a duplicate receipt if its content is equal | Subject and producer are checked before the comparison |
| Subscribers see the names of unnamed producers, and could retry as them or use up their numbers | Such a name ends in `@CLIENT` |

Binding an unnamed producer to its first user in memory would not survive a failover. The suffix costs its length in each unnamed
message, and shows the client's name to other firms. Evidence and Merkle paths contain only salted hashes.

## Cost

The subject check of one published message, as the median of 2,001 rounds of 1,000 checks in an optimized loop around
`SubjectPattern::matches`, on a heavily loaded machine:

| `publish` | Time | Of one core at 50,000/s |
|---|---|---|
| `>` | 14 ns | 0.07% |
| `settlement.>` | 26 ns | 0.13% |
| 8 patterns, of which the last matches | 246 ns | 1.2% |

Only the node that accepts a message pays it, so a cache of the previous subject was not worth its code.
