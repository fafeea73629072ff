package io.rivenhall;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads a response in the postcard format. */
final class Decoder {
  static final int FINGERPRINT_BYTES = 32;

  /** The variant {@code Error::Interrupted}. */
  private static final int INTERRUPTED = 0;

  private final byte[] buffer;
  private int offset;

  private Decoder(byte[] buffer) {
    this.buffer = buffer;
  }

  /** Throws the response's error, if it is one. */
  static Decoder open(byte[] response) {
    Decoder input = new Decoder(response);
    if (input.readBoolean()) {
      throw input.readException();
    }
    return input;
  }

  /** Like {@link #open}, for a method that waits. */
  static Decoder openInterruptibly(byte[] response) throws InterruptedException {
    if (response[0] == 1 && response[1] == INTERRUPTED) {
      throw new InterruptedException();
    }
    return open(response);
  }

  /** The cases follow the variants of {@code Error} in {@code error.rs}. */
  private RivenhallException readException() {
    return switch (readInt()) {
      case 1 -> new ClosedException("the client, producer, subscriber or consumer is closed");
      case 2 -> new ProfileException(readString());
      case 3 -> new InvalidInputException(readString());
      case 4 -> new InvalidCertificateException(readString());
      case 5 -> new RejectedException(readString());
      case 6 -> new UnavailableException(readString());
      case 7 -> new NotFoundException(readString());
      case 8 -> new DeletedException(readString());
      case 9 -> new InvalidResponseException(readString());
      default -> new InternalException(readString());
    };
  }

  long readLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int readInt() {
    return (int) readLong();
  }

  boolean readBoolean() {
    return buffer[offset++] != 0;
  }

  /** Returns the offset of the skipped bytes. */
  private int skipBytes(int count) {
    offset += count;
    return offset - count;
  }

  byte[] readBytes() {
    return readBytes(readInt());
  }

  byte[] readBytes(int count) {
    return Arrays.copyOfRange(buffer, skipBytes(count), offset);
  }

  String readString() {
    int length = readInt();
    return new String(buffer, skipBytes(length), length, StandardCharsets.UTF_8);
  }

  String readFingerprint() {
    return HexFormat.of().formatHex(buffer, skipBytes(FINGERPRINT_BYTES), offset);
  }

  <T> T readNullable(Function<Decoder, T> readValue) {
    return readBoolean() ? readValue.apply(this) : null;
  }

  <T> List<T> readList(Function<Decoder, T> readValue) {
    int count = readInt();
    List<T> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(readValue.apply(this));
    }
    return Collections.unmodifiableList(values);
  }

  List<String> readStrings() {
    return readList(Decoder::readString);
  }

  Map<String, String> readHeaders() {
    Map<String, String> headers = new LinkedHashMap<>();
    for (int count = readInt(); count > 0; count--) {
      headers.put(readString(), readString());
    }
    return Collections.unmodifiableMap(headers);
  }

  <T> List<NodeResponse<T>> readNodeResponses(Function<Decoder, T> readValue) {
    return readList(
        input -> {
          int node = readInt();
          return readBoolean()
              ? new NodeResponse<T>(node, null, readException())
              : new NodeResponse<T>(node, readValue.apply(this), null);
        });
  }
}
