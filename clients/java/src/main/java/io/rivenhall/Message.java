package io.rivenhall;

import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A delivered message. */
public final class Message {
  private final int sender;
  private final long sequence;
  private final long producerSequence;
  private final long timestampUnixMs;
  private final Origin origin;
  private final byte[] payload;

  /** Null unless the subscription requests fingerprints. */
  private final byte[] fingerprint;

  private final Details details;

  private record Origin(String firm, String producer, String subject) {}

  private record Details(
      List<Requirement> requires,
      Map<String, String> headers,
      Map<String, String> allHeaders,
      Access access,
      String rejection,
      List<String> readers,
      byte[] envelope) {
    static final Details PLAIN =
        new Details(List.of(), Map.of(), null, Access.PUBLIC, null, null, null);

    static Details decode(Decoder input) {
      return new Details(
          input.readList(Requirement::decode),
          input.readHeaders(),
          input.readNullable(Decoder::readHeaders),
          Access.valueOf(input.readString().toUpperCase(Locale.ROOT)),
          input.readNullable(Decoder::readString),
          input.readNullable(Decoder::readStrings),
          input.readNullable(Decoder::readBytes));
    }
  }

  Message(Decoder input, Message previous) {
    sender = input.readInt();
    sequence = input.readLong();
    producerSequence = input.readLong();
    timestampUnixMs = input.readLong();
    origin =
        input.readBoolean()
            ? new Origin(input.readString(), input.readString(), input.readString())
            : previous.origin;
    payload = input.readBytes();
    fingerprint = input.readBoolean() ? input.readBytes(Decoder.FINGERPRINT_BYTES) : null;
    details = input.readBoolean() ? Details.decode(input) : Details.PLAIN;
  }

  /**
   * {@return the ID of this copy} Another subscriber may get a retried message under another ID, so
   * identify instructions by {@link #fingerprint}.
   */
  public MessageId id() {
    return new MessageId(sender, sequence);
  }

  /** {@return the firm that published the message, which no other firm can forge} */
  public String firm() {
    return origin.firm();
  }

  /** {@return the producer's name} */
  public String producer() {
    return origin.producer();
  }

  /** {@return the message's number} */
  public long producerSequence() {
    return producerSequence;
  }

  /** {@return the subject, such as {@code settlement.order}} */
  public String subject() {
    return origin.subject();
  }

  /** {@return the plaintext, if {@link #access} is readable} It is no copy, so do not modify it. */
  public byte[] payload() {
    return payload;
  }

  /** {@return what the certificate covers: for a private message, its envelope} */
  public byte[] certifiedPayload() {
    return details.envelope() == null ? payload : details.envelope();
  }

  /**
   * {@return the hash of everything except the ID, in hex} It is the same at every subscriber. Each
   * call hashes the payload, unless the subscription requests fingerprints.
   */
  public String fingerprint() {
    if (fingerprint != null) {
      return HexFormat.of().formatHex(fingerprint);
    }
    Encoder request =
        new Encoder()
            .writeString(firm())
            .writeString(producer())
            .writeLong(producerSequence)
            .writeString(subject())
            .writeRequirements(requires())
            .writeHeaders(Objects.requireNonNullElse(details.allHeaders(), headers()))
            .writeBytes(certifiedPayload());
    return request.call(Native::computeFingerprint, Native.NO_HANDLE).readFingerprint();
  }

  /** {@return the messages that every node delivers first} */
  public List<Requirement> requires() {
    return details.requires();
  }

  /** {@return the headers, sorted by key} */
  public Map<String, String> headers() {
    return details.headers();
  }

  /** {@return when the sending node claims to have signed it, unless that was before 0.2.0} */
  public Optional<Instant> timestamp() {
    return timestampUnixMs == 0
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(timestampUnixMs));
  }

  /** {@return whether this client can read the payload} */
  public Access access() {
    return details.access();
  }

  /** {@return why {@link #access} is {@link Access#REJECTED}} */
  public Optional<String> rejection() {
    return Optional.ofNullable(details.rejection());
  }

  /** {@return the sorted firms that can read a private message, with its sender} */
  public Optional<List<String>> readers() {
    return Optional.ofNullable(details.readers());
  }

  @Override
  public String toString() {
    return "Message[%s %s/%s/%s %s, %s bytes]"
        .formatted(id(), firm(), producer(), producerSequence, subject(), payload.length);
  }
}
