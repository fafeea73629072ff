package io.rivenhall;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Numbers messages consecutively, and retries each under its number until it has an outcome.
 *
 * <p>The first refused or unknown message <b>stops</b> the producer: every later message fails too,
 * until {@link #resume}. So the certified messages are always a prefix of the published ones.
 *
 * <p>One daemon thread per producer completes the futures, in the order of their publishes. An
 * action that is attached without {@code Async} runs on that thread. It may publish, but it delays
 * all later futures, and must not wait for one.
 */
public final class Producer implements AutoCloseable {
  private final RivenhallClient client;
  private final long handle;
  private final long outcomesHandle;
  private final PublishQueue queue;
  private final Thread senderThread = new Thread(this::sendBatches, "rivenhall-sender");
  private final Thread completionThread = new CompletionThread(this::completeFutures);
  private volatile Throwable abortCause;

  /** The lowest number without a receipt. */
  private volatile long expectedSequence;

  /** Its type tells {@link #close} that the caller is an action on a future of any producer. */
  private static final class CompletionThread extends Thread {
    CompletionThread(Runnable task) {
      super(task, "rivenhall-completion");
    }
  }

  private Producer(RivenhallClient client, Decoder input, long firstSequence) {
    this.client = client;
    handle = input.readLong();
    outcomesHandle = input.readLong();
    queue = new PublishQueue(input.readLong());
    expectedSequence = firstSequence;
    senderThread.setDaemon(true);
    completionThread.setDaemon(true);
  }

  /**
   * Queues a message, which gets the next number. This blocks only while the window is full. If it
   * throws, the message is not queued and has used no number.
   *
   * @param publication the message
   * @return its receipt, or a {@link RefusedException} or an {@link UnknownOutcomeException}; the
   *     future cannot be cancelled, and a timeout on it leaves the message in flight
   * @throws InterruptedException if the thread is interrupted before the message is queued
   * @throws InvalidInputException if a header, a requirement or a cursor is malformed
   * @throws ClosedException if the producer is closed before the message is queued
   */
  public CompletableFuture<Receipt> publish(Publication publication) throws InterruptedException {
    if (publication.details != null) {
      new Encoder().writeEncoding(publication.details).call(Native::validateDetails, handle);
    }
    return queue.addMessage(
        publication.subject, publication.details, publication.payload, isCompletionThread());
  }

  /**
   * Publishes a public message without headers or dependencies.
   *
   * @param subject dot-separated tokens, such as {@code settlement.order}
   * @param payload any bytes, which are copied
   * @return as {@link #publish(Publication)}
   * @throws InterruptedException if the thread is interrupted before the message is queued
   */
  public CompletableFuture<Receipt> publish(String subject, byte[] payload)
      throws InterruptedException {
    return queue.addMessage(subject, null, payload, isCompletionThread());
  }

  /**
   * Waits until the futures of all earlier publishes are complete.
   *
   * @throws ProducerStoppedException if a message has failed since the last {@link #resume}
   * @throws IllegalStateException if an action on one of those futures calls it
   * @throws InterruptedException if the thread is interrupted; the messages stay in flight
   */
  public void flush() throws InterruptedException {
    if (isCompletionThread()) {
      throw new IllegalStateException("flush() would deadlock in an action on a receipt's future");
    }
    queue.waitUntilCompleted();
    PublishException.Failure failure = getStopFailure();
    if (failure != null) {
      throw new ProducerStoppedException(failure);
    }
  }

  /**
   * Waits for all outcomes, and lets a stopped producer publish again. A named producer continues
   * at its lowest number without a receipt, and a number with an unknown outcome accepts only the
   * same content. An unnamed one continues under a new name, so a repetition may be delivered
   * twice.
   *
   * @return the number of the next message
   * @throws InterruptedException if the thread is interrupted
   */
  public long resume() throws InterruptedException {
    // The messages that follow a failed one must fail too, and not take its number.
    queue.waitUntilSent();
    return new Encoder().callInterruptibly(Native::resume, handle).readLong();
  }

  /** {@return whether a message has failed since the last {@link #resume}} */
  public boolean isStopped() {
    return getStopFailure() != null;
  }

  /** {@return the totals since the producer was created} */
  public ProducerCounters getCounters() {
    return ProducerCounters.decode(new Encoder().call(Native::getCounters, handle));
  }

  /**
   * Rejects new publishes, and waits until the futures of the queued messages are complete. Only
   * they and {@link #flush} report a failure. An interrupt ends the wait and stays set, and the
   * futures then complete in the background. So they do after a call from an action on any
   * producer's future, which does not wait: two such actions could wait for each other.
   */
  @Override
  public void close() {
    queue.close();
    try {
      if (!(Thread.currentThread() instanceof CompletionThread)) {
        completionThread.join();
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  private PublishException.Failure getStopFailure() {
    return abortCause != null
        ? getAbortFailure()
        : new Encoder()
            .call(Native::getStopFailure, handle)
            .readNullable(PublishException.Failure::decode);
  }

  private boolean isCompletionThread() {
    return Thread.currentThread() == completionThread;
  }

  /** Only the messages that the Rust producer already has can still get their outcome. */
  private void abort(Throwable cause) {
    if (abortCause == null) {
      abortCause = cause;
    }
    queue.close();
    Native.releaseHandle(handle);
  }

  private PublishException.Failure getAbortFailure() {
    String description = String.valueOf(abortCause);
    return new PublishException.Failure(description, "INTERNAL", "INTERNAL", expectedSequence);
  }

  private void sendBatches() {
    try {
      for (Encoder batch = new Encoder(); (batch = queue.takeBatch(batch)) != null; ) {
        batch.call(Native::publish, handle);
      }
      Native.releaseHandle(handle);
    } catch (RuntimeException | Error error) {
      abort(error);
    }
  }

  private void completeFutures() {
    List<CompletableFuture<Receipt>> futures = List.of();
    try {
      Encoder request = new Encoder();
      // There is no outcome only once the handle is released and all have been read.
      do {
        Decoder outcomes = request.call(Native::readOutcomes, outcomesHandle);
        futures = queue.takeFutures(outcomes.readInt());
        applyOutcomes(outcomes, futures);
        queue.markCompleted();
      } while (!futures.isEmpty());
    } catch (RuntimeException | Error error) {
      abort(error);
    }
    for (var unresolved : List.of(futures, queue.takeFutures(Integer.MAX_VALUE))) {
      unresolved.forEach(
          it -> it.completeExceptionally(new UnknownOutcomeException(getAbortFailure())));
    }
    queue.markCompleted();
    Native.releaseHandle(outcomesHandle);
    client.unregisterChild(this);
  }

  private void applyOutcomes(Decoder input, List<CompletableFuture<Receipt>> futures) {
    Receipt receipt = null;
    for (CompletableFuture<Receipt> future : futures) {
      // The cases follow the variants of `OutcomeFields` in `producer.rs`.
      switch (input.readInt()) {
        case 0 -> {
          receipt = new Receipt(input);
          future.complete(receipt);
        }
        case 1 ->
            future.completeExceptionally(
                new RefusedException(PublishException.Failure.decode(input)));
        default ->
            future.completeExceptionally(
                new UnknownOutcomeException(PublishException.Failure.decode(input)));
      }
    }
    if (receipt != null) {
      expectedSequence = receipt.producerSequence() + 1;
    }
  }

  /** Builds a {@link Producer}. {@link RivenhallClient#newProducer} returns one. */
  public static final class Builder {
    private final RivenhallClient client;
    private String name;
    private long firstSequence = 1;
    private Duration timeout;
    private Duration dependencyTimeout;
    private Duration failoverTimeout;
    private Long windowBytes;
    private Boolean attachObserved;
    private boolean requestCertificates;
    private Integer preferredNode;

    Builder(RivenhallClient client) {
      this.client = client;
    }

    /**
     * Names the producer, so that it can repeat a publish after a restart and others can require
     * its messages. The default is a random name.
     *
     * @param name unique in the firm
     * @param firstSequence the next free number, or a used one to repeat its content
     * @return this builder
     */
    public Builder name(String name, long firstSequence) {
      this.name = Objects.requireNonNull(name, "name");
      this.firstSequence = firstSequence;
      return this;
    }

    /**
     * Sets how long the producer retries without receiving any receipt.
     *
     * @param timeout 30 s by default
     * @return this builder
     */
    public Builder timeout(Duration timeout) {
      this.timeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Sets how long each node waits for a message's dependencies.
     *
     * @param timeout 5 s by default, and at most 600 s
     * @return this builder
     */
    public Builder dependencyTimeout(Duration timeout) {
      dependencyTimeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Sets how long a connected node may send no receipt before the producer tries another.
     *
     * @param timeout 3 s by default
     * @return this builder
     */
    public Builder failoverTimeout(Duration timeout) {
      failoverTimeout = Objects.requireNonNull(timeout, "timeout");
      return this;
    }

    /**
     * Limits the size of all messages without an outcome. They are kept outside the Java heap.
     *
     * @param sizeBytes 64 MiB by default
     * @return this builder
     */
    public Builder windowBytes(long sizeBytes) {
      windowBytes = sizeBytes;
      return this;
    }

    /**
     * Orders each message after everything that the client has read or had certified.
     *
     * @param isEnabled true by default
     * @return this builder
     */
    public Builder attachObserved(boolean isEnabled) {
      attachObserved = isEnabled;
      return this;
    }

    /**
     * Adds a verified certificate to each receipt.
     *
     * @param isEnabled false by default
     * @return this builder
     */
    public Builder requestCertificates(boolean isEnabled) {
      requestCertificates = isEnabled;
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
     * {@return a producer, which connects at its first publish}
     *
     * @throws InvalidInputException if an option is malformed or out of range
     */
    public Producer build() {
      Encoder request =
          new Encoder()
              .writeNullable(name, Encoder::writeString)
              .writeUnsigned("firstSequence", firstSequence)
              .writeNullableDuration("timeout", timeout)
              .writeNullableDuration("dependencyTimeout", dependencyTimeout)
              .writeNullableDuration("failoverTimeout", failoverTimeout)
              .writeNullable(windowBytes, (output, it) -> output.writeUnsigned("windowBytes", it))
              .writeNullable(attachObserved, Encoder::writeBoolean)
              .writeBoolean(requestCertificates)
              .writeNullable(preferredNode, Encoder::writeNodeId);
      Decoder response = request.call(Native::createProducer, client.handle);
      Producer producer = new Producer(client, response, firstSequence);
      producer.senderThread.start();
      producer.completionThread.start();
      return client.registerChild(producer, producer::close);
    }
  }
}
