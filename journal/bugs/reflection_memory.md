# Bug: reflection_memory

Found by a model tester of other systems' bug reports.

**Symptom.** A client without any permission made a node keep 14 MiB per reflection stream and 6 MiB per health stream.

**Cause.** tonic keeps buffers as large as a stream's largest message, and these services accepted requests of 4 MiB.

**Fix.** Their requests are limited to 1 KiB before they reach tonic. A reflection stream also keeps the descriptors that it has
sent, so it is charged 128 KiB.

**First attempt.** With the limit alone, an oversized reflection request ended with OK, because tonic drops the error. The router
now reports it.

**Not changed.** A rejected call's status stays in HTTP/2, uncharged, while its client does not read the socket. The keepalive
closes such a connection.

**Test.** `large_health_and_reflection_requests_are_refused` and `open_reflection_streams_count_against_their_clients_share`
failed before. The script's peak fell from over 2 GiB to 49 MiB, in both variants.

**Cost.** A client has at most 192 reflection streams.
