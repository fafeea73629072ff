package io.rivenhall;

import static io.rivenhall.Support.TIMEOUT;
import static io.rivenhall.Support.getFailure;
import static io.rivenhall.Support.getText;
import static io.rivenhall.Support.readMessages;
import static io.rivenhall.Support.toBytes;
import static io.rivenhall.Support.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.rivenhall.Support.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Interrupts, closes from other threads and Rust panics. */
final class ThreadingTest extends ClusterTest {
  private static void injectPanic(String methodName) {
    new Encoder().writeString(methodName).call(Native::injectPanic, Native.NO_HANDLE);
  }

  /** A producer whose window stays full until {@link #publishRequirement}. */
  private record BlockedProducer(
      Producer producer, CompletableFuture<Receipt> first, CompletableFuture<Receipt> third) {}

  private BlockedProducer createBlockedProducer() throws InterruptedException {
    var options = client.newProducer().name(name, 1).windowBytes(1);
    Producer producer = options.timeout(TIMEOUT).dependencyTimeout(TIMEOUT).build();
    var builder = Publication.builder(name, toBytes("first"));
    builder.requires(new Requirement("firm-1", name, 1));
    CompletableFuture<Receipt> first = producer.publish(builder.build());
    // The sender thread holds one further message, and the queue another.
    producer.publish(name, toBytes("second"));
    return new BlockedProducer(producer, first, producer.publish(name, toBytes("third")));
  }

  private void publishRequirement() throws Exception {
    try (RivenhallClient other = cluster.connect("firm-1")) {
      other.newProducer().name(name, 1).build().publish("requirement", new byte[0]).get();
    }
  }

  @Test
  void interruptedPublishUsesNoNumber() throws Exception {
    BlockedProducer blocked = createBlockedProducer();
    var task = Task.startInside("await", () -> blocked.producer.publish(name, toBytes("x")));
    task.thread().interrupt();
    getFailure(InterruptedException.class, task.result());
    publishRequirement();
    assertEquals(4, blocked.producer.publish(name, toBytes("fourth")).get().producerSequence());
    assertEquals(1, blocked.first.getNow(null).producerSequence());
    assertEquals("fourth", getText(readMessages(createSubscriber(), 4).get(3)));
  }

  @Test
  void closeEndsAWaitingPublishAndCompletesTheQueuedOnes() throws Exception {
    BlockedProducer blocked = createBlockedProducer();
    var task = Task.startInside("await", () -> blocked.producer.publish(name, toBytes("x")));
    Thread.currentThread().interrupt();
    blocked.producer.close();
    assertTrue(Thread.interrupted());
    getFailure(ClosedException.class, task.result());
    assertThrows(ClosedException.class, blocked.producer::resume);
    assertFalse(blocked.first.isDone());
    publishRequirement();
    blocked.producer.close();
    assertEquals(3, blocked.third.getNow(null).producerSequence());
  }

  @Test
  void interruptAndCloseEndAWaitingPoll() throws Exception {
    Subscriber subscriber = createSubscriber();
    var interrupted = Task.startInside("exchangeBuffer", () -> subscriber.poll(TIMEOUT));
    assertEquals(List.of(), subscriber.poll(Duration.ofMillis(1)).messages());
    interrupted.thread().interrupt();
    getFailure(InterruptedException.class, interrupted.result());
    MessageId id = publishNumbers(1).get(0).id();
    assertEquals(id, readMessages(subscriber, 1).get(0).id());

    var closed = Task.startInside("exchangeBuffer", () -> subscriber.poll(TIMEOUT));
    client.close();
    getFailure(ClosedException.class, closed.result());
    assertTrue(subscriber.getCursor().covers(id));
    assertThrows(ClosedException.class, client::getStatus);
  }

