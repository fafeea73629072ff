package io.rivenhall;

/** No node of the profile was reachable within the timeout. A retry can succeed. */
public final class UnavailableException extends RivenhallException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super(message);
  }
}
