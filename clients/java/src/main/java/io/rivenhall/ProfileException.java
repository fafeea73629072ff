package io.rivenhall;

/** The profile, the committee file or a file that they name is unreadable or invalid. */
public final class ProfileException extends RivenhallException {
  private static final long serialVersionUID = 1;

  ProfileException(String message) {
    super(message);
  }
}