  @Test
  void eachFutureHasItsOwnOutcomeUnderInterruptsAndAClose() throws Exception {
    Producer producer = client.newProducer().name(name, 1).windowBytes(20_000).build();
    Map<String, CompletableFuture<Receipt>> futures = new ConcurrentHashMap<>();
    Callable<Void> publishUntilClosed =
        () -> {
          while (true) {
            String payload = UUID.randomUUID().toString();
            try {
              futures.put(payload, producer.publish(name, toBytes(payload)));
            } catch (InterruptedException error) {
              // The message is not queued, so the subscriber must not get it.
            }
          }
        };
    var tasks = Stream.generate(() -> Task.start(publishUntilClosed)).limit(4).toList();
    waitUntil(
        "2000 messages are queued",
        () -> {
          tasks.forEach(task -> task.thread().interrupt());
          return futures.size() >= 2000;
        });
    producer.close();
    tasks.forEach(task -> getFailure(ClosedException.class, task.result()));

    for (Message message : readMessages(createSubscriber(), futures.size())) {
      assertEquals(message.id(), futures.get(getText(message)).getNow(null).id());
    }
    assertEquals(
        futures.size(), client.getProducerStatus("firm-0", name).get(0).value().ackedSequence());
  }

  @Test
  void actionOnAFutureCanPublishAndClose() throws Exception {
    BlockedProducer blocked = createBlockedProducer();
    CompletableFuture<Receipt> fourth =
        blocked.first.thenCompose(
            receipt -> {
              try (Producer producer = blocked.producer) {
                assertThrows(IllegalStateException.class, producer::flush);
                return producer.publish(name, toBytes("fourth"));
              } catch (InterruptedException error) {
                throw new AssertionError(error);
              }
            });
    publishRequirement();
    assertEquals(4, fourth.get().producerSequence());
  }

  @Test
  void actionsOfTwoProducersCanCloseTheirClient() throws Exception {
    // A deadlock in the shared client would also block `closeClient`.
    RivenhallClient owner = cluster.connect("firm-0");
    Requirement requirement = new Requirement("firm-1", name, 1);
    Publication publication = Publication.builder(name, toBytes(1)).requires(requirement).build();
    Phaser actionsStarted = new Phaser(2);
    Runnable closeOwner =
        () -> {
          actionsStarted.arriveAndAwaitAdvance();
          owner.close();
        };
    var options = owner.newProducer().timeout(TIMEOUT).dependencyTimeout(TIMEOUT);
    var first = options.build().publish(publication).thenRun(closeOwner);
    var second = options.build().publish(publication).thenRun(closeOwner);
    publishRequirement();
    CompletableFuture.allOf(first, second).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    owner.close();
  }

  @Test
  void panicInAPublishKeepsItsOutcome() throws Exception {
    Producer producer = createProducer();
    injectPanic("publish");
    assertEquals(1, producer.publish(name, toBytes(1)).get().producerSequence());
    producer.close();
    assertEquals(
        "INTERNAL", assertThrows(ProducerStoppedException.class, producer::flush).getCode());
  }

  @Test
  void panicThatLosesOutcomesMakesThemUnknown() throws Exception {
    Producer producer = createProducer();
    injectPanic("read_outcomes");
    var failure = getFailure(UnknownOutcomeException.class, producer.publish(name, toBytes(1)));
    assertTrue(failure.getMessage().contains("injected panic"), failure.getMessage());
    assertEquals(1, failure.getExpectedSequence());
    assertTrue(createProducer().publish(name, toBytes(1)).get().isDuplicate());
  }

  @Test
  void panicInAPollSkipsNoMessage() throws Exception {
    publishNumbers(1);
    Subscriber subscriber = createSubscriber();
    injectPanic("poll");
    assertThrows(InternalException.class, () -> subscriber.poll(TIMEOUT));
    assertThrows(ClosedException.class, () -> subscriber.poll(TIMEOUT));
    var options = client.newSubscriber().subjects(name).cursor(subscriber.getCursor());
    assertEquals("1", getText(readMessages(options.build(), 1).get(0)));
  }
}
