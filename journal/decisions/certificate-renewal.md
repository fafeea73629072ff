# The ceremony, renewal and shutdown

## Problem

One process generated every firm's keys, and any change of a certificate or address needed a restart, which counts towards f.
None of the options below was timed; the choices follow from failure cases.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What firms compare | The SHA-256 sum of a committee file that each assembles itself | The committee digest, which was the first plan. It omits authorities, so a coordinator could give one firm a file with its own CA, and receive that firm's traffic as a peer. |
| What triggers a reload | SIGHUP | Watching files. A half-copied `clients.toml` is valid TOML and would revoke clients, and a key arrives before its certificate. |
| What a reload replaces | One immutable value behind a watch channel, built by the same code as at start | A reloadable resolver and verifier inside rustls. Each part could fail alone, and open connections would not notice. |
| When peers see a renewed certificate | At the reload, one link every 500 ms | At the previous certificate's expiry, when all links would close at once with no operator present. All at the reload, which loses the quorum for a handshake. |
| How clients renew | They read their files at each connection, and keep the last valid ones | A reload call, which every application would have to make |
| How a stopping node ends a publish stream | Outstanding receipts, then `UNAVAILABLE` | A temporary refusal. The client rejects a refusal of a number that is not in flight, and the node cannot know whether one is. |
| When systemd restarts a node | After a crash only | After any failure. A node that halts because its key runs twice would recover, and halt the other copy in turn. |
| The X.509 parser for expiry and serial number | `x509-cert`: 6 more crates to compile | `x509-parser`: 14 more, and new features in 3 existing ones |

Closing peer connections at expiry turns a forgotten renewal into an outage at a known time. Keeping them would move that outage to
the next network fault, and let a stolen key keep its connection forever.

## Rolling restart

Four release nodes on one machine were each restarted twice with SIGTERM, while two `publish --lines` commands sent 109,800 messages
of 2 KB in 13 s. One had a second node and one did not. A node exited 19 to 44 ms after the signal. No publish failed, no receipt was
a duplicate, and every node delivered 109,800 messages.

## The unit's sandbox

A trace of a node through start, name resolution, 40,000 messages, two reloads and shutdown had 68 distinct system calls. The unit's
filter allows all of them, and no mapping was both writable and executable. `systemd-analyze security` rates the unit 1.6 of 10.

## Expiry of client certificates

A client's certificate expired without any warning, because `clients.toml` has only serial numbers.

| Source of the expiry | Assessment |
|---|---|
| A new field in `clients.toml` | Existing files and those of a firm's own PKI lack it, and it cannot show that an application still uses the old files. |
| Open connections | A job that runs once a day would never raise an alert. |
| Every certificate seen | The warning would outlast a renewal, until the old certificate is revoked. |
| **Open connections, and each client's newest** | Chosen. A restarted node knows nothing of a client until it connects. |
