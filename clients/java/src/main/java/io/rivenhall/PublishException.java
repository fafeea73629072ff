package io.rivenhall;

/** A message has no receipt, and its producer is stopped until {@link Producer#resume}. */
public abstract sealed class PublishException extends RivenhallException
    permits RefusedException, UnknownOutcomeException, ProducerStoppedException {
  private static final long serialVersionUID = 1;

  /** The result of {@link #getCode}. */
  private final String code;

  /** The result of {@link #getRootCode}. */
  private final String rootCode;

  /** The result of {@link #getExpectedSequence}. */
  private final long expectedSequence;

  record Failure(String description, String code, String rootCode, long expectedSequence) {
    static Failure decode(Decoder input) {
      return new Failure(
          input.readString(), input.readString(), input.readString(), input.readLong());
    }
  }

  PublishException(Failure failure) {
    super(failure.description());
    code = failure.code();
    rootCode = failure.rootCode();
    expectedSequence = failure.expectedSequence();
  }

  /**
   * {@return a stable name of the reason, such as {@code SEQUENCE_CONFLICT}} After {@code
   * INTERNAL}, which is a bug in this library, the producer is closed.
   */
  public String getCode() {
    return code;
  }

  /** {@return the code behind {@code TIMEOUT} or {@code EARLIER_FAILURE}, or else the code} */
  public String getRootCode() {
    return rootCode;
  }

  /**
   * {@return the lowest number without a receipt or, after a conflict or a gap, the next free one}
   */
  public long getExpectedSequence() {
    return expectedSequence;
  }
}
