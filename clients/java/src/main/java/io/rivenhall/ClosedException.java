package io.rivenhall;

/** The object was closed before or during the call, which has had no effect. */
public final class ClosedException extends RivenhallException {
  private static final long serialVersionUID = 1;

  ClosedException(String message) {
    super(message);
  }
}
