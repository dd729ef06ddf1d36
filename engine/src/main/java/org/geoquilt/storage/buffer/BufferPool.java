package org.geoquilt.storage.buffer;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * A scan-resistant buffer pool: a bounded number of <em>frames</em> outside the heap, each of which
 * holds one block. They are allocated when first needed, and kept. Thread-safe; no lock is held
 * while a block is read.
 *
 * <p>Queries scan the same columns over and over. If those do not fit, evicting the least recently
 * used block would always evict the one that is needed soonest. So a new block is a <em>guest</em>,
 * which stays long enough for the scans that are now passing it. Only now and then does one become
 * a <em>resident</em>, in place of one that nobody has read for a whole round.
 */
public final class BufferPool {
  /** The system property with the size of a process's pool, in MiB. */
  public static final String SIZE_PROPERTY = "geoquilt.buffers";

  /** Also the size of a block in a segment file, so it is part of the stored format. */
  public static final int FRAME_BYTES = 1 << 16;

  private static final int USUAL_MEBIBYTES = 64;

  /** Shared by all the stores of this process. */
  public static final BufferPool COMMON =
      new BufferPool(
          Integer.getInteger(SIZE_PROPERTY, USUAL_MEBIBYTES) * ((1 << 20) / FRAME_BYTES));

  private static final int FRAMES_A_GUEST = 4;

  /** Residents keep their places under scans of up to about this many times the pool's size. */
  private static final int EVICTIONS_A_CHALLENGE = 16;

  private final int mostFrames;
  private final int mostResidents;
  private final Deque<MemorySegment> free = new ArrayDeque<>();
  private final SequencedSet<Page> guests = new LinkedHashSet<>();
  private final SequencedSet<Page> residents = new LinkedHashSet<>();
  private int frames;
  private long evictions;

  public BufferPool(int mostFrames) {
    this.mostFrames = mostFrames;
    mostResidents = mostFrames - Math.ceilDiv(mostFrames, FRAMES_A_GUEST);
  }

  /** A page of the frame that {@code fill} has filled and checked. */
  public Page load(Consumer<MemorySegment> fill) {
    MemorySegment frame = takeFrame();
    try {
      fill.accept(frame);
    } catch (RuntimeException | Error unfilled) {
      giveBack(frame);
      throw unfilled;
    }
    Page page = new Page(frame);
    admit(page);
    return page;
  }

  private MemorySegment takeFrame() {
    MemorySegment frame = reuseFrame();
    return frame != null ? frame : Arena.global().allocate(FRAME_BYTES, Long.BYTES);
  }

  /**
   * Null if a new one is to be allocated. That passes the limit only if more threads are filling
   * frames at once than there is room for guests.
   */
  private synchronized MemorySegment reuseFrame() {
    if (!free.isEmpty()) {
      return free.pop();
    } else if (frames < mostFrames || guests.isEmpty()) {
      frames++;
      return null;
    }
    Page oldest = guests.removeFirst();
    boolean challenges = ++evictions % EVICTIONS_A_CHALLENGE == 0 && !residents.isEmpty();
    return (challenges ? loserAgainst(oldest) : oldest).evict();
  }

  private Page loserAgainst(Page guest) {
    Page resident = residents.removeFirst();
    boolean stays = resident.takeUse();
    residents.addLast(stays ? resident : guest);
    return stays ? guest : resident;
  }

  private synchronized void admit(Page page) {
    (residents.size() < mostResidents ? residents : guests).addLast(page);
  }

  private synchronized void giveBack(MemorySegment frame) {
    free.push(frame);
  }

  /** Frees the frame of a page, unless it has been evicted already. */
  synchronized void discard(Page page) {
    if (guests.remove(page) || residents.remove(page)) {
      free.push(page.evict());
    }
  }
}
