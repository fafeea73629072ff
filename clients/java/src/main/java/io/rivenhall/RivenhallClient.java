package io.rivenhall;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One application's access to the nodes of its firm. Share one among all threads.
 *
 * <p>A client remembers what its subscribers have read and what its producers have had certified,
 * and by default every later publish is delivered after those messages.
 */
public final class RivenhallClient implements AutoCloseable {
  final long handle;
  private final String firm;
  private final List<Integer> nodeIds;

  /** The {@code close} method of each open producer, subscriber and consumer. */
  private final Map<Object, Runnable> children = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  private RivenhallClient(Decoder input) {
    handle = input.readLong();
    firm = input.readString();
    nodeIds = input.readList(Decoder::readInt);
  }

  /**
   * Loads a profile, and checks its certificate and committee with a node. Unreachable nodes are no
   * error here, since each operation retries under its own timeout.
   *
   * @param profile the path of {@code client.toml}
   * @return the client
   * @throws ProfileException if the profile or one of its files is unreadable or invalid
   * @throws RejectedException if a node rejects the certificate or has another committee
   * @throws InterruptedException if the thread is interrupted
   */
  public static RivenhallClient connect(Path profile) throws InterruptedException {
    Encoder request = new Encoder().writeString(profile.toString());
    return new RivenhallClient(request.callInterruptibly(Native::connect, Native.NO_HANDLE));
  }

  /** {@return the name of the client's firm} */
  public String getFirm() {
    return firm;
  }

  /** {@return the profile's nodes, in failover order} */
  public List<Integer> getNodeIds() {
    return nodeIds;
  }

  /** {@return a builder of producers} */
  public Producer.Builder newProducer() {
    return new Producer.Builder(this);
  }

  /** {@return a builder of subscribers} */
  public Subscriber.Builder newSubscriber() {
    return new Subscriber.Builder(this);
  }

  /**
   * {@return a consumer at the merged cursor of all reachable nodes}
   *
   * @param name one that every node of the firm declares
   * @param timeout how long this call and each flush try to reach a node
   * @throws InterruptedException if the thread is interrupted
   */
  public NamedConsumer openConsumer(String name, Duration timeout) throws InterruptedException {
    Encoder request = new Encoder().writeString(name).writeDuration("timeout", timeout);
    Decoder response = request.callInterruptibly(Native::openConsumer, handle);
    NamedConsumer consumer = new NamedConsumer(this, response.readLong());
    return registerChild(consumer, consumer::close);
  }

  /**
   * {@return the consumers that each node of the profile declares}
   *
   * @throws InterruptedException if the thread is interrupted
   */
  public List<NodeResponse<List<ConsumerStatus>>> listConsumers() throws InterruptedException {
    return new Encoder()
        .callInterruptibly(Native::listConsumers, handle)
        .readNodeResponses(input -> input.readList(ConsumerStatus::decode));
  }

  /**
   * {@return the cursor with this string form}
   *
   * @param token from {@link Cursor#toString}, the command line or another client
   * @throws InvalidInputException if it is malformed or belongs to another committee
   */
  public Cursor parseCursor(String token) {
    return mergeTokens(List.of(token));
  }

  /**
   * {@return the cursor that covers what any of the cursors covers}
   *
   * @param cursors without any, the result is the beginning
   */
  public Cursor mergeCursors(Cursor... cursors) {
    return mergeTokens(Arrays.stream(cursors).map(Cursor::toString).toList());
  }

  /** {@return the cursor that covers what this client has read or received a receipt for} */
  public Cursor getObservedCursor() {
    return new Cursor(new Encoder().call(Native::getObservedCursor, handle));
  }

  /**
   * {@return a cursor that covers everything that f+1 nodes had delivered when the call began}
   *
   * @param timeout how long to wait for a node that is reachable and current
   * @throws InterruptedException if the thread is interrupted
   */
  public Cursor getCurrentCursor(Duration timeout) throws InterruptedException {
    Encoder request = new Encoder().writeDuration("timeout", timeout);
    return new Cursor(request.callInterruptibly(Native::getCurrentCursor, handle));
  }

  /**
   * {@return the cursor before everything that one node has delivered since a time}
   *
   * @param time by that node's clock
   * @param timeout how long to try to reach a node
   * @throws InterruptedException if the thread is interrupted
   */
  public Cursor findCursor(Instant time, Duration timeout) throws InterruptedException {
    long unixSeconds = time.getEpochSecond();
    Duration unixTime =
        unixSeconds < 0 ? Duration.ZERO : Duration.ofSeconds(unixSeconds, time.getNano());
    return findCursor(false, unixTime, timeout);
  }

