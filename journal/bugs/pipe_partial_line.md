# Bug: pipe_partial_line

Found by a model tester of the clients.

**Symptom.** `subscribe --consumer` was killed within a line of 100 KB. Its successor on the same pipe appended that message to
the fragment and committed it, so the message has no valid line.

**Cause.** A write to a full pipe is not atomic, and a new process cannot see what the reader has taken.

**Fix.** A pipe gets only whole lines that cannot block halfway: up to `PIPE_BUF` at any time, and up to its size while it is empty.
It is enlarged for a longer line. That does not reach a socket, or a line above `fs.pipe-max-size`. During such a write, the open
file has the otherwise inert flag `O_ASYNC`, and a process that finds the flag starts with a line feed.

Rejected: always starting with a line feed would break every reader that parses each line. The flag alone would leave a fragment
after most kills, at which `jq` exits and discards lines that it has read. `O_APPEND` as the flag is also set by `>>`.

**Test.** `killed_consumer_costs_its_successor_on_the_same_output_no_line`, with three line sizes, an oversized line and a socket.

**Cost.** A line above 4 KiB waits for an empty pipe, which is polled after 50 µs to 2 ms.
