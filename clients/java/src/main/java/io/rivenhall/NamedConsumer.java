package io.rivenhall;

/**
 * A consumer that {@code node.toml} declares. The nodes keep every message until it is committed.
 *
 * <p>A committed cursor can trail the application's effects, so resuming from it can repeat
 * messages. For exactly-once effects, resume from a cursor that is stored with them.
 */
public final class NamedConsumer implements AutoCloseable {
  private final RivenhallClient client;
  private final long handle;

  NamedConsumer(RivenhallClient client, long handle) {
    this.client = client;
    this.handle = handle;
  }

  /** {@return what the nodes had when the consumer was opened, merged with every later commit} */
  public Cursor getCursor() {
    return new Cursor(new Encoder().call(Native::getCommittedCursor, handle));
  }

  /**
   * Lets the nodes delete messages. It returns at once, and the commit is sent in the background.
   *
   * @param cursor one that the application has stored
   */
  public void commit(Cursor cursor) {
    new Encoder().writeCursor(cursor).call(Native::commit, handle);
  }

  /**
   * Waits until the commits so far are durable on every reachable node.
   *
   * @throws UnavailableException if that takes longer than the consumer's timeout
   * @throws InterruptedException if the thread is interrupted; the commits are still sent
   */
  public void flush() throws InterruptedException {
    new Encoder().callInterruptibly(Native::flushCommits, handle);
  }

  /**
   * Flushes and stops committing. An interrupt ends the flush and stays set.
   *
   * @throws UnavailableException if the flush fails; the consumer is closed nevertheless
   */
  @Override
  public void close() {
    try {
      flush();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    } catch (ClosedException error) {
      // Closing twice is allowed.
    } finally {
      Native.releaseHandle(handle);
      client.unregisterChild(this);
    }
  }
}
