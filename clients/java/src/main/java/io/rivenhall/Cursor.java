package io.rivenhall;

import java.util.List;

/**
 * A position that is valid on every node. Store {@link #toString}, and restore it with {@link
 * RivenhallClient#parseCursor}. The command line and the other clients use the same strings.
 */
public final class Cursor {
  private final String token;
  private final List<MessageId> entries;

  Cursor(Decoder input) {
    token = input.readString();
    entries = input.readList(MessageId::decode);
  }

  /** {@return the last covered message of each sender that has one} */
  public List<MessageId> entries() {
    return entries;
  }

  /**
   * {@return whether the cursor is at or after the message}
   *
   * @param id the message
   */
  public boolean covers(MessageId id) {
    return entries.stream()
        .anyMatch(entry -> entry.sender() == id.sender() && entry.sequence() >= id.sequence());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor cursor && token.equals(cursor.token);
  }

  @Override
  public int hashCode() {
    return token.hashCode();
  }

  /** Returns the string to store. */
  @Override
  public String toString() {
    return token;
  }
}
