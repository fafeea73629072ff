package io.rivenhall;

import static io.rivenhall.Support.toBytes;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One cluster for all tests of a class. Each test gets a client and a name of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterTest {
  LocalCluster cluster;
  RivenhallClient client;
  String name;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connectClient() throws InterruptedException {
    client = cluster.connect("firm-0");
    name = Support.createName();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  Producer createProducer() {
    return client.newProducer().name(name, 1).build();
  }

  Subscriber createSubscriber() {
    return client.newSubscriber().subjects(name).build();
  }

  /** The payloads are the numbers from 1 to {@code count}. */
  List<Receipt> publishNumbers(int count) throws InterruptedException {
    List<CompletableFuture<Receipt>> futures = new ArrayList<>();
    try (Producer producer = createProducer()) {
      for (int number = 1; number <= count; number++) {
        futures.add(producer.publish(name, toBytes(number)));
      }
    }
    return futures.stream().map(future -> future.getNow(null)).toList();
  }
}
