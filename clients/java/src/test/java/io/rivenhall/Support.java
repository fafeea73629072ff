package io.rivenhall;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Waits, threads and processes for the tests. */
final class Support {
  /** Reached only by a call that hangs, even on a busy machine. */
  static final Duration TIMEOUT = Duration.ofSeconds(120);

  static final String JAR = System.getProperty("rivenhall.jar");
  static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

  private static final AtomicLong NAME_COUNT = new AtomicLong();

  /** Bound UDP ports keep other tests away, and leave the TCP ports free. */
  private static final List<DatagramSocket> PORT_LOCKS = new ArrayList<>();

  private Support() {}

  /** A call on a thread of its own. */
  record Task<T>(Thread thread, FutureTask<T> result) {
    static <T> Task<T> start(Callable<T> call) {
      FutureTask<T> result = new FutureTask<>(call);
      Thread thread = new Thread(result);
      thread.start();
      return new Task<>(thread, result);
    }

    /** Returns once the call is inside a method named {@code methodName}. */
    static <T> Task<T> startInside(String methodName, Callable<T> call) throws Exception {
      Task<T> task = start(call);
      waitUntil(
          "the thread is inside " + methodName,
          () ->
              Arrays.stream(task.thread.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals(methodName)));
      return task;
    }
  }

  static <T extends Throwable> T getFailure(Class<T> expected, Future<?> future) {
    return assertInstanceOf(
        expected, assertThrows(ExecutionException.class, future::get).getCause());
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.call()) {
      assertTrue(Instant.now().isBefore(deadline), "timed out waiting until " + description);
      Thread.sleep(10);
    }
  }

  /** Valid as a subject and as a producer name. */
  static String createName() {
    return "name-" + NAME_COUNT.incrementAndGet();
  }

  static byte[] toBytes(Object value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  static String getText(Message message) {
    return new String(message.payload(), StandardCharsets.UTF_8);
  }

  static List<Message> readMessages(Subscriber subscriber, int count) throws InterruptedException {
    List<Message> messages = new ArrayList<>();
    while (messages.size() < count) {
      List<Message> batch = subscriber.poll(count - messages.size(), TIMEOUT).messages();
      assertFalse(batch.isEmpty(), "got " + messages.size() + " messages; expected " + count);
      messages.addAll(batch);
    }
    return messages;
  }

  /** Returns the standard output of a command that must succeed. */
  static String runCommand(Path directory, Object... arguments) throws Exception {
    Process process = createCommand(directory, arguments).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), Arrays.toString(arguments) + ": " + output + errors);
    return output.strip();
  }

  static ProcessBuilder createCommand(Path directory, Object... arguments) {
    return new ProcessBuilder(Arrays.stream(arguments).map(Object::toString).toList())
        .directory(directory.toFile());
  }

  /** Standard error and standard output are appended to {@code log}. */
  static Process startProcess(Path log, Object... arguments) throws IOException {
    return createCommand(log.getParent(), arguments)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  static void sendSignal(Process process, String signal) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().onExit().join();
  }

  static void killProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }

  /**
   * Returns the first of {@code count} consecutive free ports, which are below the ephemeral ones.
   */
  static int reservePorts(int count) {
    String[] range = System.getenv().getOrDefault("RIVENHALL_PORT_RANGE", "7680-8191").split("-");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int freeCount = 0;
    for (int port = Integer.parseInt(range[0]); port <= Integer.parseInt(range[1]); port++) {
      try {
        PORT_LOCKS.add(new DatagramSocket(port, loopback));
        new ServerSocket(port, 1, loopback).close();
        if (++freeCount == count) {
          return port - count + 1;
        }
      } catch (IOException error) {
        freeCount = 0;
      }
    }
    throw new IllegalStateException("RIVENHALL_PORT_RANGE lacks " + count + " free ports");
  }
}
