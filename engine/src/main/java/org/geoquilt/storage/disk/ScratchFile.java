package org.geoquilt.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A checksummed spill file: numbered strings of bytes in a temporary file, for any number of
 * threads. All that a node spills goes through here. The file is made at the first write and has no
 * name from then on, so not even a crash leaves it behind.
 *
 * <p>As in ZFS, an entry's checksum is kept with the pointer to it, which is in memory. So damage,
 * zeros, a lost write and bytes from another place all fail the read, with XX001. No lock is held
 * while an entry is read or written.
 */
public final class ScratchFile implements AutoCloseable {
  /** Of a disk, scratch files leave up to this much to the catalog and the segments. */
  private static final long MOST_RESERVED_BYTES = 256 << 20;

  /** The free space is looked at whenever a file has grown by this much. */
  private static final int GROWTH_BYTES = 1 << 18;

  /** How long to pause between looks at a disk that {@link #isStalled}. */
  public static final Duration STALL_PAUSE = Duration.ofMillis(50);

  private record Extent(long position, int length, int checksum) {}

  private final Volume volume;
  private final LongConsumer whenGrowing;
  private final AtomicLong announced = new AtomicLong();
  private final LongArrayList ends = new LongArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private final Object opening = new Object();
  private volatile DiskFile file;
  private volatile boolean closed;

  public ScratchFile(Volume volume) {
    this(volume, _ -> {});
  }

  /**
   * One that tells the listener the size of each entry, which it may refuse by throwing, and at the
   * end minus their sum.
   */
  public ScratchFile(Volume volume, LongConsumer whenGrowing) {
    this.whenGrowing = whenGrowing;
    this.volume = volume;
  }

  /** Whether a write would probably wait in the kernel, where nothing can cancel it. */
  public boolean isStalled() {
    return volume.disk().isStalled() && !volume.disk().isGivenUp();
  }

  /** Returns the number by which to read it. They count up from 0. */
  public int append(byte[] content) {
    return append(ByteBuffer.wrap(content));
  }

  public int append(ByteBuffer content) {
    int length = content.remaining();
    whenGrowing.accept(length);
    announced.addAndGet(length);
    if (closed) {
      retract();
    }
    try {
      DiskFile opened = open();
      int entry = allocate(length, checksum(content.duplicate()));
      long position = extent(entry).position;
      if ((position == 0 && volume.disk().sparedBytes > 0)
          || (position + length) / GROWTH_BYTES > position / GROWTH_BYTES) {
        requireRoom(position + length, length);
      }
      opened.write(position, content);
      return entry;
    } catch (IOException e) {
      throw DiskErrors.of("write a scratch file", volume.path(), e);
    }
  }

  private DiskFile open() throws IOException {
    synchronized (opening) {
      if (file == null && !closed) {
        Path directory = volume.disk().timed(() -> Files.createDirectories(volume.path()));
        String name = "spill-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
        Path path = directory.resolve(name + Volume.PARTIAL);
        file = volume.disk().open(path, CREATE_NEW, READ, WRITE);
        volume.disk().delete(path);
      }
      if (closed) {
        closeFile();
        throw new ClosedChannelException();
      }
      return file;
    }
  }

  private synchronized int allocate(int length, int checksum) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    ends.add(bytes() + length);
    checksums.add(checksum);
    volume.disk().temporaryBytes.addAndGet(length);
    return ends.size() - 1;
  }

  /**
   * A large file must leave more free than a small one. So a query that is too large fails before
   * the others do, and without filling the disk.
   */
  private void requireRoom(long ownBytes, int unwritten) throws IOException {
    long reserved =
        Math.min(MOST_RESERVED_BYTES, ownBytes / 4 + volume.disk().temporaryBytes.get() / 16);
    if (volume.disk().timed(volume.path().toFile()::getUsableSpace) - unwritten
        < Math.max(reserved, volume.disk().sparedBytes)) {
      throw new IOException("No space left for scratch files");
    }
  }

  private synchronized Extent extent(int entry) {
    long position = entry == 0 ? 0 : ends.getLong(entry - 1);
    return new Extent(position, (int) (ends.getLong(entry) - position), checksums.getInt(entry));
  }

  public byte[] read(int entry) {
    byte[] content = new byte[extent(entry).length];
    read(entry, ByteBuffer.wrap(content));
    return content;
  }

  /** Makes the entry all that remains in a buffer that has room for it. */
  public void read(int entry, ByteBuffer into) {
    Extent extent = extent(entry);
    into.clear().limit(extent.length);
    try {
      file.read(extent.position, into);
      if (checksum(into.flip()) != extent.checksum) {
        throw new IOException("it fails its checksum");
      }
      into.rewind();
    } catch (DiskErrors.HungDiskException e) {
      throw DiskErrors.of("read a scratch file", volume.path(), e);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private SqlException damaged(IOException cause) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "could not read a scratch file in " + volume.path() + " back: " + DiskErrors.reason(cause),
        "Run the statement again. If this recurs, replace the disk.",
        cause);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** The size on disk. */
  public synchronized long bytes() {
    return ends.isEmpty() ? 0 : ends.getLong(ends.size() - 1);
  }

  @Override
  public void close() {
    synchronized (this) {
      volume.disk().temporaryBytes.addAndGet(closed ? 0 : -bytes());
      closed = true;
    }
    retract();
    closeFile();
  }

  private void retract() {
    whenGrowing.accept(-announced.getAndSet(0));
  }

  private void closeFile() {
    try (DiskFile _ = file) {
      // It may be null.
    } catch (IOException _) {
      // Nothing in it is wanted any more.
    }
  }
}
