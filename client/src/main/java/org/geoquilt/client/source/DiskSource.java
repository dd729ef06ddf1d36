package org.geoquilt.client.source;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/** A file on this machine. It may be a temporary copy of what its name stands for. */
record DiskSource(String name, Path localPath, Siblings siblings) implements SourceFile {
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
  public Optional<SourceFile> companion(String wanted) {
    return siblings.find(name, wanted);
  }

  /** Returns the folder of a file, which is the empty path for a bare name. */
  static Path folderOf(Path file) {
    return Objects.requireNonNullElse(file.getParent(), Path.of(""));
  }
}
