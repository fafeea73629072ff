package io.rivenhall;

/**
 * A named producer's message. Its text form is {@code FIRM/PRODUCER/NUMBER}.
 *
 * @param firm the firm that publishes the message
 * @param producer the producer's name
 * @param producerSequence the message's number, from 1
 */
public record Requirement(String firm, String producer, long producerSequence)
    implements MessageKey {
  /**
   * {@return the requirement with this text form}
   *
   * @param text such as {@code firm-0/payments/1}
   */
  public static Requirement parse(String text) {
    return decode(new Encoder().writeString(text).call(Native::parseRequirement, Native.NO_HANDLE));
  }

  static Requirement decode(Decoder input) {
    return new Requirement(input.readString(), input.readString(), input.readLong());
  }

  void encode(Encoder output) {
    output.writeString(firm).writeString(producer);
    output.writeUnsigned("producerSequence", producerSequence);
  }

  @Override
  public String toString() {
    return firm + "/" + producer + "/" + producerSequence;
  }
}
