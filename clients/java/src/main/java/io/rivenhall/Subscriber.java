package io.rivenhall;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Returns each message once and after its dependencies, also across a change of node.
 *
 * <p>A {@link RivenhallException} from a poll is final, unless an argument was invalid. To
 * continue, subscribe again from {@link #getCursor}.
 */
public final class Subscriber implements AutoCloseable {
  private final RivenhallClient client;
  private final long handle;
  private final ReentrantLock pollLock = new ReentrantLock();

  /** Its buffer is reused for each batch. Guarded by {@link #pollLock}. */
  private final Encoder request = new Encoder();

  private volatile Cursor cursor;

  private Subscriber(RivenhallClient client, Decoder input) {
    this.client = client;
    handle = input.readLong();
    cursor = new Cursor(input);
  }

  /**
   * Waits for a message, and returns it with up to about 256 KiB of those that arrived with it.
   *
   * @param timeout how long to wait
   * @return a batch, which is empty after the timeout
   * @throws InterruptedException if the thread is interrupted; no message is lost
   * @throws ClosedException if the subscriber is closed before or during the wait
   */
  public MessageBatch poll(Duration timeout) throws InterruptedException {
    return poll(Integer.MAX_VALUE, timeout);
  }

  /**
   * Like {@link #poll(Duration)}, with a limit. A limit of 1 gives each message its own cursor.
   *
   * @param maxCount the most messages to return, at least 1
   * @param timeout how long to wait
   * @return a batch, which is empty after the timeout
   * @throws InterruptedException if the thread is interrupted; no message is lost
   */
  public MessageBatch poll(int maxCount, Duration timeout) throws InterruptedException {
    if (maxCount < 1) {
      throw new InvalidInputException("invalid maxCount " + maxCount + ": expected at least 1");
    }
    Duration remaining = Encoder.validateDuration("timeout", timeout);
    if (!pollLock.tryLock(0, TimeUnit.NANOSECONDS)) {
      long startNanos = System.nanoTime();
      if (!pollLock.tryLock(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)) {
        return new MessageBatch(cursor);
      }
      remaining = timeout.minusNanos(System.nanoTime() - startNanos);
    }
    try {
      request
          .writeLong(maxCount)
          .writeDuration("timeout", remaining.isNegative() ? Duration.ZERO : remaining);
      MessageBatch batch = new MessageBatch(request.callInterruptibly(Native::poll, handle));
      cursor = batch.cursor();
      return batch;
    } catch (InternalException | Error error) {
      // The native side may have taken messages, which a further poll would skip.
      close();
      throw error;
    } finally {
      pollLock.unlock();
    }
  }

  /** {@return the cursor of the last batch, also after an exception or a close} */
  public Cursor getCursor() {
    return cursor;
  }

  /** Ends the subscription, and makes a waiting poll throw {@link ClosedException}. */
  @Override
  public void close() {
    Native.releaseHandle(handle);
    client.unregisterChild(this);
  }

  /** Builds a {@link Subscriber}. {@link RivenhallClient#newSubscriber} returns one. */
  public static final class Builder {
    private final RivenhallClient client;
    private Cursor cursor;
    private Cursor until;
    private Duration idleTimeout;
    private boolean fromEarliest;
    private List<String> subjects = List.of();
    private boolean requestFingerprints;
    private Duration timeout;
    private Duration failoverTimeout;
    private Integer preferredNode;

    Builder(RivenhallClient client) {
      this.client = client;
    }

    /**
     * Starts after a cursor, which the client's publishes follow from then on.
     *
     * @param cursor by default the beginning
     * @return this builder
     */
    public Builder cursor(Cursor cursor) {
      this.cursor = Objects.requireNonNull(cursor, "cursor");
      return this;
    }

    /**
     * Ends the subscription after the messages that a cursor covers.
     *
     * @param cursor the end
     * @return this builder
     */
    public Builder until(Cursor cursor) {
      until = Objects.requireNonNull(cursor, "cursor");
      return this;
    }

    /**
     * Ends the subscription once no message arrives, and a current node has no further one.
     *
     * @param timeout how long no message must have arrived
     * @return this builder
     */
    public Builder idleTimeout(Duration timeout) {
      idleTimeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Skips the messages that all reachable nodes have deleted when the subscription starts.
     *
     * @param isEnabled false by default, which makes them a {@link DeletedException}
     * @return this builder
     */
    public Builder fromEarliest(boolean isEnabled) {
      fromEarliest = isEnabled;
      return this;
    }

    /**
     * Returns only the messages that match any pattern.
     *
     * @param patterns such as {@code settlement.>}; without any, all messages match
     * @return this builder
     */
    public Builder subjects(String... patterns) {
      subjects = List.of(patterns);
      return this;
    }

    /**
     * Has the node send each fingerprint, which saves a hash for each {@link Message#fingerprint}.
     *
     * @param isEnabled false by default
     * @return this builder
     */
    public Builder requestFingerprints(boolean isEnabled) {
      requestFingerprints = isEnabled;
      return this;
    }

    /**
     * Sets how long the subscriber tries while no node accepts the subscription.
     *
     * @param timeout 30 s by default
     * @return this builder
     */
    public Builder timeout(Duration timeout) {
      this.timeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Sets how long a node may be not ready, or behind the cursor, before another one is tried.
     *
     * @param timeout 1 s by default
     * @return this builder
     */
    public Builder failoverTimeout(Duration timeout) {
      failoverTimeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Sets the node to try first.
     *
     * @param node by default the last one that answered the client
     * @return this builder
     */
    public Builder preferredNode(int node) {
      preferredNode = node;
      return this;
    }

    /**
     * {@return a subscriber, which connects in the background}
     *
     * @throws InvalidInputException if an option is malformed, or a cursor is another committee's
     */
    public Subscriber build() {
      Encoder request =
          new Encoder()
              .writeNullable(cursor, Encoder::writeCursor)
              .writeNullable(until, Encoder::writeCursor)
              .writeNullableDuration("idleTimeout", idleTimeout)
              .writeBoolean(fromEarliest)
              .writeList(subjects, Encoder::writeString)
              .writeBoolean(requestFingerprints)
              .writeNullableDuration("timeout", timeout)
              .writeNullableDuration("failoverTimeout", failoverTimeout)
              .writeNullable(preferredNode, Encoder::writeNodeId);
      Decoder response = request.call(Native::subscribe, client.handle);
      Subscriber subscriber = new Subscriber(client, response);
      return client.registerChild(subscriber, subscriber::close);
    }
  }
}
