package io.rivenhall;

import static io.rivenhall.Support.TIMEOUT;
import static io.rivenhall.Support.getFailure;
import static io.rivenhall.Support.getText;
import static io.rivenhall.Support.readMessages;
import static io.rivenhall.Support.toBytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

final class PublishTest extends ClusterTest {
  @Test
  void everyFieldReachesAnotherFirm() throws Exception {
    byte[] payload = new byte[300_000];
    new Random(1).nextBytes(payload);
    Requirement first = Requirement.parse("firm-0/" + name + "/1");
    Producer producer = createProducer();
    MessageId firstId = producer.publish(name, new byte[0]).get().id();
    Publication.Builder builder = Publication.builder(name, payload).header("desk", "fx € 😀");
    Receipt receipt =
        producer
            .publish(
                builder.requires(first).after(firstId).after(client.getObservedCursor()).build())
            .get();

    try (RivenhallClient other = cluster.connect("firm-1")) {
      for (boolean requestFingerprints : List.of(false, true)) {
        var options = other.newSubscriber().subjects(name).requestFingerprints(requestFingerprints);
        List<Message> messages = readMessages(options.build(), 2);
        assertEquals(0, messages.get(0).payload().length);
        Message message = messages.get(1);
        assertEquals(
            List.of(receipt.id(), "firm-0", name, 2L, name, receipt.fingerprint()),
            List.of(
                message.id(),
                message.firm(),
                message.producer(),
                message.producerSequence(),
                message.subject(),
                message.fingerprint()));
        assertArrayEquals(payload, message.payload());
        assertEquals(Map.of("desk", "fx € 😀"), message.headers());
        assertEquals(List.of(first), message.requires());
        assertEquals(Access.PUBLIC, message.access());
        assertTrue(message.timestamp().orElseThrow().isAfter(Instant.now().minusSeconds(3600)));
      }
    }
  }

  @Test
  void repeatedNumberIsADuplicateOrAConflict() throws Exception {
    Receipt original = publishNumbers(1).get(0);
    Receipt retry = createProducer().publish(name, toBytes(1)).get();
    assertEquals(original.id(), retry.id());
    assertEquals(List.of(false, true), List.of(original.isDuplicate(), retry.isDuplicate()));

    var conflict = getFailure(RefusedException.class, createProducer().publish(name, toBytes(2)));
    assertEquals("SEQUENCE_CONFLICT", conflict.getCode());
    assertEquals(2, conflict.getExpectedSequence());
  }

  @Test
  void refusalStopsTheProducerUntilResume() throws Exception {
    Producer producer = createProducer();
    var refusal = getFailure(RefusedException.class, producer.publish("no spaces", toBytes(1)));
    var later = getFailure(RefusedException.class, producer.publish(name, toBytes(1)));
    assertEquals(
        List.of("INVALID_INPUT", "EARLIER_FAILURE", "INVALID_INPUT"),
        List.of(refusal.getCode(), later.getCode(), later.getRootCode()));
    assertThrows(ProducerStoppedException.class, producer::flush);
    assertTrue(producer.isStopped());

    assertEquals(1, producer.resume());
    CompletableFuture<Receipt> future = producer.publish(name, toBytes(1));
    assertFalse(future.cancel(true));
    producer.flush();
    assertEquals(1, future.getNow(null).producerSequence());
    ProducerCounters counters = producer.getCounters();
    assertEquals(List.of(1L, 2L), List.of(counters.certifiedCount(), counters.refusedCount()));
  }

  @Test
  void resumeGivesNoNumberToAMessageBehindTheFailedOne() throws Exception {
    Producer producer = createProducer();
    producer.publish("no spaces", toBytes(1));
    List<CompletableFuture<Receipt>> futures = new ArrayList<>();
    while (futures.size() < 10_000) {
      futures.add(producer.publish(name, toBytes(2)));
    }
    assertEquals(1, producer.resume());
    futures.forEach(future -> getFailure(RefusedException.class, future));
  }

  @Test
  void errorForANegativeArgumentNamesItsParameterAndValue() {
    Duration negative = Duration.ofSeconds(-1);
    var publication = Publication.builder(name, toBytes(1));
    Map<String, Executable> calls =
        Map.of(
            "firstSequence -1", () -> client.newProducer().name(name, -1).build(),
            "windowBytes -1", () -> client.newProducer().windowBytes(-1).build(),
            "producerSequence -1", publication.requires(new Requirement("a", "b", -1))::build,
            "failoverTimeout PT-1S", () -> client.newProducer().failoverTimeout(negative).build(),
            "idleTimeout PT-1S", () -> client.newSubscriber().idleTimeout(negative).build(),
            "age PT-1S", () -> client.findCursor(negative, TIMEOUT),
            "timeout PT-1S", () -> createSubscriber().poll(negative));
    calls.forEach(
        (expected, call) ->
            assertEquals(
                "invalid " + expected + ": it must not be negative",
                assertThrows(InvalidInputException.class, call).getMessage()));
  }

