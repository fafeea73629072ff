# An altered index reordered or hid messages

Found by a model tester of disk and archive faults. Swapping two deliveries in an index, or marking one as a duplicate, changed
a replay without an error.

## Cause

An index had only a CRC.

## Fix

Each index has a keyed BLAKE3 MAC under a secret derived from the node's signing key, so it survives a disk loss. Only the node
reads its own indexes, so a signature would add nothing. Deriving the order and the links again at each read was rejected: it
needs the producers' state at the chunk's start.

Released indexes have no MAC, and accepting any such index would let a forger strip it. So the layout, and each new index, says
up to which number a MAC may be missing. The archiver adds MACs in place, one copy at a time, and lowers that number to 0. For
those chunks a subscription also verifies certificates, dependencies and claimed links.

Two cases remain. Other changes to a released index before it has its MAC, such as a removed link, are not detected. An empty
disk has no trusted record, so it treats an archive whose newest index has no MAC as a released one; refusing that would keep a
released archive from opening after a disk loss.

## Test

`archive::tampering::altered_order_or_link_is_an_error_before_the_first_wrong_message` in the storage tests. Without the check
of dependencies, it showed the cancellation first from a released index.
`index_with_an_altered_producer_is_an_error_for_a_retry` fails on 7fc9b6a. With the fix, the test and the reproduction on real
processes pass.

## Cost

The index format changes, and earlier releases cannot read it. Reasoned, not measured: about 70 bytes per index, two writes for
each released index once, and one certificate verification per batch read from a released chunk.
