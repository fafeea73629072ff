import io.rivenhall.Message;
import io.rivenhall.Receipt;
import io.rivenhall.RivenhallClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Publishes random payloads and replays them at another firm, and prints the messages per second of
 * each round. Every receipt is awaited and every payload is compared.
 */
public final class Throughput {
  private static final int POOL_BYTES = 64 << 20;
  private static final int PUBLISH_ROUND_COUNT = 2;
  private static final int REPLAY_ROUND_COUNT = 3;

  public static void main(String[] arguments) throws Exception {
    int sizeBytes = Integer.parseInt(arguments[2]);
    int count = Integer.parseInt(arguments[3]);
    byte[][] payloads = new byte[POOL_BYTES / sizeBytes][sizeBytes];
    Arrays.stream(payloads).forEach(new Random()::nextBytes);

    try (var client = RivenhallClient.connect(Path.of(arguments[0]))) {
      var producer = client.newProducer().build();
      for (int round = 0; round < PUBLISH_ROUND_COUNT; round++) {
        long startNanos = System.nanoTime();
        var pending = new ArrayDeque<CompletableFuture<Receipt>>();
        for (int index = round * count; index < (round + 1) * count; index++) {
          pending.add(producer.publish("orders", payloads[index % payloads.length]));
          while (!pending.isEmpty() && pending.peek().isDone()) {
            pending.remove().join();
          }
        }
        pending.forEach(CompletableFuture::join);
        printRate(count, startNanos);
      }
    }

    try (var client = RivenhallClient.connect(Path.of(arguments[1]))) {
      for (int round = 0; round < REPLAY_ROUND_COUNT; round++) {
        long startNanos = System.nanoTime();
        int index = 0;
        try (var subscriber = client.newSubscriber().build()) {
          while (index < PUBLISH_ROUND_COUNT * count) {
            for (Message message : subscriber.poll(Duration.ofSeconds(60))) {
              if (!Arrays.equals(message.payload(), payloads[index++ % payloads.length])) {
                throw new IllegalStateException("wrong payload in " + message);
              }
            }
          }
        }
        printRate(index, startNanos);
      }
    }
  }

  private static void printRate(int count, long startNanos) {
    System.out.printf("%.0f ", count * 1e9 / (System.nanoTime() - startNanos));
  }
}
