package org.geoquilt.bench.atlas;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The benchmark's SQL and expected answers, which are resources beside this class. */
public final class AtlasResources {
  private AtlasResources() {}

  /** The statements that create the four tables. */
  public static List<String> schema() {
    return statements("schema.sql");
  }

  /** The statements with which a careful PostGIS user follows a load. */
  public static List<String> postgisTuning() {
    return statements("postgis_tuning.sql");
  }

  private static List<String> statements(String name) {
    return read(name).orElseThrow().lines().filter(line -> !line.startsWith("--")).toList();
  }

  static Optional<String> read(String name) {
    try (InputStream in = AtlasResources.class.getResourceAsStream(name)) {
      return in == null ? Optional.empty() : Optional.of(new String(in.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
