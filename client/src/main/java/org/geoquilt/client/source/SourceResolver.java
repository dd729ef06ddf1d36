package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.data.format.LocalPaths;

/** Finds the files that a load's arguments stand for. They can be read until this is closed. */
public final class SourceResolver implements Closeable {
  private final Map<String, String> variables;
  private final InputStream standardInput;
  private final Consumer<String> notes;
  private final Closer resources = Closer.create();
  private final TemporaryCopies copies;
  private final Map<Path, Siblings> folders = new HashMap<>();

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
    copies = resources.register(new TemporaryCopies(LocalPaths.parse(temporary)));
  }

  /**
   * Returns the files of a path, an S3 address or {@code -}, with folders and archives opened.
   *
   * @param layer if not null, only files of this stem and GeoPackages are taken from a container
   */
  public List<SourceFile> resolve(String argument, String layer) throws IOException {
    List<SourceFile> files = new ArrayList<>();
    for (SourceFile file : find(argument, layer)) {
      files.add(besideItsLogs(file));
    }
    return files;
  }

  private List<SourceFile> find(String argument, String layer) throws IOException {
    if (argument.equals("-")) {
      return unpack(copyOf("standard input", standardInput), layer);
    }
    if (argument.startsWith(S3Download.SCHEME)) {
      try (S3Download s3 = new S3Download(variables, copies)) {
        List<SourceFile> objects = s3.fetch(argument, notes);
        return objects.size() == 1 && objects.getFirst().name().equals(argument)
            ? unpack(objects.getFirst(), layer)
            : unpackAll(argument, objects, layer);
      }
    }
    Path path = LocalPaths.parse(argument);
    if (Files.isDirectory(path)) {
      return unpackAll(argument, filesIn(path), layer);
    }
    if (Files.isRegularFile(path) || !Files.isReadable(path)) {
      return unpack(onDisk(path), layer);
    }
    try (InputStream pipe = Files.newInputStream(path)) {
      return unpack(copyOf(argument, pipe), layer);
    }
  }

  private List<SourceFile> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      List<String> names =
          all.filter(file -> !Files.isDirectory(file))
              .sorted()
              .map(file -> folder.relativize(file).toString())
              .toList();
      return DataFiles.visible(folder.toString(), names, notes).stream()
          .map(name -> onDisk(folder.resolve(name)))
          .toList();
    }
  }

  private SourceFile onDisk(Path file) {
    return new DiskSource(
        file.toString(),
        file,
        folders.computeIfAbsent(DiskSource.folderOf(file), Siblings::inFolder));
  }

  /**
   * A GeoPackage is whole only together with its log or journal, which SQLite looks for under one
   * exact name. Where one lies elsewhere, they are all copied side by side.
   */
  private SourceFile besideItsLogs(SourceFile file) throws IOException {
    Map<String, SourceFile> logs = new HashMap<>();
    for (String suffix : List.of("-wal", "-journal")) {
      file.companion(file.name() + suffix).ifPresent(log -> logs.put(suffix, log));
    }
    if (logs.keySet().stream()
        .allMatch(
            suffix ->
                file instanceof DiskSource disk
                    && Files.exists(Path.of(disk.localPath() + suffix)))) {
      return file;
    }
    Path copy = copies.newFolder().resolve("database");
    file.bytes().copyTo(MoreFiles.asByteSink(copy));
    for (var log : logs.entrySet()) {
      log.getValue().bytes().copyTo(MoreFiles.asByteSink(Path.of(copy + log.getKey())));
    }
    return new DiskSource(file.name(), copy, Siblings.NONE);
  }

  /** A stream is kept on disk, because a load reads its input more than once. */
  private SourceFile copyOf(String name, InputStream stream) throws IOException {
    Path copy = copies.newFolder().resolve("stream");
    Files.copy(stream, copy);
    return new DiskSource(name, copy, Siblings.NONE);
  }

  private List<SourceFile> unpackAll(String container, List<SourceFile> files, String layer)
      throws IOException {
    List<SourceFile> unpacked = new ArrayList<>();
    for (SourceFile file : dataAmong(files)) {
      unpacked.addAll(unpack(file, null));
    }
    return ofLayer(container, unpacked, layer);
  }

  /** An archive inside an archive is not opened. */
  private List<SourceFile> unpack(SourceFile file, String layer) throws IOException {
    if (!ZipArchive.isArchive(file)) {
      return List.of(file);
    }
    List<SourceFile> members = resources.register(new ZipArchive(file, copies)).members(notes);
    return ofLayer(file.name(), dataAmong(members), layer);
  }

  private List<SourceFile> dataAmong(List<SourceFile> files) throws IOException {
    return DataFiles.among(DarwinCoreArchives.reduceToCoreTables(files, notes), notes);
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
        || DataFiles.companionStem(fileName).equalsIgnoreCase(layer)
        || fileName.matches("(?is).*\\.gpkg");
  }
}
