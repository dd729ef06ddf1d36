package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.storage.disk.ScratchFile;

/**
 * A log that spills: the encoded batches of one attempt, the first few in memory and the rest in a
 * {@link ScratchFile}. One thread adds and another takes. Those taken are kept until it is closed,
 * which any thread may do at any time.
 */
final class AttemptBuffer implements AutoCloseable {
  static final int MAX_MEMORY_BYTES = 4 << 20;

  /** So much is kept in memory even when that is tight, or every small answer would need a file. */
  private static final int LEAST_MEMORY_BYTES = 64 << 10;

  private static final Duration RECHECK = Duration.ofMillis(500);

  private final MemoryBudget memory;
  private final ScratchFile file;
  private final Backpressure backpressure;
  private final MemoryReservation reservation;
  private final List<byte[]> inMemory = new ArrayList<>();
  private int added;
  private int taken;
  private long addedBytes;
  private long takenBytes;
  private boolean closed;

  AttemptBuffer(MemoryBudget memory, Backpressure backpressure) {
    this.memory = memory;
    this.backpressure = backpressure;
    file = memory.newScratchFile();
    reservation = memory.reserve("a task's rows");
  }

  synchronized void add(byte[] batch) throws InterruptedException {
    long total = addedBytes + batch.length;
    long most = memory.isTight() ? LEAST_MEMORY_BYTES : MAX_MEMORY_BYTES;
    if (!closed && added == inMemory.size() && total <= most && reservation.tryResize(total)) {
      inMemory.add(batch);
    } else {
      spill(batch);
    }
    if (!closed) {
      added++;
      addedBytes = total;
      backpressure.hold(batch.length);
    }
  }

  /** It waits for a stalled disk without the lock, so that it can be closed meanwhile. */
  private void spill(byte[] batch) throws InterruptedException {
    while (file.isStalled() && !closed) {
      wait(ScratchFile.STALL_PAUSE.toMillis());
    }
    if (!closed) {
      file.append(batch);
    }
  }

  /** Waits until no more than so many bytes are unread, or there is another reason to go on. */
  synchronized void awaitReader(long unreadBytes, BooleanSupplier reason)
      throws InterruptedException {
    while (addedBytes - takenBytes > unreadBytes && !closed && !reason.getAsBoolean()) {
      wait(RECHECK.toMillis());
    }
  }

  synchronized boolean hasUnread() {
    return taken < added && !closed;
  }

  /** The next batch, in the order in which they were added, or null if there is none now. */
  synchronized byte[] take() {
    if (!hasUnread()) {
      return null;
    }
    byte[] batch = read(taken++);
    takenBytes += batch.length;
    notifyAll();
    return batch;
  }

  private synchronized byte[] read(int batch) {
    return batch < inMemory.size() ? inMemory.get(batch) : file.read(batch - inMemory.size());
  }

  /** The batches that have been taken, once more. */
  synchronized BatchSource taken() {
    return BatchSource.inSlices(
        taken, 1, (batch, _) -> RecordCodec.of(Batch.class).decode(read(batch)));
  }

  /** Frees it all, unless some of it has been taken. */
  synchronized void closeIfUntouched() {
    if (taken == 0) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    backpressure.release(addedBytes);
    addedBytes = 0;
    inMemory.clear();
    reservation.close();
    file.close();
    notifyAll();
  }
}
