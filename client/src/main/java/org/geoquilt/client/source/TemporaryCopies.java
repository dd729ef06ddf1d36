package org.geoquilt.client.source;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Private folders for copies of a load's input. They also go if the command is interrupted. */
final class TemporaryCopies implements Closeable {
  private final Path parent;
  private final Thread onExit = new Thread(this::delete);
  private Path root;

  TemporaryCopies(Path parent) {
    this.parent = parent;
  }

  synchronized Path newFolder() throws IOException {
    if (root == null) {
      root = Files.createTempDirectory(parent, "geoquilt-load-");
      Runtime.getRuntime().addShutdownHook(onExit);
    }
    return Files.createTempDirectory(root, "");
  }

  @Override
  public synchronized void close() {
    if (root != null) {
      delete();
      Runtime.getRuntime().removeShutdownHook(onExit);
    }
  }

  /** A failure is only reported, since the load may have committed by now. */
  private void delete() {
    try {
      MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      System.err.println("geoquilt: note: " + root + " could not be deleted: " + e.getMessage());
    }
  }
}