  /**
   * {@return the cursor before everything that one node has delivered recently}
   *
   * @param age how far to go back
   * @param timeout how long to try to reach a node
   * @throws InterruptedException if the thread is interrupted
   */
  public Cursor findCursor(Duration age, Duration timeout) throws InterruptedException {
    return findCursor(true, age, timeout);
  }

  /**
   * {@return one message, which the client's later publishes follow}
   *
   * @param key its ID, or its firm, producer and number
   * @throws NotFoundException if no reachable node has delivered it
   * @throws InterruptedException if the thread is interrupted
   */
  public Message getMessage(MessageKey key) throws InterruptedException {
    return getMessageWithCursor(key).messages().get(0);
  }

  /**
   * {@return a batch of one message, whose cursor resumes a subscription after it}
   *
   * @param key its ID, or its firm, producer and number
   * @throws InterruptedException if the thread is interrupted
   */
  public MessageBatch getMessageWithCursor(MessageKey key) throws InterruptedException {
    Encoder request = new Encoder().writeString(key.toString());
    return new MessageBatch(request.callInterruptibly(Native::getMessage, handle));
  }

  /**
   * {@return a message's certificate, without its payload}
   *
   * @param key its ID, or its firm, producer and number
   * @throws NotFoundException if no reachable node has delivered it
   * @throws InterruptedException if the thread is interrupted
   */
  public Certificate getCertificate(MessageKey key) throws InterruptedException {
    return getCertificate(key, false);
  }

  /**
   * {@return a message's certificate with its payload} For a private message, it contains the key
   * of this one message, with which an auditor can decrypt no other.
   *
   * @param key its ID, or its firm, producer and number
   * @throws RejectedException if this client cannot read the message
   * @throws InterruptedException if the thread is interrupted
   */
  public Certificate discloseMessage(MessageKey key) throws InterruptedException {
    return getCertificate(key, true);
  }

  /**
   * {@return how far a producer has come at each node of the profile}
   *
   * @param producerFirm the producer's firm
   * @param name the producer's name
   * @throws InterruptedException if the thread is interrupted
   */
  public List<NodeResponse<ProducerStatus>> getProducerStatus(String producerFirm, String name)
      throws InterruptedException {
    Encoder request = new Encoder().writeString(producerFirm).writeString(name);
    return request
        .callInterruptibly(Native::getProducer, handle)
        .readNodeResponses(ProducerStatus::decode);
  }

  /**
   * {@return the status of the first node that responds}
   *
   * @throws InterruptedException if the thread is interrupted
   */
  public NodeStatus getStatus() throws InterruptedException {
    return NodeStatus.decode(new Encoder().callInterruptibly(Native::getStatus, handle));
  }

  /**
   * {@return the verified proof that a node has equivocated, as JSON}
   *
   * @param node the accused node
   * @throws NotFoundException if no reachable node has one
   * @throws InterruptedException if the thread is interrupted
   */
  public String getEvidence(int node) throws InterruptedException {
    Encoder request = new Encoder().writeNodeId(node);
    return request.callInterruptibly(Native::getEvidence, handle).readString();
  }

  /** Ends the running look-ups, and closes every producer, subscriber and consumer. */
  @Override
  public void close() {
    isClosed = true;
    Native.releaseHandle(handle);
    RivenhallException failure = null;
    for (Runnable closeChild : children.values()) {
      try {
        closeChild.run();
      } catch (RivenhallException error) {
        failure = error;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  <T> T registerChild(T child, Runnable closeChild) {
    children.put(child, closeChild);
    // A concurrent `close` may have missed the child.
    if (isClosed) {
      closeChild.run();
      throw new ClosedException("the client is closed");
    }
    return child;
  }

  void unregisterChild(Object child) {
    children.remove(child);
  }

  private Cursor mergeTokens(List<String> tokens) {
    Encoder request = new Encoder().writeList(tokens, Encoder::writeString);
    return new Cursor(request.call(Native::parseCursor, handle));
  }

  private Cursor findCursor(boolean isAge, Duration time, Duration timeout)
      throws InterruptedException {
    Encoder request = new Encoder().writeBoolean(isAge);
    request.writeDuration(isAge ? "age" : "time", time).writeDuration("timeout", timeout);
    return new Cursor(request.callInterruptibly(Native::findCursor, handle));
  }

  private Certificate getCertificate(MessageKey key, boolean disclose) throws InterruptedException {
    Encoder request = new Encoder().writeString(key.toString()).writeBoolean(disclose);
    return new Certificate(request.callInterruptibly(Native::getCertificate, handle));
  }
}
