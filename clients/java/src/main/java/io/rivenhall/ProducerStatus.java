package io.rivenhall;

import java.util.OptionalLong;

/**
 * The highest numbers of a producer at one node. They are 0 for an unknown producer.
 *
 * @param deliveredSequence the highest delivered number
 * @param ackedSequence also counts the messages that wait for a certificate
 * @param nextSequence the next free number, if the node can confirm that it has caught up
 */
public record ProducerStatus(
    long deliveredSequence, long ackedSequence, OptionalLong nextSequence) {
  static ProducerStatus decode(Decoder input) {
    return new ProducerStatus(
        input.readLong(),
        input.readLong(),
        input.readBoolean() ? OptionalLong.of(input.readLong()) : OptionalLong.empty());
  }
}
