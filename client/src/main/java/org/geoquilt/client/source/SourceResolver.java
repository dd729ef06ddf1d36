package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the files that a load's arguments stand for. They can be read until this is closed. */
public final class SourceResolver implements Closeable {
  private final Map<String, String> variables;
  private final InputStream standardInput;
  private final Consumer<String> notes;
  private final Closer resources = Closer.create();
  private final TemporaryCopies copies;

  /**
   * Creates a resolver.
   *
   * @param variables the environment, for TMPDIR and the settings of S3
   * @param notes is told of every file that is left out though it might hold rows
   */
  public SourceResolver(
      Map<String, String> variables, InputStream standardInput, Consumer<String> notes) {
    this.variables = Maps.filterValues(variables, value -> !value.isEmpty());
    this.standardInput = standardInput;
    this.notes = notes;
    String temporary = this.variables.getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
    copies = resources.register(new TemporaryCopies(Path.of(temporary)));
  }

  /**
   * Returns the files of a path, an S3 address or {@code -}, with folders and archives opened.
   *
   * @param layer if not null, only files of this stem and GeoPackages are taken from a container
   */
  public List<SourceFile> resolve(String argument, String layer) throws IOException {
    if (argument.equals("-")) {
      return unpack(copyOf("standard input", standardInput), layer);
    }
    if (argument.startsWith(S3Download.SCHEME)) {
      try (S3Download s3 = new S3Download(variables, copies)) {
        List<SourceFile> objects = s3.fetch(argument);
        return objects.size() == 1 && objects.getFirst().name().equals(argument)
            ? unpack(objects.getFirst(), layer)
            : unpackAll(argument, objects, layer);
      }
    }
    Path path = Path.of(argument);
    if (Files.isDirectory(path)) {
      return unpackAll(argument, filesIn(path), layer);
    }
    if (Files.isRegularFile(path) || !Files.isReadable(path)) {
      return unpack(SourceFile.of(path), layer);
    }
    try (InputStream pipe = Files.newInputStream(path)) {
      return unpack(copyOf(argument, pipe), layer);
    }
  }

  private static List<SourceFile> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(
              file -> !DataFiles.isHidden(folder.toString(), folder.relativize(file).toString()))
          .filter(file -> !Files.isDirectory(file))
          .sorted()
          .map(SourceFile::of)
          .toList();
    }
  }

  /** A stream is kept on disk, because a load reads its input more than once. */
  private SourceFile copyOf(String name, InputStream stream) throws IOException {
    Path copy = copies.newFolder().resolve("stream");
    Files.copy(stream, copy);
    return new DiskSource(name, copy);
  }

  private List<SourceFile> unpackAll(String container, List<SourceFile> files, String layer)
      throws IOException {
    List<SourceFile> unpacked = new ArrayList<>();
    for (SourceFile file : DataFiles.among(files, notes)) {
      unpacked.addAll(unpack(file, null));
    }
    return ofLayer(container, unpacked, layer);
  }

  /** An archive inside an archive is not opened. */
  private List<SourceFile> unpack(SourceFile file, String layer) throws IOException {
    if (!ZipArchive.isArchive(file)) {
      return List.of(file);
    }
    String name = file.name();
    List<SourceFile> members =
        resources.register(new ZipArchive(file, copies)).members(notes).stream()
            .filter(member -> !DataFiles.isHidden(name, member.name().substring(name.length())))
            .toList();
    return ofLayer(name, DataFiles.among(members, notes), layer);
  }

  private static List<SourceFile> ofLayer(String container, List<SourceFile> files, String layer) {
    checkArgument(!files.isEmpty(), "%s has no files", container);
    List<SourceFile> chosen =
        files.stream().filter(file -> layer == null || mayHold(file.fileName(), layer)).toList();
    checkArgument(
        !chosen.isEmpty(),
        "%s has no layer \"%s\", but %s",
        container,
        layer,
        files.stream().map(SourceFile::fileName).limit(20).toList());
    return chosen;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private static boolean mayHold(String fileName, String layer) {
    return fileName.equalsIgnoreCase(layer)
        || DataFiles.stem(fileName).equalsIgnoreCase(layer)
        || fileName.matches("(?is).*\\.gpkg");
  }
}
