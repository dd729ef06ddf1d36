package org.geoquilt.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Class data sharing: what lets hundreds of workers fit on one machine. They map one archive of
 * their classes, which is made from a list that the first of them writes, and they do without the
 * optimising compiler, whose work and memory each would repeat. Once they serve, they give way to
 * the coordinators and to a worker that is starting, which would otherwise get one share in
 * hundreds of a busy machine.
 */
record DenseWorkers(NodeProcesses processes, StartupWatch startup, List<String> usualOptions) {
  static final int LEAST_WORKERS = 200;

  private static final long DUMP_LIMIT_SECONDS = 120;

  /** A JVM refuses to start with both an archive of classes and an ahead-of-time cache. */
  DenseWorkers {
    usualOptions = usualOptions.stream().filter(each -> !each.startsWith("-XX:AOTCache=")).toList();
  }

  /** Starts a worker. If there is no archive and it may wait, it is first run once to make one. */
  void start(String node, List<String> arguments, boolean mayWait)
      throws IOException, InterruptedException {
    boolean archived = Files.exists(archive());
    List<String> options = new ArrayList<>(usualOptions);
    options.add("-XX:TieredStopAtLevel=1");
    if (archived) {
      // At a random address, each process would have to copy the archive to patch it.
      options.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
      options.add("-XX:SharedArchiveFile=" + archive());
    } else if (mayWait) {
      options.add("-XX:DumpLoadedClassList=" + list());
    }
    ProcessHandle process = processes.start(node, options, arguments);
    startup.add(node, process, ProcessPriority::lower);
    if (!archived && mayWait) {
      startup.awaitAllBut(0);
      processes.stop(List.of(process));
      makeArchive();
      start(node, arguments, false);
    }
  }

  private void makeArchive() throws IOException, InterruptedException {
    Path draft = processes.directory().resolve("classes.new");
    Path log = processes.directory().resolve("classes.log");
    List<String> command =
        new ArrayList<>(List.of(NodeProcesses.java(), "-cp", NodeProcesses.classPath()));
    command.addAll(usualOptions);
    command.add("-Xshare:dump");
    command.add("-XX:SharedClassListFile=" + list());
    command.add("-XX:SharedArchiveFile=" + draft);
    Process dump =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    if (!dump.waitFor(DUMP_LIMIT_SECONDS, TimeUnit.SECONDS) || dump.exitValue() != 0) {
      dump.destroyForcibly();
      throw new IllegalStateException("could not archive the workers' classes; see " + log);
    }
    Files.move(draft, archive(), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path list() {
    return processes.directory().resolve("classes.list");
  }

  /** An archive is good for one build on one JDK. */
  private Path archive() {
    return processes
        .directory()
        .resolve(
            "classes-%08x.jsa"
                .formatted(Objects.hash(NodeProcesses.classPath(), Runtime.version().toString())));
  }
}
