package org.geoquilt.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A directory, which need not exist yet, and the disk through which its files are reached. */
public record Volume(WatchedDisk disk, Path path) {
  /** The end of the name of a file that is of no use after a crash. */
  public static final String PARTIAL = ".partial";

  /** On a disk of its own, which nobody checks. */
  public static Volume of(Path path) {
    return new Volume(new WatchedDisk(LocalFile::new), path);
  }

  public Volume resolve(String name) {
    return new Volume(disk, path.resolve(name));
  }

  /** Writes a small file atomically and durably. */
  public void replaceFile(String name, byte[] bytes) throws IOException {
    Path partial = path.resolve(name + PARTIAL);
    try {
      try (DiskFile file =
          disk.open(
              partial,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.WRITE)) {
        file.write(0, ByteBuffer.wrap(bytes));
        file.sync();
      }
      Files.move(partial, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      disk.delete(partial);
      throw e;
    }
    disk.syncDirectory(path);
  }

  /** Makes the directory and its parents, under names that survive a loss of power. */
  public Volume createDirectories() throws IOException {
    if (!Files.isDirectory(path)) {
      Path parent = path.toAbsolutePath().getParent();
      new Volume(disk, parent).createDirectories();
      Files.createDirectories(path);
      disk.syncDirectory(parent);
    }
    return this;
  }

  /**
   * What may still be written. Until the directory exists, nothing is known to stand in the way.
   */
  public long freeBytes() {
    try {
      return Math.min(
          disk.quota.freeBytes(disk.temporaryBytes.get()),
          disk.timed(() -> Files.exists(path) ? path.toFile().getUsableSpace() : Long.MAX_VALUE));
    } catch (IOException e) {
      throw DiskErrors.of("look at the disk", path, e);
    }
  }
}
