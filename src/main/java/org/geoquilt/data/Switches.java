package org.geoquilt.data;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** For comparing policies on one warm cluster: the file in the property "switches", read anew. */
public final class Switches {
  private static volatile Properties values = new Properties();
  private static volatile long read = System.nanoTime() - 2_000_000_000L;

  private Switches() {}

  public static double of(String name, double otherwise) {
    String file = System.getProperty("switches");
    if (file != null && System.nanoTime() - read > 1_000_000_000) {
      read = System.nanoTime();
      Properties fresh = new Properties();
      try (Reader reader = Files.newBufferedReader(Path.of(file))) {
        fresh.load(reader);
      } catch (IOException _) {
        // No file, no switches.
      }
      values = fresh;
    }
    String value = values.getProperty(name);
    return value == null ? otherwise : Double.parseDouble(value);
  }
}
