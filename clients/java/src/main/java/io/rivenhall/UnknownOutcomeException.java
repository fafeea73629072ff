package io.rivenhall;

/** The message may be delivered. Publish the same content under the same name and number. */
public final class UnknownOutcomeException extends PublishException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(Failure failure) {
    super(failure);
  }
}
