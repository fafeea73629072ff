package io.rivenhall;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The proof that a quorum certified one message. Every instance has been verified. */
public final class Certificate {
  private final String json;
  private final MessageId id;
  private final Requirement origin;
  private final String subject;
  private final List<Requirement> requires;
  private final Map<String, String> headers;
  private final String fingerprint;
  private final byte[] payload;
  private final List<String> readers;

  Certificate(Decoder input) {
    json = input.readString();
    id = MessageId.decode(input);
    origin = Requirement.decode(input);
    subject = input.readString();
    requires = input.readList(Requirement::decode);
    headers = input.readHeaders();
    fingerprint = input.readFingerprint();
    payload = input.readNullable(Decoder::readBytes);
    readers = input.readNullable(Decoder::readStrings);
  }

  /**
   * {@return the certificate in a document, verified offline}
   *
   * @param json the result of {@link #toJson}, or of the command line
   * @param committeeFile the path of {@code committee.toml}
   * @throws InvalidCertificateException if it does not parse or verify
   */
  public static Certificate fromJson(String json, Path committeeFile) {
    Encoder request = new Encoder().writeString(json).writeString(committeeFile.toString());
    return new Certificate(request.call(Native::parseCertificate, Native.NO_HANDLE));
  }

  /** {@return the document that {@link #fromJson} and {@code rivenhall certificate verify} read} */
  public String toJson() {
    return json;
  }

  /**
   * Checks that the certificate is for a payload.
   *
   * @param candidate the disclosed payload or, without a disclosure, {@link
   *     Message#certifiedPayload}
   * @throws InvalidCertificateException if it is for another one
   */
  public void verifyPayload(byte[] candidate) {
    if (payload == null) {
      Encoder request = new Encoder().writeString(json).writeBytes(candidate);
      request.call(Native::verifyPayload, Native.NO_HANDLE);
    } else if (!Arrays.equals(payload, candidate)) {
      throw new InvalidCertificateException("the payload differs from the disclosed one");
    }
  }

  /** {@return the ID of the certified copy} */
  public MessageId id() {
    return id;
  }

  /** {@return the firm that published the message} */
  public String firm() {
    return origin.firm();
  }

  /** {@return the producer's name} */
  public String producer() {
    return origin.producer();
  }

  /** {@return the message's number} */
  public long producerSequence() {
    return origin.producerSequence();
  }

  /** {@return the message's subject} */
  public String subject() {
    return subject;
  }

  /** {@return the messages that every node delivers first} */
  public List<Requirement> requires() {
    return requires;
  }

  /** {@return the message's headers} */
  public Map<String, String> headers() {
    return headers;
  }

  /** {@return the message's {@link Message#fingerprint}} */
  public String fingerprint() {
    return fingerprint;
  }

  /** {@return a copy of the verified plaintext, if it is disclosed} */
  public Optional<byte[]> payload() {
    return Optional.ofNullable(payload).map(byte[]::clone);
  }

  /** {@return the readers of a disclosed private message} */
  public Optional<List<String>> readers() {
    return Optional.ofNullable(readers);
  }

  @Override
  public String toString() {
    return "Certificate[" + id + " " + origin + "]";
  }
}
