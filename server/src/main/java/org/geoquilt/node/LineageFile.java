package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.metadata.Lineage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The furthest that a node has seen the catalog come, kept in the name of an empty file. A damaged
 * block cannot spoil that, and a full disk still allows the rename.
 *
 * <pre>
 * Name    := "lineage_v2_" Lineage "_" Crc       the CRC32C of Lineage, in eight hexadecimal digits
 *          | "lineage_" Lineage                  as release 0.1 wrote it
 * Lineage := Cluster "_" Recoveries "_" Version "_" Start
 * Start   := Number "_" Token "_" Version        the last one; all numbers are decimal
 * </pre>
 *
 * A name that fails its checksum counts as no file.
 */
record LineageFile(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(LineageFile.class);
  private static final String FORMAT = "2";
  private static final Pattern ANY_FORMAT = Pattern.compile("lineage_v(\\d+)_.*");
  private static final Pattern LINEAGE =
      Pattern.compile("([^_]+)_(\\d+)_(\\d+)_(\\d+)_(\\d+)_(\\d+)");
  private static final Pattern NAME =
      Pattern.compile("lineage_v" + FORMAT + "_(.*)_(\\p{XDigit}{8})");
  private static final String LEGACY_PREFIX = "lineage_";

  /** One, unless a backup was copied over the directory. Throws if a later release wrote any. */
  List<Lineage> read() {
    return names().stream().flatMap(name -> parse(name).stream()).toList();
  }

  /** Whether release 0.1 ran here, and no later one has yet finished starting since. */
  boolean isLegacy() {
    return names().stream().anyMatch(name -> parseLegacy(name).isPresent());
  }

  /** The name by which an operator vouches for the segments of release 0.1 in this directory. */
  Path voucher(UUID cluster) {
    return directory.resolve(LEGACY_PREFIX + cluster + "_0_0_0_0_0");
  }

  void write(Lineage lineage) {
    try (FileChannel entries = FileChannel.open(directory)) {
      List<String> old = names().stream().filter(name -> parse(name).isPresent()).toList();
      if (old.isEmpty()) {
        Files.createFile(path(lineage));
      }
      for (String earlier : old) {
        Files.move(directory.resolve(earlier), path(lineage), ATOMIC_MOVE);
      }
      entries.force(true);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot write {}: {}", path(lineage), e.toString());
    }
  }

  /** Forgets what it remembers, if that is of a history that has been put aside. */
  void forgetIf(Predicate<Lineage> obsolete) {
    try {
      for (String name : Files.isDirectory(directory) ? names() : List.<String>of()) {
        if (parse(name).filter(obsolete).isPresent()) {
          Files.deleteIfExists(directory.resolve(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot change " + directory, e);
    }
  }

  private List<String> names() {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + directory, e);
    }
  }

  private static Optional<Lineage> parse(String name) {
    Matcher any = ANY_FORMAT.matcher(name);
    if (any.matches() && !any.group(1).equals(FORMAT)) {
      throw new IllegalStateException(
          "a later release of Geoquilt wrote this node's directory: this one cannot read " + name);
    }
    Matcher ours = NAME.matcher(name);
    return ours.matches() && ours.group(2).equals(checksum(ours.group(1)))
        ? lineage(ours.group(1))
        : parseLegacy(name);
  }

  private static Optional<Lineage> parseLegacy(String name) {
    return name.startsWith(LEGACY_PREFIX)
        ? lineage(name.substring(LEGACY_PREFIX.length()))
        : Optional.empty();
  }

  private static Optional<Lineage> lineage(String text) {
    Matcher fields = LINEAGE.matcher(text);
    if (!fields.matches()) {
      return Optional.empty();
    }
    Lineage.Start start =
        new Lineage.Start(
            Long.parseLong(fields.group(4)),
            Long.parseLong(fields.group(5)),
            Long.parseLong(fields.group(6)));
    return Optional.of(
        new Lineage(
            fields.group(1),
            Integer.parseInt(fields.group(2)),
            Long.parseLong(fields.group(3)),
            List.of(start)));
  }

  private Path path(Lineage lineage) {
    Lineage.Start start = lineage.starts().getLast();
    String text =
        Joiner.on('_')
            .join(
                lineage.cluster(),
                lineage.recoveries(),
                lineage.version(),
                start.number(),
                start.token(),
                start.version());
    return directory.resolve("lineage_v" + FORMAT + "_" + text + "_" + checksum(text));
  }

  private static String checksum(String text) {
    return HexFormat.of().toHexDigits(Hashing.crc32c().hashString(text, UTF_8).asInt());
  }
}
