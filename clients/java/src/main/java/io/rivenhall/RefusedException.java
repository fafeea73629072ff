package io.rivenhall;

/**
 * No attempt by this producer was or will be delivered. If an earlier process may have sent the
 * same number, treat the outcome as unknown.
 */
public final class RefusedException extends PublishException {
  private static final long serialVersionUID = 1;

  RefusedException(Failure failure) {
    super(failure);
  }
}
