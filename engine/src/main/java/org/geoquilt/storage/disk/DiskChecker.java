package org.geoquilt.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.geoquilt.runtime.FailStop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges a disk, like HDFS's volume checker: by the age of the operations in progress, and by a
 * probe that writes a small file every second, so that an idle disk is judged too.
 *
 * <p>The disk is sick while it hangs, or while the probes keep failing. Errors that queries and
 * loads meet do not count, since one that is too large for any disk meets them on sound ones.
 */
public final class DiskChecker implements AutoCloseable {
  /** A load that has filled the disk has given the room back before so many probes have failed. */
  static final int FAILED_PROBES = 3;

  /** A device that hangs under a working cache shows only in a sync. */
  private static final int PROBES_A_SYNC = 5;

  /** Even a small sync waits for whatever else the disk has to write. */
  private static final int SYNC_ALLOWED_TICKS = 44;

  private static final Duration PROBE_PAUSE = Duration.ofSeconds(1);

  /** More than any file system keeps in an inode. */
  private static final int PROBE_BYTES = 1 << 13;

  /** Or a hundredth of the disk, if that is less. */
  private static final long LEAST_ROOM_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DiskChecker.class);

  private final Volume volume;
  private final Consumer<DiskHealth> listener;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile Optional<String> failure = Optional.empty();
  private DiskHealth health = DiskHealth.SOUND;
  private int probes;
  private int failedProbes;

  /** The listener hears of each change, and must not wait. */
  public DiskChecker(Volume volume, Consumer<DiskHealth> listener) {
    this.volume = volume;
    this.listener = listener;
  }

  /** On two threads, since the one that probes hangs with the disk. */
  public void start() {
    repeat("disk-watchdog", WatchedDisk.TICK, this::tick);
    repeat("disk-probe", PROBE_PAUSE, this::probe);
  }

  private void repeat(String name, Duration pause, Runnable chore) {
    Runnable loop =
        () -> {
          while (!Uninterruptibles.awaitUninterruptibly(closed, pause)) {
            try {
              chore.run();
            } catch (RuntimeException | OutOfMemoryError e) {
              LOG.warn("{} will try again", name, e);
            }
          }
        };
    FailStop.startService(name, loop);
  }

  void tick() {
    WatchedDisk disk = volume.disk();
    disk.tick();
    DiskHealth now =
        new DiskHealth(
            disk.isStalled() || disk.pace.crawls(),
            disk.isHung() ? Optional.of(DiskHealth.HUNG) : failure);
    if (!now.equals(health)) {
      listener.accept(now);
      health = now;
    }
  }

  void probe() {
    try {
      writeFile(++probes % PROBES_A_SYNC == 0 || failedProbes > 0);
      requireRoom();
      failedProbes = 0;
      failure = Optional.empty();
    } catch (IOException e) {
      if (++failedProbes >= FAILED_PROBES) {
        failure = Optional.of("it cannot write to its disk: " + DiskErrors.reason(e));
      }
    }
    volume.disk().failsProbes = failure.isPresent();
    volume.disk().deleteOverdue();
  }

  /** Scraps of room, which the worker itself keeps freeing, do not make a full disk fit. */
  private void requireRoom() throws IOException {
    File directory = volume.path().toFile();
    long least =
        Math.max(
            volume.disk().sparedBytes, Math.min(LEAST_ROOM_BYTES, directory.getTotalSpace() / 100));
    if (directory.getUsableSpace() + volume.disk().temporaryBytes.get() < least) {
      throw new IOException("No space left to speak of");
    }
  }

  private void writeFile(boolean synced) throws IOException {
    WatchedDisk disk = volume.disk();
    DiskFile file = disk.open(volume.path().resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE);
    try {
      file.write(0, ByteBuffer.allocate(PROBE_BYTES));
      if (synced) {
        disk.timed(SYNC_ALLOWED_TICKS, WatchedDisk.doing(file::sync));
      }
    } finally {
      disk.timed(WatchedDisk.doing(file::close));
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
