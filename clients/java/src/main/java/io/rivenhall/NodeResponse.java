package io.rivenhall;

import java.util.Optional;

/**
 * The response of one node to a request that every node of the profile gets.
 *
 * @param <T> the type of the value
 */
public final class NodeResponse<T> {
  private final int node;
  private final T value;
  private final RivenhallException error;

  NodeResponse(int node, T value, RivenhallException error) {
    this.node = node;
    this.value = value;
    this.error = error;
  }

  /** {@return the node's ID} */
  public int node() {
    return node;
  }

  /**
   * {@return the node's response}
   *
   * @throws RivenhallException the {@link #error}, if there is one
   */
  public T value() {
    if (error != null) {
      throw error;
    }
    return value;
  }

  /** {@return why the node gave no value} */
  public Optional<RivenhallException> error() {
    return Optional.ofNullable(error);
  }

  @Override
  public String toString() {
    return "node " + node + ": " + (error == null ? value : error);
  }
}
