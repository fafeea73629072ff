package io.rivenhall;

/** {@link Producer#flush} found a refused or unknown message. Its future says which. */
public final class ProducerStoppedException extends PublishException {
  private static final long serialVersionUID = 1;

  ProducerStoppedException(Failure failure) {
    super(failure);
  }
}
