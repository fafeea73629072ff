package io.rivenhall;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Four real nodes in the layout of {@code rivenhall dev}, in {@code directory/cluster}. */
final class LocalCluster implements AutoCloseable {
  private static final int NODE_COUNT = 4;
  private static final int PORTS_PER_NODE = 3;

  final Path directory;
  private final Map<Integer, Process> nodes = new HashMap<>();

  LocalCluster(Path parentDirectory, int nodesPerFirm) throws Exception {
    directory = parentDirectory.resolve("cluster");
    Support.runCommand(
        parentDirectory,
        "rivenhall",
        "dev",
        "--generate-only",
        "--dir=cluster",
        "--nodes=" + NODE_COUNT,
        "--nodes-per-firm=" + nodesPerFirm,
        "--base-port=" + Support.reservePorts(NODE_COUNT * PORTS_PER_NODE));
    for (int node = 0; node < NODE_COUNT; node++) {
      startNode(node);
    }
    for (int node = 0; node < NODE_COUNT; node++) {
      try (RivenhallClient client = connect("node-" + node)) {
        Support.waitUntil("node " + node + " is ready", () -> isReady(client));
      }
    }
  }

  /** {@code name} is that of a firm, such as {@code firm-0}, or of a node. */
  Path getProfile(String name) {
    return directory.resolve(name).resolve("client.toml");
  }

  RivenhallClient connect(String name) throws InterruptedException {
    return RivenhallClient.connect(getProfile(name));
  }

  /** The node stops when this process exits. */
  void startNode(int node) throws IOException {
    Path log = directory.resolve("node-" + node + "/node.log");
    nodes.put(
        node,
        Support.startProcess(
            log, "rivenhall", "node", "run", "--config=node.toml", "--stop-on-stdin-close"));
  }

  void killNode(int node) {
    Support.killProcess(nodes.remove(node));
  }

  /** Returns once every thread of the node has stopped. */
  void pauseNode(int node) throws Exception {
    Support.sendSignal(nodes.get(node), "STOP");
    File[] threads = new File("/proc/" + nodes.get(node).pid() + "/task").listFiles();
    for (File thread : threads) {
      Path status = thread.toPath().resolve("status");
      Support.waitUntil(
          thread + " has stopped",
          () -> !thread.exists() || Files.readString(status).contains("(stopped)"));
    }
  }

  void resumeNode(int node) throws IOException {
    Support.sendSignal(nodes.get(node), "CONT");
  }

  @Override
  public void close() {
    nodes.values().forEach(Support::killProcess);
  }

  private static boolean isReady(RivenhallClient client) throws InterruptedException {
    try {
      return client.getStatus().ready();
    } catch (UnavailableException error) {
      return false;
    }
  }
}
