package io.rivenhall;

/** A bug in this library, such as a Rust panic. Close the object and create a new one. */
public final class InternalException extends RivenhallException {
  private static final long serialVersionUID = 1;

  InternalException(String message) {
    super(message);
  }
}
