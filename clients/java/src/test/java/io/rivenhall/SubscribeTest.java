package io.rivenhall;

import static io.rivenhall.Support.TIMEOUT;
import static io.rivenhall.Support.getText;
import static io.rivenhall.Support.readMessages;
import static io.rivenhall.Support.runCommand;
import static io.rivenhall.Support.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SubscribeTest extends ClusterTest {
  @Test
  void cursorOfEachBatchResumesAfterIt() throws Exception {
    publishNumbers(100);
    Cursor cursor = client.mergeCursors();
    for (int count = 0; count < 100; ) {
      var options = client.newSubscriber().subjects(name);
      try (Subscriber subscriber = options.cursor(client.parseCursor(cursor.toString())).build()) {
        MessageBatch batch = subscriber.poll(30, TIMEOUT);
        assertTrue(batch.messages().size() <= 30);
        for (Message message : batch) {
          assertEquals(String.valueOf(++count), getText(message));
          assertFalse(cursor.covers(message.id()));
          assertTrue(batch.cursor().covers(message.id()));
        }
        cursor = batch.cursor();
        assertEquals(cursor, subscriber.getCursor());
      }
    }
  }

  @Test
  void emptyBatchesPassFilteredMessagesAndReportTheEnd() throws Exception {
    MessageId id = publishNumbers(1).get(0).id();
    Subscriber filtered = client.newSubscriber().subjects("unused").build();
    waitUntil("the cursor advances", () -> filtered.poll(Duration.ZERO).cursor().covers(id));
    assertFalse(filtered.poll(Duration.ZERO).isEndOfSubscription());

    for (Subscriber.Builder options :
        List.of(
            client.newSubscriber().until(client.getObservedCursor()),
            client.newSubscriber().idleTimeout(Duration.ofMillis(100)))) {
      Subscriber subscriber = options.subjects(name).build();
      assertEquals(id, readMessages(subscriber, 1).get(0).id());
      assertTrue(subscriber.poll(Duration.ofSeconds(Long.MAX_VALUE)).isEndOfSubscription());
    }
  }

  @Test
  void commandLineHasTheSameCursors() throws Exception {
    MessageId id = publishNumbers(1).get(0).id();
    Cursor cursor = client.getObservedCursor();
    assertEquals(List.of(id), cursor.entries());
    assertEquals(cursor.toString(), runCursorCommand("encode", id));
    assertEquals(id, MessageId.parse(runCursorCommand("decode", cursor)));
    Cursor merged =
        client.mergeCursors(cursor, client.parseCursor(runCursorCommand("encode", "3:7")));
    assertEquals(id + "\n3:7", runCursorCommand("decode", merged));
  }

  private String runCursorCommand(String verb, Object argument) throws Exception {
    return runCommand(
        cluster.directory, "rivenhall", "cursor", verb, "--committee=committee.toml", argument);
  }

  @Test
  void closeMakesCommitsDurable() throws Exception {
    publishNumbers(1);
    Cursor cursor = client.getObservedCursor();
    try (NamedConsumer consumer = client.openConsumer("default", TIMEOUT)) {
      consumer.commit(cursor);
    }
    assertEquals(cursor, client.openConsumer("default", TIMEOUT).getCursor());
    ConsumerStatus status = client.listConsumers().get(0).value().get(0);
    assertEquals(List.of("default", cursor), List.of(status.name(), status.cursor()));
    assertThrows(RivenhallException.class, () -> client.openConsumer("undeclared", TIMEOUT));
  }

  @Test
  void lookupsFindAMessage() throws Exception {
    MessageId id = publishNumbers(2).get(0).id();
    waitUntil(
        "both messages are delivered",
        () -> client.getProducerStatus("firm-0", name).get(0).value().deliveredSequence() == 2);
    assertEquals("1", getText(client.getMessage(id)));
    assertEquals(id, client.getCertificate(new Requirement("firm-0", name, 1)).id());
    Cursor cursor = client.getMessageWithCursor(id).cursor();
    Subscriber subscriber = client.newSubscriber().cursor(cursor).build();
    assertEquals("2", getText(readMessages(subscriber, 1).get(0)));

    assertTrue(client.getCurrentCursor(TIMEOUT).covers(id));
    assertTrue(client.getStatus().delivered().covers(id));
    assertFalse(client.findCursor(Instant.MIN, TIMEOUT).covers(id));
    assertFalse(client.findCursor(Duration.ofDays(1), TIMEOUT).covers(id));
    assertTrue(client.findCursor(Instant.MAX, TIMEOUT).covers(id));
    assertThrows(NotFoundException.class, () -> client.getMessage(new MessageId(1, 1000)));
    assertThrows(NotFoundException.class, () -> client.getEvidence(1));
  }
}
