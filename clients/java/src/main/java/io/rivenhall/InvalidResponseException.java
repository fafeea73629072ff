package io.rivenhall;

/** A node's response breaks the rules of the API, or its certificate does not verify. */
public final class InvalidResponseException extends RivenhallException {
  private static final long serialVersionUID = 1;

  InvalidResponseException(String message) {
    super(message);
  }
}
