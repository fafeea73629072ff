# Checking the API manual

To find what `docs/usage/api.md` lacked, a throwaway Java client was written from that page and the schema (grpc-java 1.41 and
Netty 4.1.48). Its author had read the Rust client, and compared the page with it too. The client published 20,000 messages
of 2 KiB and 1 MiB while its node was killed, received each once, and committed a named consumer.

| Gap | Found by |
|---|---|
| That Netty offers only TLS 1.2 by default, and the alert arrives as `UNAVAILABLE` | The run |
| A stream to a stopped node made messages unknown, so a plain `SEQUENCE_CONFLICT` was not reported as refused. A client must wait for the response headers, which Java's stubs hide | The run |
| A refusal of a number below `next_producer_sequence` is unknown, not refused | The comparison |
| `SEQUENCE_GAP` and `MISSING_MESSAGE` after a failover need a retry, although they have no delay | The comparison |
| No rule for a node that sends no receipt; `RECOVERING` and `EQUIVOCATED` were not listed | The comparison |
| Nothing warned against dropping messages by producer and number | The comparison |

The page now has the retry loop as pseudocode. With the headers awaited, the Java client reported the conflict as refused.
A maintained Java client was rejected: it would be a second implementation of those rules.
