package io.rivenhall;

/** The base class of this package's exceptions. */
public abstract class RivenhallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RivenhallException(String message) {
    super(message);
  }
}
