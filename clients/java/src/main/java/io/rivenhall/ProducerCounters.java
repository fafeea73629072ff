package io.rivenhall;

/**
 * Totals since a producer was created.
 *
 * @param certifiedCount messages with a receipt
 * @param refusedCount refused messages
 * @param unknownCount messages with an unknown outcome
 * @param retryCount transmissions of a message after its first
 * @param temporaryRefusalCount refusals with a retry delay
 * @param failoverCount changes of node
 */
public record ProducerCounters(
    long certifiedCount,
    long refusedCount,
    long unknownCount,
    long retryCount,
    long temporaryRefusalCount,
    long failoverCount) {
  static ProducerCounters decode(Decoder input) {
    return new ProducerCounters(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong());
  }
}
