package io.rivenhall;

/** The requested message, or one after the cursor, is older than what the nodes retain. */
public final class DeletedException extends RivenhallException {
  private static final long serialVersionUID = 1;

  DeletedException(String message) {
    super(message);
  }
}
