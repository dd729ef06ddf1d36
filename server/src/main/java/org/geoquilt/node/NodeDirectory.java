package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's directory, locked for as long as it runs, and closed to other accounts. Its own files
 * are all advisory: a disk too full to write them does not stop the node from serving what it has.
 */
final class NodeDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);

  private final Path path;
  private final FileChannel lock;
  private volatile String status;

  NodeDirectory(Path path) {
    this.path = path;
    try {
      Files.createDirectories(path);
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
      lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        throw new IllegalStateException("another node is running in " + path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the directory " + path, e);
    }
    write("pid", (ProcessHandle.current().pid() + "\n").getBytes(UTF_8));
  }

  Path resolve(String name) {
    return path.resolve(name);
  }

  String status() {
    return Objects.requireNonNullElse(status, NodeStatus.STARTING);
  }

  synchronized void report(String text) {
    if (!text.equals(status)) {
      status = text;
      LOG.info("{}: {}", path.getFileName(), text);
      NodeStatus current = new NodeStatus(ProcessHandle.current().pid(), text);
      write(NodeStatus.FILE, current.toLines().getBytes(UTF_8));
    }
  }

  LineageFile lineage() {
    return new LineageFile(path);
  }

  void write(String name, byte[] content) {
    Path draft = resolve(name + ".new");
    try {
      Files.write(draft, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(draft, resolve(name), ATOMIC_MOVE);
    } catch (IOException _) {
      overwrite(name, content);
    }
  }

  /** A reader may see it half written, but it takes no new block, so it works on a full disk. */
  private void overwrite(String name, byte[] content) {
    try (FileChannel file = FileChannel.open(resolve(name), WRITE)) {
      file.write(ByteBuffer.wrap(content));
      file.truncate(content.length);
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", resolve(name), e.toString());
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
