package io.rivenhall;

import java.util.HexFormat;
import java.util.Optional;

/** States that a quorum has stored a message, so that every honest node delivers it. */
public final class Receipt {
  private final MessageId id;
  private final long producerSequence;
  private final byte[] fingerprint;
  private final boolean isDuplicate;
  private final Certificate certificate;

  Receipt(Decoder input) {
    id = MessageId.decode(input);
    producerSequence = input.readLong();
    fingerprint = input.readBytes(Decoder.FINGERPRINT_BYTES);
    isDuplicate = input.readBoolean();
    certificate = input.readNullable(Certificate::new);
  }

  /** {@return the ID of the certified copy} */
  public MessageId id() {
    return id;
  }

  /** {@return the message's number} */
  public long producerSequence() {
    return producerSequence;
  }

  /** {@return the {@link Message#fingerprint} that every subscriber sees} */
  public String fingerprint() {
    return HexFormat.of().formatHex(fingerprint);
  }

  /** {@return whether an earlier attempt had already published the message} */
  public boolean isDuplicate() {
    return isDuplicate;
  }

  /** {@return the certificate, if the producer requests them and the node still had it} */
  public Optional<Certificate> certificate() {
    return Optional.ofNullable(certificate);
  }

  @Override
  public String toString() {
    return "Receipt[id=%s, producerSequence=%s, isDuplicate=%s]"
        .formatted(id, producerSequence, isDuplicate);
  }
}
