package org.geoquilt.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes the small files that a start needs, so that they survive a power loss at any moment. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Replaces a file at once. When this returns, its content and its whole path are on the disk.
   *
   * @param permissions as in {@code rw-r--r--}; the file never has any others
   */
  public static void replace(Path file, String content, String permissions) throws IOException {
    Path directory = file.toAbsolutePath().getParent();
    Path draft =
        Files.createTempFile(
            directory,
            ".draft",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try {
      sync(Files.writeString(draft, content));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncPathTo(directory);
  }

  /** Syncs a file, or the names in a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Any directory on the way may be new too, up to the root of its file system. */
  private static void syncPathTo(Path directory) throws IOException {
    Object device = Files.getAttribute(directory, "unix:dev");
    try {
      for (Path next = directory.toRealPath();
          next != null && Files.getAttribute(next, "unix:dev").equals(device);
          next = next.getParent()) {
        sync(next);
      }
    } catch (AccessDeniedException _) {
      // A directory that this account cannot read is not one that it has just made.
    }
  }
}
