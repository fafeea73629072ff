package io.rivenhall;

/** The TLS certificate, its permissions or the committee is wrong. A retry cannot succeed. */
public final class RejectedException extends RivenhallException {
  private static final long serialVersionUID = 1;

  RejectedException(String message) {
    super(message);
  }
}
