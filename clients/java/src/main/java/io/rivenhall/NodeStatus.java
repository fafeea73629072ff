package io.rivenhall;

import java.util.List;

/**
 * What an application needs to know about one node. {@code rivenhall status} shows more.
 *
 * @param node the node's ID
 * @param version its release
 * @param ready whether it accepts publishes and is current
 * @param current whether it keeps up with its peers; otherwise it may lack any number of messages
 * @param notReadyReason empty if it is ready
 * @param warnings conditions that need an operator
 * @param delivered covers everything that it has delivered
 * @param maxPayloadBytes the limit on a message's payload and headers
 */
public record NodeStatus(
    int node,
    String version,
    boolean ready,
    boolean current,
    String notReadyReason,
    List<String> warnings,
    Cursor delivered,
    long maxPayloadBytes) {
  static NodeStatus decode(Decoder input) {
    return new NodeStatus(
        input.readInt(),
        input.readString(),
        input.readBoolean(),
        input.readBoolean(),
        input.readString(),
        input.readStrings(),
        new Cursor(input),
        input.readLong());
  }
}