  @Test
  void invalidInputHasNoEffect() throws Exception {
    Producer producer = createProducer();
    Supplier<Publication.Builder> builder = () -> Publication.builder(name, toBytes(1));
    List<Executable> calls =
        List.of(
            () -> producer.publish(builder.get().header("rivenhall-x", "").build()),
            () -> producer.publish(builder.get().header("key", "\ud83d").build()),
            () -> producer.publish(builder.get().requires(new Requirement("a", "", 1)).build()),
            () -> producer.publish("\ud83d", toBytes(1)),
            () -> client.newProducer().name("no spaces", 1).build(),
            () -> client.newProducer().name(name, -1).build(),
            () -> client.newProducer().windowBytes(0).build(),
            () -> client.newProducer().timeout(Duration.ofSeconds(-1)).build(),
            () -> client.newProducer().preferredNode(65536).build(),
            () -> client.newSubscriber().subjects("a..b").build(),
            () -> createSubscriber().poll(0, TIMEOUT),
            () -> client.parseCursor("AAAA"),
            () -> MessageId.parse("1"),
            () -> Requirement.parse("firm-0/x"));
    calls.forEach(call -> assertThrows(InvalidInputException.class, call));
    assertThrows(ProfileException.class, () -> cluster.connect("firm-9"));
    assertEquals(1, producer.publish(name, toBytes(1)).get().producerSequence());
  }

  @Test
  void onlyReadersGetAPrivatePayload() throws Exception {
    Producer producer = createProducer();
    List<String> fingerprints = new ArrayList<>();
    for (List<String> readers : List.of(List.of("firm-1"), List.<String>of())) {
      var builder = Publication.builder(name, toBytes("trade")).header("desk", "fx");
      fingerprints.add(producer.publish(builder.readers(readers).build()).get().fingerprint());
    }
    try (RivenhallClient other = cluster.connect("firm-1")) {
      List<Message> messages = readMessages(other.newSubscriber().subjects(name).build(), 2);
      Message shared = messages.get(0);
      Message hidden = messages.get(1);
      assertEquals(List.of(Access.DECRYPTED, "trade"), List.of(shared.access(), getText(shared)));
      assertEquals(List.of(Access.NOT_READER, ""), List.of(hidden.access(), getText(hidden)));
      assertEquals(Optional.of(List.of("firm-0", "firm-1")), shared.readers());
      assertEquals(Map.of("desk", "fx"), shared.headers());
      assertEquals(fingerprints, messages.stream().map(Message::fingerprint).toList());

      other.getCertificate(hidden.id()).verifyPayload(hidden.certifiedPayload());
      assertThrows(RejectedException.class, () -> other.discloseMessage(hidden.id()));
      Certificate disclosed = other.discloseMessage(shared.id());
      assertArrayEquals(toBytes("trade"), disclosed.payload().orElseThrow());
      assertEquals(shared.readers(), disclosed.readers());
      disclosed.verifyPayload(toBytes("trade"));
      assertThrows(InvalidCertificateException.class, () -> disclosed.verifyPayload(toBytes("x")));
    }
  }

  @Test
  void certificateVerifiesOffline() throws Exception {
    Producer producer = client.newProducer().name(name, 1).requestCertificates(true).build();
    Receipt receipt = producer.publish(name, toBytes("trade")).get();
    String json = receipt.certificate().orElseThrow().toJson();
    Path committeeFile = cluster.directory.resolve("committee.toml");

    Certificate certificate = Certificate.fromJson(json, committeeFile);
    assertEquals(
        List.of(receipt.id(), receipt.fingerprint(), "firm-0", name),
        List.of(
            certificate.id(),
            certificate.fingerprint(),
            certificate.firm(),
            certificate.subject()));
    certificate.verifyPayload(toBytes("trade"));
    assertThrows(InvalidCertificateException.class, () -> certificate.verifyPayload(toBytes("x")));
    assertThrows(
        InvalidCertificateException.class,
        () -> Certificate.fromJson(json.replace(name, "other"), committeeFile));
  }
}
