import io.rivenhall.Access;
import io.rivenhall.Cursor;
import io.rivenhall.Message;
import io.rivenhall.MessageBatch;
import io.rivenhall.RivenhallClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Stores each settlement message in PostgreSQL exactly once, wherever this process is killed. It
 * exits at any error, for its supervisor to restart it.
 *
 * <p>Usage: {@code java -cp rivenhall-client.jar:postgresql.jar Ledger.java PROFILE JDBC_URL}
 */
public final class Ledger {
  private static final String SCHEMA =
      """
      CREATE TABLE IF NOT EXISTS instruction (
        firm text, producer text, number bigint, subject text, payload bytea);
      CREATE TABLE IF NOT EXISTS subscription (name text PRIMARY KEY, cursor text NOT NULL)
      """;

  public static void main(String[] arguments) throws InterruptedException, SQLException {
    try (var database = DriverManager.getConnection(arguments[1]);
        var client = RivenhallClient.connect(Path.of(arguments[0]));
        var consumer = client.openConsumer("default", Duration.ofSeconds(30))) {
      database.setAutoCommit(false);
      // Not the consumer's cursor, which can trail the database or, after a restore, lead it.
      Cursor cursor = client.parseCursor(loadCursor(database, client.mergeCursors()));
      var subscriber = client.newSubscriber().cursor(cursor).subjects("settlement.>").build();
      while (true) {
        // The nodes keep every message until this commit, so commit only what is stored.
        consumer.commit(cursor);
        MessageBatch batch = subscriber.poll(Duration.ofSeconds(1));
        if (!batch.cursor().equals(cursor)) {
          insertInstructions(database, batch);
          replaceCursor(database, cursor, batch.cursor());
          database.commit();
          cursor = batch.cursor();
        }
      }
    }
  }

  private static String loadCursor(Connection database, Cursor beginning) throws SQLException {
    // The update returns the stored cursor, and waits for a killed process's last transaction.
    String sql =
        "INSERT INTO subscription VALUES ('ledger', ?)"
            + " ON CONFLICT (name) DO UPDATE SET cursor = subscription.cursor RETURNING cursor";
    try (var schema = database.createStatement();
        var upsert = database.prepareStatement(sql)) {
      schema.execute(SCHEMA);
      upsert.setString(1, beginning.toString());
      var row = upsert.executeQuery();
      row.next();
      String token = row.getString(1);
      database.commit();
      return token;
    }
  }

  private static void insertInstructions(Connection database, MessageBatch batch)
      throws SQLException {
    try (var insert = database.prepareStatement("INSERT INTO instruction VALUES (?, ?, ?, ?, ?)")) {
      for (Message message : batch) {
        if (message.access() == Access.MISSING_KEY) {
          throw new IllegalStateException("add the encryption key of " + message + " and restart");
        }
        if (message.access().isReadable()) {
          insert.setString(1, message.firm());
          insert.setString(2, message.producer());
          insert.setLong(3, message.producerSequence());
          insert.setString(4, message.subject());
          insert.setBytes(5, message.payload());
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }

  /** The comparison keeps a second instance from storing the same messages again. */
  private static void replaceCursor(Connection database, Cursor expected, Cursor next)
      throws SQLException {
    String sql = "UPDATE subscription SET cursor = ? WHERE name = 'ledger' AND cursor = ?";
    try (var update = database.prepareStatement(sql)) {
      update.setString(1, next.toString());
      update.setString(2, expected.toString());
      if (update.executeUpdate() != 1) {
        throw new IllegalStateException("another instance has advanced the cursor");
      }
    }
  }
}
