# The reconciliation digest

Two firms need one value for "everything up to this cursor", although their orders differ and a retried message may have
several copies (D3).

| Option | Problem |
|---|---|
| Hash each chain's header digest at the cursor | Instant, but a cursor may end inside a batch, and it compares nothing that a subscriber is shown |
| Keep a running digest in the node | A cursor from another firm is no prefix of the local order. It would also add work to every delivery. |
| Subscribe, and drop the IDs that the cursor does not cover | Wrong. If the uncovered copy was delivered first here, it hides the covered one, and this firm counts neither. |
| An end cursor in the node's subscription, and a hash in the client | Chosen. It reads the whole range. |

Only the last was built. The subscription's read position passes messages beyond the end, so that a replay from the archive still
reaches its limit, but only a copy within the end hides another. A storage test checks all 4,096 pairs of start and end cursors over
three copies of three messages, from the log and from the archive.

XOR of fingerprints is forged by Gaussian elimination, and a 256-bit sum by Wagner's algorithm. Sorting needs memory for the whole
range. LtHash needs 2 KiB.

`digest` of 10,287 messages of 2 KB took 0.16 to 0.19 s of client CPU in three runs, including the start: about 17 µs a message.
The conclusion that one process only just keeps up with 50,000 messages a second was wrong, because the range was too short: an
empty one takes 0.06 s. 200,000 such messages took 1.05 to 1.11 s of client CPU and 1.02 to 1.26 s in all, in three runs against
`rivenhall dev` on a busy 8-core AMD EPYC virtual machine. That is 5.4 µs a message, and 160,000 to 195,000 a second.

`perf` attributes 46% to BLAKE3's compression, mostly of payloads, and 6% to LtHash. Taking the node's fingerprints would save the former.
It was not tried: the client's own hash is what shows that the node returns the same bytes.
