package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.data.format.LocalPaths;

/**
 * A file that a command is to write, on this machine or in a bucket. For a bucket, it and any files
 * beside it are first written to TMPDIR.
 */
public final class OutputPlace implements Closeable {
  private final Optional<S3Address> object;
  private final S3Objects s3;
  private final TemporaryCopies copies;
  private Path path;

  /** Takes a path or an address that begins with s3://, for which it uses the AWS variables. */
  public OutputPlace(String text, Map<String, String> variables) {
    object = S3Address.of(text);
    s3 = new S3Objects(variables);
    if (object.isEmpty()) {
      path = LocalPaths.parse(text);
      copies = null;
    } else {
      checkArgument(
          !text.endsWith("/") && !object.get().name().matches("\\.{0,2}"),
          "%s names no file",
          text);
      copies =
          new TemporaryCopies(
              LocalPaths.parse(
                  variables.getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"))));
    }
  }

  /** Returns where to write. */
  public Path path() throws IOException {
    if (path == null) {
      path = copies.newFolder().resolve(object.orElseThrow().name());
    }
    return path;
  }

  /** Uploads what has been written, if it is meant for a bucket; see {@link S3Objects#writeAll}. */
  public void publish() throws IOException {
    if (object.isPresent()) {
      try (Stream<Path> files = Files.list(path().getParent())) {
        s3.writeAll(new TreeMap<>(Maps.toMap(files.iterator(), this::addressOf)));
      }
    }
  }

  private S3Address addressOf(Path file) {
    return object.orElseThrow().sibling(file.getFileName().toString());
  }

  /** Returns the name by which the user knows the path, or a file beside it. */
  public String nameOf(Path file) {
    return (object.isPresent() ? addressOf(file) : file).toString();
  }

  @Override
  public void close() {
    if (copies != null) {
      copies.close();
    }
  }
}
