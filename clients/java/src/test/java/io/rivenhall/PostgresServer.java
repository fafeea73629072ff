package io.rivenhall;

import static io.rivenhall.Support.runCommand;
import static io.rivenhall.Support.sendSignal;
import static io.rivenhall.Support.startProcess;
import static io.rivenhall.Support.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.Stream;

/** A PostgreSQL server on the loopback interface. */
final class PostgresServer implements AutoCloseable {
  /** The server refuses to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final int port = Support.reservePorts(1);
  private final Path directory;
  private Process process;

  final String url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=ledger";

  PostgresServer(Path directory) throws Exception {
    this.directory = directory;
    if (IS_ROOT) {
      runCommand(directory, "chown", "nobody", ".");
    }
    Process initdb =
        startProgram("initdb", "--no-sync", "--username=ledger", "--auth=trust", "--no-locale");
    assertEquals(0, initdb.waitFor(), Files.readString(directory.resolve("postgres.log")));
    start();
  }

  void start() throws Exception {
    process = startProgram("postgres", "-h", "127.0.0.1", "-p", port, "-k", "");
    waitUntil("PostgreSQL accepts connections", this::isReady);
  }

  /** SIGQUIT aborts all processes without a checkpoint, so the next start runs crash recovery. */
  void kill() throws IOException {
    sendSignal(process, "QUIT");
    process.onExit().join();
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url);
  }

  /** Returns the first column of the first row. */
  String queryValue(String sql) throws SQLException {
    try (Connection connection = connect();
        ResultSet row = connection.createStatement().executeQuery(sql)) {
      return row.next() ? row.getString(1) : null;
    }
  }

  @Override
  public void close() throws IOException {
    if (process.isAlive()) {
      kill();
    }
  }

  private Process startProgram(Object... arguments) throws IOException {
    Stream<String> prefix =
        IS_ROOT
            ? Stream.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups")
            : Stream.of();
    Stream<Object> command = Stream.concat(Stream.of(arguments), Stream.of("-D", "data"));
    return startProcess(
        directory.resolve("postgres.log"), Stream.concat(prefix, command).toArray());
  }

  private boolean isReady() {
    try {
      return queryValue("SELECT 1") != null;
    } catch (SQLException error) {
      return false;
    }
  }
}
