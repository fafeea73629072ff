package io.rivenhall;

/**
 * Identifies one copy of a message on every node. Its text form is {@code SENDER:SEQUENCE}.
 *
 * @param sender the node that broadcast the message
 * @param sequence the message's position in that node's chain
 */
public record MessageId(int sender, long sequence) implements MessageKey {
  /**
   * Validates the components.
   *
   * @param sender from 0 to 65535
   * @param sequence at least 0
   */
  public MessageId {
    validateNodeId(sender);
    if (sequence < 0) {
      throw new InvalidInputException("invalid sequence " + sequence + ": expected at least 0");
    }
  }

  /**
   * {@return the ID with this text form}
   *
   * @param text such as {@code 3:1042}
   */
  public static MessageId parse(String text) {
    return decode(new Encoder().writeString(text).call(Native::parseMessageId, Native.NO_HANDLE));
  }

  static int validateNodeId(int node) {
    if (node < 0 || node > 0xffff) {
      throw new InvalidInputException("invalid node ID " + node + ": expected 0 to 65535");
    }
    return node;
  }

  static MessageId decode(Decoder input) {
    return new MessageId(input.readInt(), input.readLong());
  }

  @Override
  public String toString() {
    return sender + ":" + sequence;
  }
}
