package io.rivenhall;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Messages in delivery order, and the cursor after them. */
public final class MessageBatch implements Iterable<Message> {
  private final Cursor cursor;
  private final boolean isEndOfSubscription;
  private final List<Message> messages;

  MessageBatch(Decoder input) {
    List<Message> decoded = new ArrayList<>();
    Message previous = null;
    while (input.readBoolean()) {
      previous = new Message(input, previous);
      decoded.add(previous);
    }
    messages = Collections.unmodifiableList(decoded);
    cursor = new Cursor(input);
    isEndOfSubscription = input.readBoolean();
  }

  MessageBatch(Cursor cursor) {
    this.cursor = cursor;
    isEndOfSubscription = false;
    messages = List.of();
  }

  /** {@return the messages, of which there are none after a timeout} */
  public List<Message> messages() {
    return messages;
  }

  /**
   * {@return the cursor that resumes after these messages} Store it in the same transaction as
   * their effects. It also advances past filtered messages, so store that of an empty batch too.
   */
  public Cursor cursor() {
    return cursor;
  }

  /**
   * {@return whether the subscription has reached its {@code until} cursor or its idle timeout}
   * Such a batch has no messages.
   */
  public boolean isEndOfSubscription() {
    return isEndOfSubscription;
  }

  @Override
  public Iterator<Message> iterator() {
    return messages.iterator();
  }
}
