package io.rivenhall;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The methods of the Rust library. {@link Encoder} makes a request, and {@link Decoder} reads a
 * response.
 */
final class Native {
  static final long NO_HANDLE = 0;
  static final byte[] NO_REQUEST = {};

  static {
    loadLibrary();
  }

  private Native() {}

  private static void loadLibrary() {
    String platform = System.getProperty("os.name") + "-" + System.getProperty("os.arch");
    try (InputStream library =
        Native.class.getResourceAsStream(platform + "/librivenhall_java.so")) {
      if (library == null) {
        throw new UnsatisfiedLinkError("this Rivenhall jar has no native library for " + platform);
      }
      // Only the owner can enter this directory, so no other user can replace the library.
      Path directory = Files.createTempDirectory("rivenhall").toAbsolutePath();
      Path file = directory.resolve("librivenhall_java.so");
      try {
        Files.copy(library, file);
        System.load(file.toString());
      } finally {
        Files.deleteIfExists(file);
        Files.delete(directory);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot extract the native library to java.io.tmpdir", error);
    }
  }

  static native byte[] release(long handle, byte[] request);

  static native byte[] connect(long handle, byte[] request);

  static native byte[] parseMessageId(long handle, byte[] request);

  static native byte[] parseRequirement(long handle, byte[] request);

  static native byte[] parseCursor(long handle, byte[] request);

  static native byte[] getObservedCursor(long handle, byte[] request);

  static native byte[] getCurrentCursor(long handle, byte[] request);

  static native byte[] findCursor(long handle, byte[] request);

  static native byte[] getMessage(long handle, byte[] request);

  static native byte[] getStatus(long handle, byte[] request);

  static native byte[] getProducer(long handle, byte[] request);

  static native byte[] getEvidence(long handle, byte[] request);

  static native byte[] getCertificate(long handle, byte[] request);

  static native byte[] parseCertificate(long handle, byte[] request);

  static native byte[] verifyPayload(long handle, byte[] request);

  static native byte[] computeFingerprint(long handle, byte[] request);

  static native byte[] createProducer(long handle, byte[] request);

  static native byte[] publish(long handle, byte[] request);

  static native byte[] readOutcomes(long handle, byte[] request);

  static native byte[] getStopFailure(long handle, byte[] request);

  static native byte[] resume(long handle, byte[] request);

  static native byte[] getCounters(long handle, byte[] request);

  static native byte[] subscribe(long handle, byte[] request);

  static native byte[] poll(long handle, byte[] request);

  static native byte[] openConsumer(long handle, byte[] request);

  static native byte[] listConsumers(long handle, byte[] request);

  static native byte[] getCommittedCursor(long handle, byte[] request);

  static native byte[] commit(long handle, byte[] request);

  static native byte[] flushCommits(long handle, byte[] request);

  /** Exists only in a library with the Cargo feature {@code testing}. */
  static native byte[] injectPanic(long handle, byte[] request);
}
