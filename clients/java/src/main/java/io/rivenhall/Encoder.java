package io.rivenhall;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Writes a request in the postcard format: varints, and a length before each string or list. */
final class Encoder {
  private static final int INITIAL_BYTES = 64;

  /** Above the size of a batch, unless it has a very large message. */
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private byte[] buffer = new byte[INITIAL_BYTES];
  private int length;

  Encoder writeLong(long value) {
    reserveBytes(10);
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      buffer[length++] = (byte) (value | 0x80);
    }
    buffer[length++] = (byte) value;
    return this;
  }

  Encoder writeBoolean(boolean value) {
    return writeLong(value ? 1 : 0);
  }

  Encoder writeBytes(byte[] value) {
    return writeLong(value.length).writeEncoding(value);
  }

  /** Appends the result of {@link #toBytes}. */
  Encoder writeEncoding(byte[] value) {
    reserveBytes(value.length);
    System.arraycopy(value, 0, buffer, length, value.length);
    length += value.length;
    return this;
  }

  Encoder writeString(String value) {
    for (int index = 0; index < value.length(); index++) {
      // `getBytes` would replace an unpaired surrogate with a question mark.
      if (Character.isSurrogate(value.charAt(index))) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
          throw new InvalidInputException("invalid string: it contains an unpaired surrogate");
        }
        break;
      }
    }
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Rust would read a negative value as one above 2^63. */
  Encoder writeUnsigned(String parameter, long value) {
    if (value < 0) {
      throw createNegativeValueError(parameter, value);
    }
    return writeLong(value);
  }

  Encoder writeDuration(String parameter, Duration value) {
    return writeLong(validateDuration(parameter, value).getSeconds()).writeLong(value.getNano());
  }

  Encoder writeNullableDuration(String parameter, Duration value) {
    return writeNullable(value, (output, it) -> output.writeDuration(parameter, it));
  }

  static Duration validateDuration(String parameter, Duration value) {
    if (value.isNegative()) {
      throw createNegativeValueError(parameter, value);
    }
    return value;
  }

  private static InvalidInputException createNegativeValueError(String parameter, Object value) {
    return new InvalidInputException(
        "invalid " + parameter + " " + value + ": it must not be negative");
  }

  Encoder writeNodeId(int node) {
    return writeLong(MessageId.validateNodeId(node));
  }

  Encoder writeCursor(Cursor cursor) {
    return writeString(cursor.toString());
  }

  <T> Encoder writeNullable(T value, BiConsumer<Encoder, T> writeValue) {
    writeBoolean(value != null);
    if (value != null) {
      writeValue.accept(this, value);
    }
    return this;
  }

  <T> Encoder writeList(Collection<T> values, BiConsumer<Encoder, T> writeValue) {
    writeLong(values.size());
    for (T value : values) {
      writeValue.accept(this, value);
    }
    return this;
  }

  Encoder writeHeaders(Map<String, String> headers) {
    return writeList(
        headers.entrySet(),
        (output, header) -> output.writeString(header.getKey()).writeString(header.getValue()));
  }

  Encoder writeRequirements(List<Requirement> requirements) {
    return writeList(requirements, (output, requirement) -> requirement.encode(output));
  }

  int getLength() {
    return length;
  }

  /** Discards what was written after the first {@code length} bytes. */
  void truncate(int length) {
    this.length = length;
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer, length);
  }

  /**
   * Throws the method's error. The response shares the buffer, so read it before the next write.
   */
  Decoder call(Native.Method method, long handle) {
    return Decoder.open(exchangeBuffer(method, handle));
  }

  /** Like {@link #call}, for a method that waits. */
  Decoder callInterruptibly(Native.Method method, long handle) throws InterruptedException {
    return Decoder.openInterruptibly(exchangeBuffer(method, handle));
  }

  private byte[] exchangeBuffer(Native.Method method, long handle) {
    byte[] response = method.call(handle, buffer, length);
    buffer = response.length <= MAX_RETAINED_BYTES ? response : new byte[INITIAL_BYTES];
    length = 0;
    return response;
  }

  private void reserveBytes(int count) {
    if (count > buffer.length - length) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(length, count), 2 * length));
    }
  }
}
