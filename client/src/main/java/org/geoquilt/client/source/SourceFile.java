package org.geoquilt.client.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A file that can be read any number of times, wherever it is kept. */
public interface SourceFile {
  /** Returns the name by which the user knows it, such as {@code data.zip/roads.shp}. */
  String name();

  ByteSource bytes();

  /** Returns a file on this machine with the same bytes, for formats that need random access. */
  Path localPath() throws IOException;

  /** Returns the file of this full name, in any letter case, if it belongs to this one. */
  Optional<SourceFile> companion(String wanted);

  /** Returns the companion that has the same stem and this extension. */
  default Optional<SourceFile> sidecar(String extension) {
    return companion(DataFiles.companionStem(name()) + "." + extension);
  }

  /** Returns the text of a sidecar, which is empty if there is none. */
  default String sidecarText(String extension) throws IOException {
    Optional<SourceFile> sidecar = sidecar(extension);
    return sidecar.isEmpty()
        ? ""
        : sidecar.get().bytes().asCharSource(UTF_8).read().replace("\uFEFF", "").trim();
  }

  /**
   * Whether it is delimited text or Parquet with a .prj. Beside a Shapefile of its stem, that is
   * not its own.
   */
  default boolean isTableWithPrj() {
    return DataFiles.isReadWith(DataFiles.companionStem(name()) + ".prj", name())
        && sidecar("shp").isEmpty()
        && sidecar("prj").isPresent();
  }

  /** Returns the name without its folders. */
  default String fileName() {
    return name().substring(name().lastIndexOf('/') + 1);
  }

  /** Returns what an archive's descriptor says about the file, if it is a Darwin Core table. */
  default Optional<DarwinCoreTable> description() {
    return Optional.empty();
  }

  static SourceFile of(Path path) {
    return new DiskSource(path.toString(), path, Siblings.inFolder(DiskSource.folderOf(path)));
  }
}
