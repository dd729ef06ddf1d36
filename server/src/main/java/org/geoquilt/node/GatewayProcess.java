package org.geoquilt.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.PlainHttpServer.Page;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.runtime.FailStop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A supervised child process: the gateway of a coordinator that was started by hand. It is started
 * again whenever it exits, until its coordinator stops. It exits when its standard input ends, so
 * it does not outlive a coordinator that is killed.
 */
public final class GatewayProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayProcess.class);

  /** Its directory, within the coordinator's. */
  public static final String DIRECTORY = "gateway";

  record PageRequest(String path) {}

  static final RpcMethod.Unary<PageRequest, Page> MONITOR =
      new RpcMethod.Unary<>("node/MonitorPage", PageRequest.class, Page.class);

  private static final Duration RESTART_PAUSE = Duration.ofSeconds(1);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

  /** After its work has ended, a gateway takes up to this long to leave the cluster. */
  private static final Duration GOODBYE = Duration.ofSeconds(3);

  /** One that exits so often without ever serving has, say, a port that is taken. */
  private static final int MOST_FALSE_STARTS = 5;

  private final Node node;
  private final String name;
  private final ProcessBuilder command;
  private volatile Process process;
  private volatile boolean hasServed;
  private boolean stopping;

  /** Starts it, and does not wait. The command is of a gateway with this name. */
  public GatewayProcess(Node node, String name, ProcessBuilder command) {
    this.node = node;
    this.name = name;
    this.command =
        command
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    node.own(this);
    node.finishesBy(this::finish);
    node.monitor().include(this::page);
    Thread.ofPlatform()
        .daemon()
        .name("gateway")
        .uncaughtExceptionHandler(FailStop::stop)
        .start(this::supervise);
  }

  private void supervise() {
    int starts = 0;
    do {
      try {
        if (!launch()) {
          return;
        }
        int status = process.onExit().join().exitValue();
        LOG.info("{} has exited with status {}", name, status);
      } catch (IOException e) {
        LOG.error("cannot start {}", name, e);
      }
      if (!hasServed && ++starts == MOST_FALSE_STARTS) {
        node.fail("its gateway does not start; see above");
      }
    } while (node.pause(RESTART_PAUSE));
  }

  private synchronized boolean launch() throws IOException {
    if (!stopping) {
      process = command.start();
    }
    return !stopping;
  }

  /** Returns when it serves for the first time. */
  public void awaitServing() {
    node.retryUntil(
        () ->
            process != null
                && NodeStatus.read(node.path(DIRECTORY), process.pid())
                    .filter(NodeStatus::isServing)
                    .isPresent());
    hasServed = true;
  }

  private Page page(String path) {
    try {
      return hasServed
          ? node.client().call(name, MONITOR, new PageRequest(path), ANSWER_LIMIT)
          : Page.line(503, "its gateway is starting");
    } catch (RpcException | SqlException e) {
      return Page.line(503, "its gateway does not answer");
    }
  }

  private void finish(Duration grace) {
    stopSupervising()
        .ifPresent(
            child -> {
              // Process.destroy would also close its input, which ends it at once.
              child.toHandle().destroy();
              try {
                child.waitFor(grace.plus(GOODBYE));
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  private synchronized Optional<Process> stopSupervising() {
    stopping = true;
    return Optional.ofNullable(process);
  }

  @Override
  public void close() {
    stopSupervising().ifPresent(Process::destroyForcibly);
  }
}
