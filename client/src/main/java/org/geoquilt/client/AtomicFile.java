package org.geoquilt.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * Write and rename: a file that is written under another name. Closed without {@link #publish}, it
 * leaves nothing.
 */
public final class AtomicFile implements AutoCloseable {
  private final Path target;
  private final Path path;
  private boolean replaces;
  private boolean isRenamed;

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
    publishAll(List.of(this));
  }

  /**
   * Publishes all, or throws and leaves what was there before. Until the last has its name, each
   * predecessor is kept under a second one. If one cannot be put back, it throws an {@link
   * UnknownOutcomeException}.
   */
  public static void publishAll(List<AtomicFile> files) throws IOException {
    for (AtomicFile file : files) {
      try (FileChannel channel = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
    }
    try {
      for (AtomicFile file : files) {
        file.keepPredecessor();
      }
      for (AtomicFile file : files) {
        Files.move(file.path, file.target, StandardCopyOption.ATOMIC_MOVE);
        file.isRenamed = true;
      }
      for (AtomicFile file : files) {
        syncName(file.target);
      }
    } catch (IOException failure) {
      List<Path> stuck =
          files.stream()
              .filter(file -> file.isRenamed && !file.putBack(failure))
              .map(file -> file.target)
              .toList();
      files.stream()
          .filter(file -> !stuck.contains(file.target))
          .forEach(AtomicFile::dropPredecessor);
      throw stuck.isEmpty()
          ? failure
          : new UnknownOutcomeException(
              failure.getMessage() + "; these files are new, and could not be put back: " + stuck);
    }
    files.forEach(AtomicFile::dropPredecessor);
  }

  private Path predecessor() {
    return path.resolveSibling(path.getFileName() + ".old");
  }

  private void keepPredecessor() throws IOException {
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      try {
        Files.createLink(predecessor(), target);
      } catch (IOException | UnsupportedOperationException _) {
        // Not every file system has hard links.
        Files.copy(
            target, predecessor(), StandardCopyOption.COPY_ATTRIBUTES, LinkOption.NOFOLLOW_LINKS);
      }
      replaces = true;
    }
  }

  private boolean putBack(IOException cause) {
    try {
      if (replaces) {
        Files.move(predecessor(), target, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.delete(target);
      }
      return true;
    } catch (IOException e) {
      cause.addSuppressed(e);
      return false;
    }
  }

  /** The outcome is settled, and a hidden file that stays does not change it. */
  private void dropPredecessor() {
    boolean _ = predecessor().toFile().delete();
  }

  /** Makes a new name in a directory survive a loss of power. */
  public static void syncName(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    if (!isRenamed) {
      Files.deleteIfExists(path);
    }
  }
}
