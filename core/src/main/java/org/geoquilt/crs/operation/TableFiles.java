package org.geoquilt.crs.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** Reads the generated tables: resources of tab-separated lines, compressed. */
public final class TableFiles {
  public static final Splitter TABS = Splitter.on('\t');

  private TableFiles() {}

  public static double[] numbers(String text) {
    return Splitter.on(' ').splitToStream(text).mapToDouble(Double::parseDouble).toArray();
  }

  public static List<List<String>> read(String table) {
    return lines(table).stream().map(TABS::splitToList).toList();
  }

  public static List<String> lines(String table) {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(
                    TableFiles.class.getResourceAsStream("/org/geoquilt/crs/" + table + ".tsv.gz")),
                UTF_8))) {
      return reader.lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
