package org.geoquilt.node.command;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.geoquilt.cluster.warmup.IdleCores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache for nodes: their classes, loaded and linked, and the profiles of
 * their methods. One file serves every node of one build on one JDK, and the launcher names it.
 *
 * <p>It only saves time. A JVM that finds it missing or stale starts without it. Some damage would
 * stop a JVM, so the launcher names the file only if it has the checksum that lies beside it. See
 * journal/ahead-of-time-cache.md.
 */
public record AotCache(Path file) {
  private static final String VARIABLE = "GEOQUILT_AOT_FILE";

  /**
   * The training gets these too, so a JDK that does not know one of them never has a cache, and its
   * nodes still start.
   */
  private static final List<String> DIAGNOSTIC_OPTIONS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          // The JDK would also keep its call adapters, which suit only the processor that made
          // them.
          "-XX:-AOTAdapterCaching",
          // A method that the training seldom called would wait 100 or 250 times as long for C2.
          "-XX:Tier0ProfileDelayFactor=1",
          "-XX:Tier2ProfileDelayFactor=1");

  /** The training takes about two cores and 1.5 GiB, which a smaller machine cannot spare. */
  private static final int LEAST_PROCESSORS = 4;

  private static final long LEAST_MEMORY_MEBIBYTES = 8 << 10;
  private static final Duration IDLENESS_POLL = Duration.ofSeconds(1);
  private static final Duration TRAINING_LIMIT = Duration.ofMinutes(15);

  /** Returns nothing in a process that the launcher has not started, or if it is switched off. */
  static Optional<AotCache> ofThisBuild() {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .filter(name -> !name.isEmpty())
        .map(name -> new AotCache(Path.of(name)));
  }

  /** Returns the options of a JVM that uses it, or none while it has not been made. */
  List<String> jvmOptions() {
    if (!Files.isRegularFile(file)) {
      return List.of();
    }
    List<String> options = new ArrayList<>(DIAGNOSTIC_OPTIONS);
    Collections.addAll(
        options,
        "-XX:AOTCache=" + file,
        // Without the checksums, a damaged cache would crash the JVM.
        "-XX:+VerifySharedSpaces",
        // At a random address, each process would have to copy the cache to patch it.
        "-XX:ArchiveRelocationMode=0");
    return options;
  }

  /**
   * Returns at once. If there is no cache and no attempt at one has failed, a process of its own
   * makes it for later starts, once a large machine has idle cores.
   */
  void makeWhenIdle() {
    if (isWanted()
        && JvmSize.usesAotCache(Runtime.getRuntime().maxMemory() >> 20)
        && IdleCores.processors() >= LEAST_PROCESSORS
        && Machine.current().memory() >= LEAST_MEMORY_MEBIBYTES) {
      Thread.ofPlatform().daemon().name("aot-cache").start(this::startMaking);
    }
  }

  private boolean isWanted() {
    return !Files.exists(file) && !Files.exists(failureLog()) && Files.isWritable(file.getParent());
  }

  private void startMaking() {
    Logger log = LoggerFactory.getLogger(AotCache.class);
    try {
      do {
        Uninterruptibles.sleepUninterruptibly(IDLENESS_POLL);
      } while (isWanted() && !IdleCores.areSpare());
      try (FileChannel lock = openLock()) {
        if (!isWanted() || lock.tryLock() == null) {
          return;
        }
      }
      log.info("another process makes {}, which will speed up later starts", file);
      jvm(
              List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx32m"),
              AotCache.class,
              "--unasked")
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      log.info("cannot make {}: {}", file, e.toString());
    }
  }

  /** This is {@code geoquilt prepare}. With an argument, it leaves the job to whoever has begun. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    AotCache cache = ofThisBuild().orElse(null);
    if (cache == null || !Files.isWritable(cache.file.getParent())) {
      exit("set GEOQUILT_CACHE to a directory that this account may write");
      return;
    }
    boolean asked = arguments.length == 0;
    try (FileChannel channel = cache.openLock();
        FileLock lock = asked ? channel.lock() : channel.tryLock()) {
      if (lock != null && (asked || cache.isWanted()) && !cache.make()) {
        exit("the training has failed; see " + cache.failureLog());
      }
    }
    System.out.println("Nodes will start from " + cache.file);
  }

  private static void exit(String why) {
    System.err.println("geoquilt: " + why);
    System.exit(1);
  }

  /** Replaces this cache and those of other builds, and says whether that succeeded. */
  private boolean make() throws IOException, InterruptedException {
    Path scratch = file.resolveSibling("nodes.training");
    delete(scratch);
    Path draft = Files.createDirectory(scratch).resolve("draft.aot");
    Path log = scratch.resolve("log");
    List<String> options = new ArrayList<>(JvmSize.trainingOptions());
    options.addAll(DIAGNOSTIC_OPTIONS);
    options.add("-XX:AOTCacheOutput=" + draft);
    Process training =
        jvm(options, AotTraining.class, scratch.toString()).redirectOutput(log.toFile()).start();
    boolean made =
        training.waitFor(TRAINING_LIMIT) && training.exitValue() == 0 && Files.exists(draft);
    training.descendants().forEach(ProcessHandle::destroyForcibly);
    training.destroyForcibly().waitFor();
    if (made) {
      try (DirectoryStream<Path> others =
          Files.newDirectoryStream(file.getParent(), "nodes-*.aot*")) {
        for (Path other : others) {
          Files.deleteIfExists(other);
        }
      }
      made =
          new ProcessBuilder("cksum")
                  .redirectInput(draft.toFile())
                  .redirectOutput(file.resolveSibling(file.getFileName() + ".sum").toFile())
                  .start()
                  .waitFor()
              == 0;
    }
    Files.move(made ? draft : log, made ? file : failureLog(), StandardCopyOption.ATOMIC_MOVE);
    delete(scratch);
    return made;
  }

  private ProcessBuilder jvm(List<String> options, Class<?> main, String argument) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(List.of(main.getName(), argument));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(file.getParent().toFile()).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  private FileChannel openLock() throws IOException {
    return FileChannel.open(file.resolveSibling("nodes.lock"), CREATE, WRITE);
  }

  private Path failureLog() {
    return file.resolveSibling(file.getFileName() + ".failed");
  }

  private static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
