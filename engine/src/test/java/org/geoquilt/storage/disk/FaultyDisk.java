package org.geoquilt.storage.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Real files, behind a disk that hangs, fails or damages them when it is told to. */
public final class FaultyDisk implements DiskFile.Opener {
  /** What becomes of the bytes that are written to scratch files. */
  public enum Damage {
    FLIPPED_BIT,
    ZEROS,
    /** The write is lost, so that the file has a hole or ends early. */
    LOST,
    /** The bytes of the write before it, which were good where they belong. */
    MISPLACED
  }

  private final AtomicInteger faults = new AtomicInteger();
  private volatile boolean readsHang;
  private volatile boolean writesHang;
  private volatile Predicate<Path> unreadable = _ -> false;
  private volatile String writeError;
  private volatile Duration delay = Duration.ZERO;
  private volatile Damage damage;
  private volatile DiskFile lastScratchFile;

  public void hangReads() {
    readsHang = true;
  }

  /** Fails every read of the chosen files, though no byte is damaged. */
  public void failReads(Predicate<Path> chosen) {
    unreadable = chosen;
  }

  public void hangWrites() {
    writesHang = true;
  }

  /** Makes every read and write take so long. */
  public void slowDown(Duration each) {
    delay = each;
  }

  /** With the C library's message. */
  public void failWrites(String message) {
    writeError = message;
  }

  public void damageScratchFiles(Damage how) {
    damage = how;
  }

  /** The real file, to be damaged after it was written. */
  public DiskFile lastScratchFile() {
    return lastScratchFile;
  }

  /** How many operations have hung, failed or been damaged. */
  public int faults() {
    return faults.get();
  }

  public void heal() {
    readsHang = false;
    writesHang = false;
    unreadable = _ -> false;
    writeError = null;
    delay = Duration.ZERO;
    damage = null;
  }

  @Override
  public DiskFile open(Path path, OpenOption... options) throws IOException {
    if (List.of(options).contains(WRITE)) {
      beforeWriting();
    }
    DiskFile file = new LocalFile(path, options);
    boolean scratch = path.getFileName().toString().startsWith("spill");
    lastScratchFile = scratch ? file : lastScratchFile;
    return new DiskFile() {
      private byte[] previous = {};

      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        hangWhile(() -> readsHang);
        if (unreadable.test(path)) {
          faults.incrementAndGet();
          throw new IOException("Input/output error");
        }
        file.read(position, into);
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        beforeWriting();
        byte[] bytes = new byte[from.remaining()];
        from.get(bytes);
        file.write(position, ByteBuffer.wrap(scratch ? damaged(bytes.clone(), previous) : bytes));
        previous = bytes;
      }

      @Override
      public void sync() throws IOException {
        beforeWriting();
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private byte[] damaged(byte[] bytes, byte[] previous) {
    Damage how = damage;
    if (how == null) {
      return bytes;
    }
    faults.incrementAndGet();
    return switch (how) {
      case FLIPPED_BIT -> {
        bytes[0] ^= 1;
        yield bytes;
      }
      case ZEROS -> new byte[bytes.length];
      case LOST -> new byte[0];
      case MISPLACED -> previous.length == 0 ? bytes : Arrays.copyOf(previous, bytes.length);
    };
  }

  private void beforeWriting() throws IOException {
    hangWhile(() -> writesHang);
    String error = writeError;
    if (error != null) {
      faults.incrementAndGet();
      throw new IOException(error);
    }
  }

  private void hangWhile(BooleanSupplier hangs) {
    if (hangs.getAsBoolean() || delay.isPositive()) {
      faults.incrementAndGet();
      Uninterruptibles.sleepUninterruptibly(delay);
    }
    while (hangs.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }
}
