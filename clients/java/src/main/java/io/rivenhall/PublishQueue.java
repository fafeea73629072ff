package io.rivenhall;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;

/**
 * The accepted messages of one producer, in order. The sender thread takes their encodings in
 * batches, and the completion thread takes their futures.
 */
final class PublishQueue {
  /** Spreads the cost of a native call over many messages, and fits the CPU's cache. */
  private static final int MAX_UNSENT_BYTES = 256 << 10;

  /** The window does not count resolved messages whose futures wait for a slow action. */
  private static final int MAX_FUTURE_COUNT = 1 << 20;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasBatch = lock.newCondition();
  private final Condition hasProgressed = lock.newCondition();
  private final Queue<CompletableFuture<Receipt>> futures = new ArrayDeque<>();
  private final long maxUnsentBytes;
  private Encoder batch = new Encoder();
  private long acceptedCount;
  private long takenCount;
  private long sentCount;
  private long completedCount;
  private boolean isClosed;

  private static final class ReceiptFuture extends CompletableFuture<Receipt> {
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      return false;
    }
  }

  PublishQueue(long windowBytes) {
    maxUnsentBytes = Math.min(windowBytes, MAX_UNSENT_BYTES);
  }

  /** The completion thread must not wait for futures to complete, so it may exceed their limit. */
  CompletableFuture<Receipt> addMessage(
      String subject, byte[] details, byte[] payload, boolean isCompletionThread)
      throws InterruptedException {
    ReceiptFuture future = new ReceiptFuture();
    lock.lockInterruptibly();
    try {
      while (!isClosed
          && (batch.getLength() >= maxUnsentBytes
              || futures.size() >= MAX_FUTURE_COUNT && !isCompletionThread)) {
        hasProgressed.await();
      }
      requireOpen();
      int previousLength = batch.getLength();
      try {
        batch
            .writeString(subject)
            .writeNullable(details, Encoder::writeEncoding)
            .writeBytes(payload);
        futures.add(future);
      } catch (RuntimeException | Error error) {
        batch.truncate(previousLength);
        throw error;
      }
      acceptedCount++;
      hasBatch.signal();
      return future;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Exchanges the previous batch, which has been sent and is empty, for the next one. Returns null
   * once the queue is closed and has none.
   */
  Encoder takeBatch(Encoder previous) {
    lock.lock();
    try {
      sentCount = takenCount;
      hasProgressed.signalAll();
      while (takenCount == acceptedCount) {
        if (isClosed) {
          return null;
        }
        hasBatch.awaitUninterruptibly();
      }
      Encoder next = batch;
      batch = previous;
      takenCount = acceptedCount;
      hasProgressed.signalAll();
      return next;
    } finally {
      lock.unlock();
    }
  }

  /** Removes the first futures, at most {@code maxCount}. */
  List<CompletableFuture<Receipt>> takeFutures(int maxCount) {
    lock.lock();
    try {
      int count = Math.min(maxCount, futures.size());
      List<CompletableFuture<Receipt>> taken = new ArrayList<>(count);
      while (taken.size() < count) {
        taken.add(futures.remove());
      }
      return taken;
    } finally {
      lock.unlock();
    }
  }

  /** Records that all futures that were taken are complete. */
  void markCompleted() {
    lock.lock();
    try {
      completedCount = acceptedCount - futures.size();
      hasProgressed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the Rust producer has every message so far. Throws if the queue is closed. */
  void waitUntilSent() throws InterruptedException {
    waitForCount(
        count -> {
          requireOpen();
          return sentCount >= count;
        });
  }

  /** Waits until the future of every message so far is complete. */
  void waitUntilCompleted() throws InterruptedException {
    waitForCount(count -> completedCount >= count);
  }

  /** Rejects further messages. */
  void close() {
    lock.lock();
    try {
      isClosed = true;
      hasBatch.signal();
      hasProgressed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new ClosedException("the producer is closed");
    }
  }

  private void waitForCount(LongPredicate isReached) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long count = acceptedCount;
      while (!isReached.test(count)) {
        hasProgressed.await();
      }
    } finally {
      lock.unlock();
    }
  }
}
