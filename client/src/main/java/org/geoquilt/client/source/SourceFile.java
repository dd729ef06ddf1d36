package org.geoquilt.client.source;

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

  /** Returns the file beside it that has the same stem and this extension, in either case. */
  Optional<SourceFile> sidecar(String extension);

  /** Returns the name without its folders. */
  default String fileName() {
    return name().substring(name().lastIndexOf('/') + 1);
  }

  /** Returns what an archive's descriptor says about the file, if it is a Darwin Core table. */
  default Optional<DarwinCoreTable> description() {
    return Optional.empty();
  }

  static SourceFile of(Path path) {
    return new DiskSource(path.toString(), path);
  }
}
