package io.rivenhall;

/** An argument is malformed or out of range. The call has had no effect. */
public final class InvalidInputException extends RivenhallException {
  private static final long serialVersionUID = 1;

  InvalidInputException(String message) {
    super(message);
  }
}
