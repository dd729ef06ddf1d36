package org.geoquilt.node;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a careless operator does to the directories of stopped nodes. */
public final class Directories {
  private Directories() {}

  public static List<Path> list(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return Streams.stream(files).sorted().toList();
    }
  }

  /** For each file's name, a digest of its bytes. */
  public static Map<String, HashCode> contents(Path directory) throws IOException {
    Map<String, HashCode> contents = new TreeMap<>();
    for (Path file : list(directory, "*.*")) {
      contents.put(
          file.getFileName().toString(), MoreFiles.asByteSource(file).hash(Hashing.sha256()));
    }
    return contents;
  }

  /** The target may exist. */
  public static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = to.resolve(from.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  static void loseLineage(Path directory) throws IOException {
    Files.delete(Iterables.getOnlyElement(list(directory, "lineage*")));
  }
}
