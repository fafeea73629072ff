package io.rivenhall;

/** No reachable node has the requested message or evidence. */
public final class NotFoundException extends RivenhallException {
  private static final long serialVersionUID = 1;

  NotFoundException(String message) {
    super(message);
  }
}
