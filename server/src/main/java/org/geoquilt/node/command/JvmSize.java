package org.geoquilt.node.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.storage.buffer.BufferPool;

/**
 * The heap and the processors of one node, and the options of a JVM that keeps to them.
 *
 * @param share the node's part of its machine's memory, for the heap and all else
 * @param isAlone whether that is the whole machine
 */
public record JvmSize(MemorySize heap, int threads, MemorySize share, boolean isAlone) {
  /** What a busy JVM takes beside its heap, in MiB: code, classes, stacks and network buffers. */
  private static final long BESIDE_HEAP = 192;

  private static final long LEAST_BUFFERS = 16;
  private static final long LEAST_NETWORK = 64;

  /** A worker with no more heap than this is one of hundreds on its machine. */
  private static final long CROWDED_HEAP = 256;

  /** A smaller heap has too few of the large regions that G1 needs here. */
  private static final long LARGE_HEAP = 1536;

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:-UsePerfData",
          // Or each thread would keep a copy of the largest block that it has read or written.
          "-Djdk.nio.maxCachedBufferSize=65536",
          // Less inlining: much less to compile, and code that is no slower. See
          // journal/warm-up.md.
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=800",
          "-XX:MaxInlineLevel=8",
          "-Dio.netty.leakDetection.level=disabled");

  /** With the user's choices, either of which may be null. */
  public JvmSize overridden(MemorySize otherHeap, Integer otherThreads) {
    return new JvmSize(
        otherHeap == null ? heap : otherHeap,
        otherThreads == null ? threads : otherThreads,
        share,
        isAlone);
  }

  /**
   * Most of a worker's objects die with their task, so the simplest collectors are also the
   * cheapest. But a feed fills their old generation every few minutes, and few cores then need over
   * half a second for a large heap. See journal/workers-without-full-collections.md.
   */
  public List<String> workerOptions() {
    boolean collectsConcurrently = threads <= 2 && heap.mebibytes() >= LARGE_HEAP;
    List<String> options =
        options(collectsConcurrently ? "G1" : threads <= 2 ? "Serial" : "Parallel");
    options.add(networkCap(4));
    options.add("-D" + BufferPool.SIZE_PROPERTY + "=" + buffers().mebibytes());
    if (heap.mebibytes() <= CROWDED_HEAP) {
      options.addAll(List.of("-Xms16m", "-XX:ReservedCodeCacheSize=48m"));
    } else if (collectsConcurrently) {
      // With its own sizes, G1 marks the heap every few seconds, and costs an eighth more CPU.
      options.add("-Xms" + heap);
      options.add("-Xmn" + heap.mebibytes() / 7 + "m");
      options.add("-XX:G1HeapRegionSize=16m");
      // A wide query waits for any of its workers' pauses. What outlives a task is cached for long,
      // so it is copied twice and not fifteen times. See journal/a-worker-that-does-not-age.md.
      options.addAll(List.of("-XX:MaxTenuringThreshold=1", "-XX:MaxGCPauseMillis=20"));
      // A thread that refines cards has no core of its own, and spins while a task holds its lock.
      // Tasks refine them in its place, but only once they would fill a whole pause.
      options.add("-XX:G1ConcRefinementThreads=0");
      options.add("-XX:G1RSetUpdatingPauseTimePercent=100");
    } else {
      options.add(startingHeap());
    }
    if (isAlone && heap.mebibytes() >= LARGE_HEAP && hasHugePagesOnRequest()) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  /**
   * Tasks of different kinds take turns, so each finds the processor's page tables cold, and huge
   * pages save it 6%. Other systems do not know the option. See journal/aged-workers.md.
   */
  private static boolean hasHugePagesOnRequest() {
    try {
      return Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[madvise]");
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * A worker's buffer pool: as much as its heap, but at most half of what the JVM leaves. The
   * kernel's cache has the rest, and is the pool's second level.
   */
  MemorySize buffers() {
    return new MemorySize(Math.max(LEAST_BUFFERS, Math.min(heap.mebibytes(), left() / 2)));
  }

  /**
   * Network buffers get one of so many parts of what the JVM leaves, and no more than the heap. In
   * a crowd nothing is left, and like the heap it is a limit that few can reach at once.
   */
  private String networkCap(int parts) {
    long wanted = left() > 0 ? Math.max(LEAST_NETWORK, left() / parts) : Long.MAX_VALUE;
    long mebibytes = Math.min(heap.mebibytes(), wanted);
    return "-XX:MaxDirectMemorySize=" + mebibytes + "m";
  }

  private long left() {
    return share.mebibytes() - heap.mebibytes() - BESIDE_HEAP;
  }

  /** A long pause here stalls every query, and ZooKeeper takes it for a crash. */
  public List<String> gatewayOptions() {
    List<String> options = options("G1");
    options.addAll(List.of(startingHeap(), networkCap(2), "-XX:MaxGCPauseMillis=50"));
    return options;
  }

  /**
   * Beside a gateway of this size. It holds the catalog and the controller's samples, and no rows.
   */
  public List<String> coordinatorOptions() {
    MemorySize own = new MemorySize(Math.clamp(heap.mebibytes() / 2, 384, 4096));
    List<String> options = new JvmSize(own, threads, share, isAlone).options("G1");
    options.addAll(List.of("-Xms64m", "-XX:MaxGCPauseMillis=50"));
    return options;
  }

  /** A crowded worker has no room for the classes of every kind of node. */
  static boolean usesAotCache(long heapMebibytes) {
    return heapMebibytes > CROWDED_HEAP;
  }

  /** The JVM that trains the {@link AotCache} must lay out its objects as the nodes do. */
  static List<String> trainingOptions() {
    List<String> options = new ArrayList<>(COMMON);
    options.addAll(List.of("-XX:+UseG1GC", "-Xmx1g", "-XX:ActiveProcessorCount=2"));
    return options;
  }

  private List<String> options(String collector) {
    List<String> options = new ArrayList<>(COMMON);
    options.add("-XX:+Use" + collector + "GC");
    options.add("-Xmx" + heap);
    if (heap.mebibytes() > CROWDED_HEAP) {
      // Or the growth of code and classes would force full collections, on all mirrors together.
      options.addAll(List.of("-XX:SweeperThreshold=60", "-XX:MetaspaceSize=192m"));
    }
    if (usesAotCache(heap.mebibytes())) {
      AotCache.ofThisBuild().ifPresent(cache -> options.addAll(cache.jvmOptions()));
    }
    options.add("-XX:ActiveProcessorCount=" + threads);
    // With one carrier, a handler that waits for the disk would hold up all the others.
    options.add("-Djdk.virtualThreadScheduler.parallelism=" + Math.max(2, threads));
    return options;
  }

  /**
   * The serial collector grows its heap only in a full collection, which mirrors would all need in
   * their first minute. A node that shares its machine with others saves the memory instead.
   */
  private String startingHeap() {
    long mebibytes =
        isAlone
            ? Math.min(heap.mebibytes(), Math.min(threads, 3) * 2048L)
            : Math.min(heap.mebibytes() / 4, 512);
    return "-Xms" + mebibytes + "m";
  }
}
