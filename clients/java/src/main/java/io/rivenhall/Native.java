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

  static {
    loadLibrary();
  }

  /**
   * Reads a request from the first {@code length} bytes of {@code buffer}. Returns {@code buffer}
   * with the response in it, or a new array if that does not fit.
   */
  interface Method {
    byte[] call(long handle, byte[] buffer, int length);
  }

  private Native() {}

  /** Ends the waits on the handle's object, and frees it once they have returned. */
  static void releaseHandle(long handle) {
    new Encoder().call(Native::release, handle);
  }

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

  static native byte[] release(long handle, byte[] buffer, int length);

  static native byte[] connect(long handle, byte[] buffer, int length);

  static native byte[] parseMessageId(long handle, byte[] buffer, int length);

  static native byte[] parseRequirement(long handle, byte[] buffer, int length);

  static native byte[] parseCursor(long handle, byte[] buffer, int length);

  static native byte[] getObservedCursor(long handle, byte[] buffer, int length);

  static native byte[] getCurrentCursor(long handle, byte[] buffer, int length);

  static native byte[] findCursor(long handle, byte[] buffer, int length);

  static native byte[] getMessage(long handle, byte[] buffer, int length);

  static native byte[] getStatus(long handle, byte[] buffer, int length);

  static native byte[] getProducer(long handle, byte[] buffer, int length);

  static native byte[] getEvidence(long handle, byte[] buffer, int length);

  static native byte[] getCertificate(long handle, byte[] buffer, int length);

  static native byte[] parseCertificate(long handle, byte[] buffer, int length);

  static native byte[] verifyPayload(long handle, byte[] buffer, int length);

  static native byte[] computeFingerprint(long handle, byte[] buffer, int length);

  static native byte[] createProducer(long handle, byte[] buffer, int length);

  static native byte[] validateDetails(long handle, byte[] buffer, int length);

  static native byte[] publish(long handle, byte[] buffer, int length);

  static native byte[] readOutcomes(long handle, byte[] buffer, int length);

  static native byte[] getStopFailure(long handle, byte[] buffer, int length);

  static native byte[] resume(long handle, byte[] buffer, int length);

  static native byte[] getCounters(long handle, byte[] buffer, int length);

  static native byte[] subscribe(long handle, byte[] buffer, int length);

  static native byte[] poll(long handle, byte[] buffer, int length);

  static native byte[] openConsumer(long handle, byte[] buffer, int length);

  static native byte[] listConsumers(long handle, byte[] buffer, int length);

  static native byte[] getCommittedCursor(long handle, byte[] buffer, int length);

  static native byte[] commit(long handle, byte[] buffer, int length);

  static native byte[] flushCommits(long handle, byte[] buffer, int length);

  /** Exists only in a library with the Cargo feature {@code testing}. */
  static native byte[] injectPanic(long handle, byte[] buffer, int length);
}
