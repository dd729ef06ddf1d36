package org.geoquilt.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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

  /**
   * What may still be written. Until the directory exists, nothing is known to stand in the way.
   */
  public long freeBytes() {
    try {
      return disk.timed(() -> Files.exists(path) ? path.toFile().getUsableSpace() : Long.MAX_VALUE);
    } catch (IOException e) {
      throw DiskErrors.of("look at the disk", path, e);
    }
  }
}
