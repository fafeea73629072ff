# Bug: socket_output_commit

Found by a model tester of the clients.

**Symptom.** With a socket as its standard output, as a Node.js parent gives, `subscribe --consumer` committed 100 lines of
which the reader took none.

**Cause.** Every output except a file or a pipe counted as read at once.

**Fix.** `output_sync.rs` classifies the output once. For a Unix stream socket, a commit waits until `SIOCOUTQ` is 0 and then
checks for `POLLERR`, because a reader's exit also empties the queue. systemd's journal is such a socket. A TCP or datagram
socket is refused, since an empty queue there says nothing about the reader. A block device is synced like a file.

**Test.** `lines_in_a_socket_are_committed_only_once_they_are_read` and `consumer_refuses_to_print_to_a_network_socket`; both
fail without the fix. The tester's script passes. It was not run under a live systemd.

**Cost.** A program that gave the command a TCP socket must add a pipe.
