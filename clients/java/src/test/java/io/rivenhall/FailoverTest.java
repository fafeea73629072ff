package io.rivenhall;

import static io.rivenhall.Support.TIMEOUT;
import static io.rivenhall.Support.getFailure;
import static io.rivenhall.Support.readMessages;
import static io.rivenhall.Support.toBytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FailoverTest {
  @Test
  void nodeFailuresLoseAndRepeatNothing(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 2);
        RivenhallClient client = cluster.connect("firm-0")) {
      var options = client.newProducer().name("payments", 1).preferredNode(0);
      Producer producer = options.timeout(TIMEOUT).build();
      Subscriber subscriber = client.newSubscriber().preferredNode(0).build();
      List<Message> messages = new ArrayList<>();
      for (int number = 1; number <= 2000; number++) {
        producer.publish("order", toBytes(number));
        if (number == 1000) {
          messages.addAll(readMessages(subscriber, 1));
          cluster.killNode(0);
        }
      }
      producer.flush();
      assertTrue(producer.getCounters().failoverCount() > 0);
      messages.addAll(readMessages(subscriber, 1999));
      assertEquals(
          IntStream.rangeClosed(1, 2000).mapToObj(String::valueOf).toList(),
          messages.stream().map(Support::getText).toList());
      assertInstanceOf(UnavailableException.class, client.listConsumers().get(0).error().get());
    }
  }

  @Test
  void messageWithoutAResponseIsUnknown(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory, 1);
        RivenhallClient client = cluster.connect("firm-0")) {
      var options = client.newProducer().name("payments", 1);
      Producer producer = options.timeout(Duration.ofSeconds(5)).build();
      producer.publish("order", toBytes(1)).get();
      cluster.pauseNode(0);
      var failure =
          getFailure(UnknownOutcomeException.class, producer.publish("order", toBytes(2)));
      assertEquals(
          List.of("TIMEOUT", 2L), List.of(failure.getCode(), failure.getExpectedSequence()));
      cluster.resumeNode(0);

      Producer restarted = options.name("payments", 2).timeout(TIMEOUT).build();
      restarted.publish("order", toBytes(2));
      restarted.publish("order", toBytes(3));
      List<Message> messages = readMessages(client.newSubscriber().build(), 3);
      assertEquals(List.of("1", "2", "3"), messages.stream().map(Support::getText).toList());
    }
  }
}
