package org.geoquilt.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.storage.disk.ScratchFile;

/**
 * A buffer that spills: the encoded batches of one attempt, held back until it is complete: a few
 * in memory, the rest in a {@link ScratchFile}. All are added before any is taken. It may be closed
 * at any time, by any thread.
 */
final class AttemptBuffer implements AutoCloseable {
  static final int MAX_MEMORY_BYTES = 4 << 20;

  private final ScratchFile file;
  private final Backpressure backpressure;
  private final MemoryReservation reservation;
  private final Queue<byte[]> inMemory = new ArrayDeque<>();
  private int entriesWritten;
  private int entriesRead;
  private long addedBytes;
  private boolean closed;

  AttemptBuffer(MemoryBudget memory, Backpressure backpressure) {
    this.backpressure = backpressure;
    file = memory.newScratchFile();
    reservation = memory.reserve("a task's rows");
  }

  synchronized void add(byte[] batch) throws InterruptedException {
    if (closed) {
      return;
    }
    addedBytes += batch.length;
    backpressure.hold(batch.length);
    long total = reservation.bytes() + batch.length;
    if (entriesWritten == 0 && total <= MAX_MEMORY_BYTES && reservation.tryResize(total)) {
      inMemory.add(batch);
    } else {
      spill(batch);
    }
  }

  /** It waits for a stalled disk without the lock, so that it can be closed meanwhile. */
  private void spill(byte[] batch) throws InterruptedException {
    while (file.isStalled() && !closed) {
      wait(ScratchFile.STALL_PAUSE.toMillis());
    }
    if (!closed) {
      file.append(batch);
      entriesWritten++;
    }
  }

  /** The next batch, in the order in which they were added, or null after the last. */
  synchronized byte[] take() {
    byte[] batch = inMemory.poll();
    if (batch != null) {
      reservation.resize(reservation.bytes() - batch.length);
      return batch;
    }
    return entriesRead < entriesWritten ? file.read(entriesRead++) : null;
  }

  @Override
  public synchronized void close() {
    closed = true;
    backpressure.release(addedBytes);
    addedBytes = 0;
    inMemory.clear();
    reservation.close();
    file.close();
  }
}
