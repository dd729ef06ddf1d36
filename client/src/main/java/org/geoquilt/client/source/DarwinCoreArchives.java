package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds the Darwin Core archives among a container's files, whether they are zipped or not. */
final class DarwinCoreArchives {
  private static final String DESCRIPTOR = "meta.xml";

  private record CoreFile(SourceFile file, DarwinCoreTable table) implements SourceFile {
    @Override
    public String name() {
      return file.name();
    }

    @Override
    public ByteSource bytes() {
      return file.bytes();
    }

    @Override
    public Path localPath() throws IOException {
      return file.localPath();
    }

    @Override
    public Optional<SourceFile> companion(String wanted) {
      return file.companion(wanted);
    }

    @Override
    public Optional<DarwinCoreTable> description() {
      return Optional.of(table);
    }
  }

  private DarwinCoreArchives() {}

  /** Returns the files, with those under each descriptor's folder replaced by its core table. */
  static List<SourceFile> reduceToCoreTables(List<SourceFile> files, Consumer<String> notes)
      throws IOException {
    List<String> folders = new ArrayList<>();
    Map<String, DarwinCoreTable> cores = new HashMap<>();
    for (SourceFile file : files) {
      Optional<DarwinCoreTable> core =
          file.fileName().equalsIgnoreCase(DESCRIPTOR)
              ? DarwinCoreTable.coreOf(file)
              : Optional.empty();
      if (core.isPresent()) {
        String folder = file.name().substring(0, file.name().lastIndexOf('/'));
        String location = core.get().location();
        String table = folder + "/" + location;
        checkArgument(
            files.stream().map(SourceFile::name).anyMatch(table::equals),
            "%s lacks its table %s",
            folder,
            location);
        notes.accept(
            folder
                + " is a Darwin Core archive; only its core table "
                + location
                + " is loaded, and not the rest of "
                + entriesOf(folder + "/", files));
        folders.add(folder + "/");
        cores.put(table, core.get());
      }
    }
    List<SourceFile> kept = new ArrayList<>();
    for (SourceFile file : files) {
      if (cores.containsKey(file.name())) {
        kept.add(new CoreFile(file, cores.get(file.name())));
      } else if (folders.stream().noneMatch(file.name()::startsWith)) {
        kept.add(file);
      }
    }
    return kept;
  }

  /** Returns the names of a folder's own files and subfolders. */
  private static List<String> entriesOf(String folder, List<SourceFile> files) {
    return files.stream()
        .map(SourceFile::name)
        .filter(name -> name.startsWith(folder))
        .map(name -> name.substring(folder.length()).replaceFirst("/.*", "/"))
        .distinct()
        .toList();
  }
}
