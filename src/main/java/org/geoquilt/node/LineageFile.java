package org.geoquilt.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.catalog.Lineage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The furthest that a node has seen the catalog come, kept in the name of an empty file. A damaged
 * block cannot spoil that, and a full disk still allows the rename.
 *
 * <pre>
 * lineage_CLUSTER_RECOVERIES_VERSION_NUMBER_TOKEN_VERSION      the last three of the last start
 * </pre>
 */
record LineageFile(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(LineageFile.class);
  private static final Pattern NAME =
      Pattern.compile("lineage_([^_]+)_(\\d+)_(\\d+)_(\\d+)_(\\d+)_(\\d+)");

  /** The furthest, if a backup was copied over the directory and left two. */
  Optional<Lineage> read() {
    try {
      return stored().stream()
          .max(Comparator.comparingInt(Lineage::recoveries).thenComparingLong(Lineage::version));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + directory, e);
    }
  }

  void write(Lineage lineage) {
    try (FileChannel entries = FileChannel.open(directory)) {
      List<Lineage> old = stored();
      if (old.isEmpty()) {
        Files.createFile(path(lineage));
      }
      for (Lineage earlier : old) {
        Files.move(path(earlier), path(lineage), ATOMIC_MOVE);
      }
      entries.force(true);
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", path(lineage), e.toString());
    }
  }

  private List<Lineage> stored() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(LineageFile::parse)
          .toList();
    }
  }

  private static Lineage parse(Matcher name) {
    Lineage.Start start =
        new Lineage.Start(
            Long.parseLong(name.group(4)),
            Long.parseLong(name.group(5)),
            Long.parseLong(name.group(6)));
    return new Lineage(
        name.group(1),
        Integer.parseInt(name.group(2)),
        Long.parseLong(name.group(3)),
        List.of(start));
  }

  private Path path(Lineage lineage) {
    Lineage.Start start = lineage.starts().getLast();
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "lineage_%s_%d_%d_%d_%d_%d",
            lineage.cluster(),
            lineage.recoveries(),
            lineage.version(),
            start.number(),
            start.token(),
            start.version()));
  }
}
