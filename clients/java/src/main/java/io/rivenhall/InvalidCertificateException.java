package io.rivenhall;

/** A certificate does not parse, does not verify or is for another payload. */
public final class InvalidCertificateException extends RivenhallException {
  private static final long serialVersionUID = 1;

  InvalidCertificateException(String message) {
    super(message);
  }
}
