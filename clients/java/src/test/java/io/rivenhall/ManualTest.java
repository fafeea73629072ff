package io.rivenhall;

import static io.rivenhall.Support.JAR;
import static io.rivenhall.Support.JAVA;
import static io.rivenhall.Support.runCommand;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's example against the jar, as its readers would. */
final class ManualTest extends ClusterTest {
  @Test
  void exampleRuns(@TempDir Path directory) throws Exception {
    String page = Files.readString(Path.of("../../docs/usage/java.md"));
    Files.writeString(
        directory.resolve("Example.java"), page.split("```java\n")[1].split("```")[0]);
    assertTrue(page.contains(Path.of(JAR).getFileName().toString()));
    String version = runCommand(directory, "rivenhall", "--version").split(" ")[1];
    assertTrue(JAR.endsWith("-" + version + ".jar"), "pom.xml lacks the version " + version);
    Path workingDirectory = cluster.directory.getParent();
    String output =
        runCommand(workingDirectory, JAVA, "-cp", JAR, directory.resolve("Example.java"));
    assertTrue(output.startsWith("pay 100 EUR\n"), output);
  }
}
