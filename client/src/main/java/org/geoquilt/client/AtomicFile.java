package org.geoquilt.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/**
 * Write and rename: a file that is written under another name. Closed without {@link #publish}, it
 * leaves nothing.
 */
public final class AtomicFile implements AutoCloseable {
  private final Path target;
  private final Path path;

  public AtomicFile(Path target) throws IOException {
    if (Files.exists(target) && !Files.isRegularFile(target)) {
      throw new IllegalArgumentException(target + " is not an ordinary file");
    }
    this.target = target;
    this.path = target.resolveSibling("." + target.getFileName() + "." + UUID.randomUUID());
    if (!Files.isWritable(path.toAbsolutePath().getParent())) {
      throw new IllegalArgumentException("cannot write in the directory of " + target);
    }
    // For Ctrl-C.
    path.toFile().deleteOnExit();
    Files.createFile(path);
  }

  public Path path() {
    return path;
  }

  public void publish() throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.force(true);
    }
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    syncName(target);
  }

  /** Makes a new name in a directory survive a loss of power. */
  public static void syncName(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
