package io.rivenhall;

/** Whether this client can read a message's payload. */
public enum Access {
  /** Every firm can. */
  PUBLIC,
  /** Every reader gets this same plaintext. */
  DECRYPTED,
  /** The message is private to other firms. */
  NOT_READER,
  /**
   * This firm is a reader, but the profile's {@code encryption_keys} lack its key. The other
   * readers may have acted on the message, so add the key and read it again.
   */
  MISSING_KEY,
  /** The sender has lied, and no reader gets a plaintext. */
  REJECTED;

  /** {@return whether the payload is the plaintext} */
  public boolean isReadable() {
    return this == PUBLIC || this == DECRYPTED;
  }
}
