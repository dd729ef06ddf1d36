package org.geoquilt.storage.disk;

/**
 * Learns of a disk quota, which the free space need not show, from how much the node had on the
 * disk when a write met it. Time is counted in the {@link DiskChecker}'s ticks. Thread-safe.
 */
final class QuotaEstimate {
  /** A peak is remembered for longer than a failed write is. */
  private static final int PEAK_TICKS = 100;

  /** A quota may be raised, so the room that was found is believed for ten minutes. */
  private static final int ROOM_TICKS = 2400;

  /** A write that fails beside fewer temporary bytes was hardly stopped by them. */
  private static final long LEAST_TEMPORARY_BYTES = 8 << 20;

  private long storedBytes;
  private long peak;
  private long earlierPeak;
  private long temporaryRoom;
  private int roomTicks;
  private int ticks;

  synchronized void noteStored(long bytes) {
    storedBytes = bytes;
  }

  synchronized void tick(long temporaryBytes) {
    if (++ticks % PEAK_TICKS == 0) {
      earlierPeak = peak;
      peak = 0;
    }
    peak = Math.max(peak, storedBytes + temporaryBytes);
    roomTicks = Math.max(0, roomTicks - 1);
  }

  synchronized void noteRefusal(long temporaryBytes) {
    peak = Math.max(peak, storedBytes + temporaryBytes);
    if (temporaryBytes >= LEAST_TEMPORARY_BYTES) {
      temporaryRoom = roomTicks > 0 ? Math.max(temporaryRoom, temporaryBytes) : temporaryBytes;
      roomTicks = ROOM_TICKS;
    }
  }

  /** Returns the most that the node has lately had on the disk. */
  synchronized long peakBytes() {
    return Math.max(peak, earlierPeak);
  }

  /** Returns how much more fits beside these temporary bytes, as far as is known. */
  synchronized long freeBytes(long temporaryBytes) {
    return roomTicks > 0 ? Math.max(0, temporaryRoom - temporaryBytes) : Long.MAX_VALUE;
  }
}
