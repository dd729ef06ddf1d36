package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The directories of a small cluster as one release left them; the script {@code make} says how.
 */
public record StoredRelease(String name) {
  public static final StoredRelease FIRST = new StoredRelease("release-0.1");

  /** With one coordinator. */
  public static final StoredRelease SECOND = new StoredRelease("release-0.2");

  /** It has one coordinator too. */
  public static final StoredRelease THIRD = new StoredRelease("release-0.3");

  /** It has one coordinator too, and the catalog's format of release 0.4. */
  public static final StoredRelease FIFTH = new StoredRelease("release-0.5");

  /** Of the administrator. */
  static final String PASSWORD = "fixture";

  static List<String> questions() throws IOException {
    return Resources.readLines(resource("questions.sql"), UTF_8);
  }

  /** Returns the directory. */
  public Path unpackInto(Path directory) throws IOException {
    try (ZipInputStream archive = new ZipInputStream(resource(name + ".zip").openStream())) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return directory;
  }

  private static URL resource(String file) {
    return Resources.getResource("org/geoquilt/upgrade/" + file);
  }
}
