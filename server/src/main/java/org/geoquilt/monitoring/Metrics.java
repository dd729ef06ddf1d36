package org.geoquilt.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.geoquilt.rpc.PlainHttpServer.Page;

/** One node's metrics. Most are read from where they are kept anyway, when Prometheus asks. */
public final class Metrics {
  static final String PREFIX = "geoquilt_";

  private final PrometheusRegistry registry = new PrometheusRegistry();

  PrometheusRegistry registry() {
    return registry;
  }

  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  /** A gauge for each list of values of the labels. */
  void gauges(
      String name, String help, List<String> labels, Supplier<Map<List<String>, Long>> values) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labels.toArray(String[]::new))
        .callback(
            report ->
                values
                    .get()
                    .forEach((key, value) -> report.call(value, key.toArray(String[]::new))))
        .register(registry);
  }

  public void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  Page page() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Page(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(UTF_8));
  }
}
