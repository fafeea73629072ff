package io.rivenhall;

/**
 * A named consumer as one node sees it.
 *
 * @param name the name in {@code node.toml}
 * @param cursor the commits that the node has
 * @param lagMessageCount how many delivered messages {@code cursor} does not cover
 * @param blocking whether the consumer holds the node's oldest unreleased message
 * @param abandoned whether an operator has given up on the consumer
 * @param neverConnected whether no client has committed under this name, which may be misspelled
 * @param nodeCurrent if false, a lag of 0 does not mean that the consumer has every message
 */
public record ConsumerStatus(
    String name,
    Cursor cursor,
    long lagMessageCount,
    boolean blocking,
    boolean abandoned,
    boolean neverConnected,
    boolean nodeCurrent) {
  static ConsumerStatus decode(Decoder input) {
    return new ConsumerStatus(
        input.readString(),
        new Cursor(input),
        input.readLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean());
  }
}
