package org.geoquilt.monitoring;

import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.rpc.PlainHttpServer.Page;

/** The pages of every kind of node, and the metrics that all of them have. */
public final class Monitor {
  /** From the jar's manifest. */
  public static final String RELEASE =
      Objects.requireNonNullElse(
          Monitor.class.getPackage().getImplementationVersion(), "unreleased");

  private static final Pattern NAME = Pattern.compile(Metrics.PREFIX + "(\\w+)");

  private volatile Function<String, Page> gateway;
  private final Metrics metrics = new Metrics();
  private final Supplier<Optional<String>> whyNotReady;

  /** The supplier says why the node should be sent no work just now, and never waits. */
  public Monitor(Path directory, Supplier<Optional<String>> whyNotReady) {
    this.whyNotReady = whyNotReady;
    File disk = directory.toFile();
    Runtime runtime = Runtime.getRuntime();
    metrics.gauges("release", "Always 1.", List.of("version"), () -> Map.of(List.of(RELEASE), 1L));
    metrics.gauge("ready", "1 while /ready says so.", () -> whyNotReady.get().isEmpty() ? 1 : 0);
    metrics.gauge("disk_free_bytes", "Left for the node's directory.", disk::getUsableSpace);
    metrics.gauge("disk_size_bytes", "Of the disk with the node's directory.", disk::getTotalSpace);
    metrics.gauge(
        "heap_used_bytes", "Garbage included.", () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.gauge("heap_limit_bytes", "From --memory.", runtime::maxMemory);
    metrics.counter("gc_seconds_total", "Spent collecting garbage.", Monitor::collectionSeconds);
  }

  private static double collectionSeconds() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum()
        / 1e3;
  }

  public Metrics metrics() {
    return metrics;
  }

  /** From now on it answers for another process too, whose pages the function gives. */
  public void include(Function<String, Page> pages) {
    gateway = pages;
  }

  /** It is ready only if both are, and of the metrics that both have, the gateway's are renamed. */
  public Page page(String path) {
    Page own = ownPage(path);
    if (gateway == null || own.status() != 200 || path.equals("/health")) {
      return own;
    }
    Page other = gateway.apply(path);
    if (path.equals("/ready")) {
      return other;
    }
    String more =
        NAME.matcher(other.status() == 200 ? other.body() : "")
            .replaceAll(
                name ->
                    own.body().contains("# TYPE " + name.group() + " ")
                        ? Metrics.PREFIX + "gateway_$1"
                        : "$0");
    return new Page(200, own.type(), own.body() + more);
  }

  private Page ownPage(String path) {
    return switch (path) {
      case "/health" -> Page.line(200, "alive");
      case "/ready" ->
          whyNotReady.get().map(why -> Page.line(503, why)).orElse(Page.line(200, "ready"));
      case "/metrics" -> metrics.page();
      default -> Page.line(404, "there are /health, /ready and /metrics");
    };
  }
}
