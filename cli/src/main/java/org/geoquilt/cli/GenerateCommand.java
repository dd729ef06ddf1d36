package org.geoquilt.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.geoquilt.bench.atlas.AtlasTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "generate", description = "Print one table of the Atlas benchmark as CSV.")
final class GenerateCommand implements Runnable {
  @Parameters(paramLabel = "TABLE", description = "sightings, parcels, burns or reserves.")
  AtlasTable table;

  @Mixin AtlasOptions data;

  @Option(names = "--parts", description = "Cut the table into so many equal parts.")
  long parts = 1;

  @Option(
      names = "--part",
      description = "Which part, from 0. Parts past the last hold rows that arrive later.")
  long part;

  @Override
  public void run() {
    boolean grows = table == AtlasTable.SIGHTINGS || table == AtlasTable.BURNS;
    if (parts < 1 || part < 0 || (part >= parts && !grows)) {
      throw new IllegalArgumentException(table.sqlName() + " has no part " + part + " of " + parts);
    }
    // Unlike System.out, this reports a full disk or a closed pipe.
    try (OutputStream out = new FileOutputStream(FileDescriptor.out)) {
      data.atlas().writeCsv(table, part, parts, out, _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException("could not write the table", e);
    }
  }
}
