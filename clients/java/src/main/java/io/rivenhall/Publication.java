package io.rivenhall;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** An immutable message to publish. It has its own copy of the payload. */
public final class Publication {
  final String subject;
  final byte[] payload;

  /** The encoding of {@code PublicationDetails} in {@code producer.rs}, or null if it has none. */
  final byte[] details;

  private Publication(String subject, byte[] payload, byte[] details) {
    this.subject = Objects.requireNonNull(subject, "subject");
    this.payload = payload.clone();
    this.details = details;
  }

  /**
   * {@return a public message without headers or dependencies}
   *
   * @param subject dot-separated tokens, such as {@code settlement.order}
   * @param payload any bytes
   */
  public static Publication of(String subject, byte[] payload) {
    return new Publication(subject, payload, null);
  }

  /**
   * {@return a builder}
   *
   * @param subject dot-separated tokens, such as {@code settlement.order}
   * @param payload any bytes, which {@link Builder#build} copies
   */
  public static Builder builder(String subject, byte[] payload) {
    return new Builder(subject, payload);
  }

  /** Builds a {@link Publication}. */
  public static final class Builder {
    private final String subject;
    private final byte[] payload;
    private final Map<String, String> headers = new TreeMap<>();
    private final List<Requirement> requires = new ArrayList<>();
    private final List<MessageId> afterIds = new ArrayList<>();
    private final List<Cursor> afterCursors = new ArrayList<>();
    private List<String> readers;

    private Builder(String subject, byte[] payload) {
      this.subject = Objects.requireNonNull(subject, "subject");
      this.payload = Objects.requireNonNull(payload, "payload");
    }

    /**
     * Sets a header. Every firm can read it, also that of a private message.
     *
     * @param key replaces an earlier header with this key
     * @param value counts toward the limit on the payload
     * @return this builder
     */
    public Builder header(String key, String value) {
      headers.put(key, Objects.requireNonNull(value, "value"));
      return this;
    }

    /**
     * Makes the message private.
     *
     * @param firms those that can read the payload, besides the sender's own; it may be empty
     * @return this builder
     */
    public Builder readers(Collection<String> firms) {
      readers = List.copyOf(firms);
      return this;
    }

    /**
     * Adds a message that every node delivers first, even if the publishing node lies.
     *
     * @param requirement a named producer's message
     * @return this builder
     */
    public Builder requires(Requirement requirement) {
      requires.add(Objects.requireNonNull(requirement, "requirement"));
      return this;
    }

    /**
     * Adds a message that the publishing node must have delivered first. A retry may change it.
     *
     * @param id the message
     * @return this builder
     */
    public Builder after(MessageId id) {
      afterIds.add(Objects.requireNonNull(id, "id"));
      return this;
    }

    /**
     * Like {@link #after(MessageId)}, for many messages.
     *
     * @param cursor covers the messages
     * @return this builder
     */
    public Builder after(Cursor cursor) {
      afterCursors.add(Objects.requireNonNull(cursor, "cursor"));
      return this;
    }

    /** {@return the publication} */
    public Publication build() {
      return new Publication(
          subject,
          payload,
          new Encoder()
              .writeHeaders(headers)
              .writeNullable(readers, (output, it) -> output.writeList(it, Encoder::writeString))
              .writeRequirements(requires)
              .writeList(
                  afterIds, (output, id) -> output.writeLong(id.sender()).writeLong(id.sequence()))
              .writeList(afterCursors, Encoder::writeCursor)
              .toBytes());
    }
  }
}
