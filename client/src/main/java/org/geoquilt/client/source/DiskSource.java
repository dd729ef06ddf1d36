package org.geoquilt.client.source;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A file on this machine. It may be a temporary copy of what its name stands for. */
record DiskSource(String name, Path localPath) implements SourceFile {
  DiskSource {
    if (!Files.isRegularFile(localPath) || !Files.isReadable(localPath)) {
      throw new IllegalArgumentException(name + " is not a file that can be read");
    }
  }

  @Override
  public ByteSource bytes() {
    return MoreFiles.asByteSource(localPath);
  }

  @Override
  public Optional<SourceFile> sidecar(String extension) {
    for (String spelling : List.of(extension, extension.toUpperCase(Locale.ROOT))) {
      Path path = Path.of(DataFiles.stem(localPath.toString()) + "." + spelling);
      if (Files.exists(path)) {
        return Optional.of(new DiskSource(DataFiles.stem(name) + "." + spelling, path));
      }
    }
    return Optional.empty();
  }
}
