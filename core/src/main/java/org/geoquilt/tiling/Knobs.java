package org.geoquilt.tiling;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Switches between rival designs, read from the file that GEOQUILT_KNOBS names. */
public final class Knobs {
  private static final String FILE = System.getenv("GEOQUILT_KNOBS");
  private static volatile Properties values = new Properties();
  private static volatile long readAt = System.nanoTime() - 2_000_000_000L;

  private Knobs() {}

  public static double get(String name, double usual) {
    if (FILE != null && System.nanoTime() - readAt > 1_000_000_000L) {
      Properties fresh = new Properties();
      try (Reader in = Files.newBufferedReader(Path.of(FILE))) {
        fresh.load(in);
        values = fresh;
      } catch (IOException _) {
        values = fresh;
      }
      readAt = System.nanoTime();
    }
    String value = values.getProperty(name);
    return value == null ? usual : Double.parseDouble(value);
  }
}
