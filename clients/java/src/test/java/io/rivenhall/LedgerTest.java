package io.rivenhall;

import static io.rivenhall.Support.JAR;
import static io.rivenhall.Support.JAVA;
import static io.rivenhall.Support.TIMEOUT;
import static io.rivenhall.Support.getFailure;
import static io.rivenhall.Support.killProcess;
import static io.rivenhall.Support.startProcess;
import static io.rivenhall.Support.toBytes;
import static io.rivenhall.Support.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.rivenhall.Support.Task;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kills {@code examples/Ledger.java}, its database and its node while messages arrive. */
final class LedgerTest {
  private final List<Process> ledgers = new ArrayList<>();
  private LocalCluster cluster;
  private PostgresServer database;
  private Path log;

  @BeforeEach
  void startServers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path databaseDirectory)
      throws Exception {
    cluster = new LocalCluster(directory, 2);
    database = new PostgresServer(databaseDirectory);
    log = directory.resolve("ledger.log");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    ledgers.forEach(Support::killProcess);
    cluster.close();
    database.close();
  }

  @Test
  void eachMessageIsStoredOnce() throws Exception {
    try (RivenhallClient client = cluster.connect("firm-1")) {
      Producer producer = client.newProducer().name("payments", 1).timeout(TIMEOUT).build();
      var publisher =
          Task.start(
              () -> {
                for (long number = 1; ; number++) {
                  producer.publish("settlement.order", toBytes(number));
                  Thread.sleep(1);
                }
              });
      // At an arbitrary point.
      killProcess(startLedger());

      // Between the effects and the cursor.
      Process ledger = startLedger();
      try (Connection connection = database.connect()) {
        connection.setAutoCommit(false);
        connection.createStatement().execute("SELECT * FROM subscription FOR UPDATE");
        String sql = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        waitUntil("the ledger waits for its cursor", () -> database.queryValue(sql) != null);
        killProcess(ledger);
      }

      ledger = startLedger();
      database.kill();
      ledger.waitFor();
      database.start();

      // Of two instances, one must stop.
      Process first = startLedger();
      Process second = startLedger();
      waitUntil("one instance has exited", () -> first.isAlive() != second.isAlive());
      cluster.killNode(0);
      waitForProgress();

      publisher.thread().interrupt();
      getFailure(InterruptedException.class, publisher.result());
      producer.flush();
      long count = producer.getCounters().certifiedCount();
      waitUntil("the last message is stored", () -> getLastNumber() == count);
      assertEquals(
          count + " " + count,
          database.queryValue(
              "SELECT count(*) || ' ' || count(DISTINCT number)"
                  + " FILTER (WHERE payload = number::text::bytea) FROM instruction"));
    }
  }

  /** Returns once a further message is stored. */
  private Process startLedger() throws Exception {
    Path driver =
        Path.of(
            org.postgresql.Driver.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
    Process ledger =
        startProcess(
            log,
            JAVA,
            "-XX:TieredStopAtLevel=1",
            "-cp",
            JAR + ":" + driver,
            Path.of("examples/Ledger.java").toAbsolutePath(),
            cluster.getProfile("firm-0"),
            database.url);
    ledgers.add(ledger);
    waitForProgress();
    return ledger;
  }

  private void waitForProgress() throws Exception {
    long number = getLastNumber();
    waitUntil("a message after " + number + " is stored", () -> getLastNumber() > number);
  }

  private long getLastNumber() throws SQLException {
    return database.queryValue("SELECT to_regclass('instruction')") == null
        ? 0
        : Long.parseLong(database.queryValue("SELECT coalesce(max(number), 0) FROM instruction"));
  }
}
