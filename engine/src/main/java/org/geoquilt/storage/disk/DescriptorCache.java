package org.geoquilt.storage.disk;

import com.google.common.annotations.VisibleForTesting;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Virtual file descriptors, as in PostgreSQL: any number of files may be open for reading, but only
 * so many hold a descriptor. The clock algorithm chooses which gives up its own, and that file is
 * opened again by its name when it is next read. So its reader must check what it reads.
 * Thread-safe.
 */
public final class DescriptorCache {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorCache.class);

  /** The other half of the limit is for sockets, logs, scratch files and the JVM's own. */
  public static final DescriptorCache OF_PROCESS =
      new DescriptorCache(Math.clamp(descriptorLimit() / 2, 1, Integer.MAX_VALUE));

  private final int capacity;

  /** The files that hold a descriptor, from the clock's hand on. Guarded by this. */
  private final SequencedSet<CachedFile> holders = new LinkedHashSet<>();

  @VisibleForTesting
  DescriptorCache(int capacity) {
    this.capacity = capacity;
  }

  private static long descriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /** Opens a file that never changes. It cannot be written or synced. */
  public DiskFile openForReading(WatchedDisk disk, Path path) throws IOException {
    CachedFile file = new CachedFile(disk, path);
    file.lock.writeLock().lock();
    try {
      file.takeDescriptor();
    } finally {
      file.lock.writeLock().unlock();
    }
    return file;
  }

  /** Closes descriptors until so many are left. One that is being read through stays. */
  private void shrinkTo(int most) {
    for (CachedFile idle = lockIdleBeyond(most); idle != null; idle = lockIdleBeyond(most)) {
      try {
        idle.giveUpDescriptor();
      } catch (IOException e) {
        LOG.warn("could not close {}: {}", idle.path, e.toString());
      } finally {
        idle.lock.writeLock().unlock();
      }
    }
  }

  /** Takes a file out of the clock and returns it with its write lock held, or returns null. */
  private synchronized CachedFile lockIdleBeyond(int most) {
    for (int looks = 2 * holders.size(); holders.size() > most && looks > 0; looks--) {
      CachedFile next = holders.removeFirst();
      if (!next.wasRead && next.lock.writeLock().tryLock()) {
        return next;
      }
      next.wasRead = false;
      holders.add(next);
    }
    return null;
  }

  private final class CachedFile implements DiskFile {
    private final WatchedDisk disk;
    private final Path path;

    /** Reads share it. The write lock guards the two fields below it. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** Null while it holds no descriptor. */
    private DiskFile opened;

    private boolean closed;
    private volatile boolean wasRead;

    CachedFile(WatchedDisk disk, Path path) {
      this.disk = disk;
      this.path = path;
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      lockOpened();
      try {
        wasRead = true;
        opened.read(position, into);
      } finally {
        lock.readLock().unlock();
      }
    }

    /** Takes the read lock, with a descriptor held. */
    @SuppressWarnings("LockNotBeforeTry") // The caller releases it.
    private void lockOpened() throws IOException {
      lock.readLock().lock();
      if (opened != null) {
        return;
      }
      lock.readLock().unlock();
      lock.writeLock().lock();
      try {
        if (closed) {
          throw new ClosedChannelException();
        } else if (opened == null) {
          takeDescriptor();
        }
        lock.readLock().lock();
      } finally {
        lock.writeLock().unlock();
      }
    }

    /** A lack of descriptors is no {@link IOException}, which would condemn a sound file. */
    private void takeDescriptor() throws IOException {
      shrinkTo(capacity - 1);
      for (boolean isLastTry = false; opened == null; isLastTry = true) {
        try {
          opened = disk.open(path, StandardOpenOption.READ);
        } catch (IOException e) {
          if (!DiskErrors.reason(e).contains("Too many open files")) {
            throw e;
          } else if (isLastTry) {
            throw DiskErrors.of("open " + path.getFileName(), path.getParent(), e);
          }
          shrinkTo(0);
        }
      }
      synchronized (DescriptorCache.this) {
        holders.add(this);
      }
    }

    private void giveUpDescriptor() throws IOException {
      try (DiskFile _ = opened) {
        opened = null;
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      throw new NonWritableChannelException();
    }

    @Override
    public void sync() {
      throw new NonWritableChannelException();
    }

    @Override
    public void close() throws IOException {
      lock.writeLock().lock();
      try {
        closed = true;
        synchronized (DescriptorCache.this) {
          holders.remove(this);
        }
        giveUpDescriptor();
      } finally {
        lock.writeLock().unlock();
      }
    }
  }
}
