# Isolating the handshakes of peers

## One firm's authorities

A dialer states its node ID after TLS. The acceptor therefore verified it twice: in TLS against all firms' authorities, and then
against its own firm's. The first check seemed harmless, because the second is stricter. But webpki tries every anchor with the
issuer's name and stops after 100 signature checks. A member file with 100 authorities that copied other firms' subjects left the
committee digest unchanged, and 3 of 6 starts had no quorum. The order of a hash map decided which.

| Option | Assessment |
|---|---|
| Only limit the authorities per firm | With a limit of 8, 15 firms of the tolerated 21 still exceed 100. |
| Reject a subject that two firms share | Two firms' own PKIs can both be called "Root CA", and a copy of an intermediate's subject would pass. |
| Verify the chain only after the hello | Smallest, but a dialer with a wrong certificate gets no TLS alert, and logs only a closed connection. |
| **Select the firm by the node name in the certificate** | Chosen. The limit of 8 then only bounds the cost of that firm's handshakes. |

## One host's connections

At its limit of pending connections, a port aborted the oldest. A host that opened 256 connections within one handshake's three
round trips thus aborted everybody's.

| Option | Assessment |
|---|---|
| Admit only the committee's addresses | A node's source address need not be its `peer_address`, and clients have no list. |
| A fixed limit per address | It refuses the clients behind one load balancer while the port is idle. |
| **At the limit, abort the oldest connection of the source with the most** | Chosen, for all three ports. It has no parameter. |

A source is an IPv4 address or an IPv6 /64, because one host can use every address of its /64. As many sources as the limit can
still abort a handshake, so the peer port belongs behind a firewall.
