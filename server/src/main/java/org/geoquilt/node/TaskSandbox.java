package org.geoquilt.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.dispatch.ResourceUsage;
import org.geoquilt.cluster.dispatch.Task;
import org.geoquilt.cluster.dispatch.TaskReply;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.IncomingCall;
import org.geoquilt.rpc.OutgoingCall;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.security.Certificates;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Process isolation: runs a task that may have killed other workers in a child process, and relays
 * its replies. If the task kills, it kills only that. There is one such process at a time, with a
 * small heap, and the kernel is told to take it first if memory runs out.
 */
final class TaskSandbox {
  private static final Logger LOG = LoggerFactory.getLogger(TaskSandbox.class);

  /** Small, since it comes out of what the worker leaves to the kernel's cache. */
  private static final long HEAP_MEBIBYTES =
      Math.max(128, (Runtime.getRuntime().maxMemory() >> 20) / 8);

  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration START_POLL = Duration.ofMillis(20);

  private final Node node;
  private final SegmentStore store;
  private final Path directory;
  private final Semaphore vacancy = new Semaphore(1);

  private TaskSandbox(Node node, SegmentStore store) {
    this.node = node;
    this.store = store;
    directory = node.path("sandbox").toAbsolutePath();
  }

  static void serve(Node node, SegmentStore store) {
    TaskSandbox sandbox = new TaskSandbox(node, store);
    sandbox.clear();
    node.server().serve(Task.RUN_IN_SANDBOX, sandbox::run);
  }

  private void run(Task task, IncomingCall<Task, TaskReply> caller) {
    if (!vacancy.tryAcquire()) {
      ResourceUsage none = new ResourceUsage(Map.of(), 0, 0, 0, Map.of());
      caller.send(
          new TaskReply(
              List.of(), none, 0, new TaskReply.Ending(new TaskReply.Busy(), WorkerLoad.NONE)));
      return;
    }
    try (SegmentRefs refs = store.newRefs()) {
      LOG.warn("workers died under a task of query {}, so it runs in a sandbox", task.query());
      linkSegments(task, refs);
      Process child = command().start();
      try {
        caller.onCancel(child::destroyForcibly);
        relay(task, awaitAddress(child), caller);
      } finally {
        child.destroyForcibly().onExit().join();
      }
    } catch (IOException | RpcException e) {
      // Not 58000, which a task's caller would try on its own other replicas.
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the query was stopped, since workers failed in turn while running the same part of it,"
              + " and so did a sandbox on "
              + node.name(),
          "It is likely to be the cause; see their logs.",
          e);
    } finally {
      clear();
      vacancy.release();
    }
  }

  private void linkSegments(Task task, SegmentRefs refs) throws IOException {
    Path links = Files.createDirectories(directory.resolve(SandboxMain.SEGMENTS));
    for (byte[] encoded : task.tables().values()) {
      ChangeLog log = RecordCodec.of(Table.class).decode(encoded).log();
      refs.catchUp(log, task.snapshot());
      refs.link(log, links);
    }
  }

  private static ProcessBuilder command() {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseCompactObjectHeaders",
            "-XX:-UsePerfData",
            "-Djdk.nio.maxCachedBufferSize=65536",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=2",
            "-Xms16m",
            "-Xmx" + HEAP_MEBIBYTES + "m",
            "-XX:MaxDirectMemorySize=" + HEAP_MEBIBYTES / 2 + "m",
            "-D" + BufferPool.SIZE_PROPERTY + "=" + HEAP_MEBIBYTES / 8,
            "-cp",
            System.getProperty("java.class.path"),
            SandboxMain.class.getName())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  private String awaitAddress(Process child) throws IOException {
    Path score = Path.of("/proc", Long.toString(child.pid()), "oom_score_adj");
    if (Files.isWritable(score)) {
      Files.writeString(score, "1000");
    }
    byte[] setup = RecordCodec.of(SandboxMain.Setup.class).encode(setup());
    DataOutputStream input = new DataOutputStream(child.getOutputStream());
    input.writeInt(setup.length);
    input.write(setup);
    input.flush();
    Path address = directory.resolve(SandboxMain.ADDRESS);
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    while (!Files.exists(address)) {
      if (!child.isAlive() || System.nanoTime() - deadline > 0 || !node.pause(START_POLL)) {
        throw new IOException("the sandbox did not start");
      }
    }
    return Files.readString(address);
  }

  private SandboxMain.Setup setup() {
    Optional<Certificates> certificates = node.options().certificates();
    return new SandboxMain.Setup(
        node.name(),
        directory.toString(),
        node.catalog().cluster().toString(),
        node.options().catalog(),
        certificates.map(own -> own.directory().toString()),
        certificates.filter(Certificates::plain).isPresent());
  }

  private void relay(Task task, String address, IncomingCall<Task, TaskReply> caller) {
    try (RpcClient client =
            new RpcClient(_ -> Optional.of(address), node.options().certificates());
        OutgoingCall<Task, TaskReply> call = client.open(node.name(), Task.RUN, task)) {
      for (TaskReply reply = call.next(); reply != null; reply = call.next()) {
        caller.send(reply);
      }
    }
  }

  private void clear() {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", directory, e.toString());
    }
  }
}
