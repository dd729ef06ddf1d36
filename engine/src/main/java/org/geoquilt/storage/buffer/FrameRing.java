package org.geoquilt.storage.buffer;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/**
 * A private buffer ring: a few frames for one thread that reads a file in a few places at once, and
 * moves forward in each. They are allocated when first needed, and reused by the clock algorithm.
 */
public final class FrameRing {
  private final Arena arena;
  private final int frameBytes;
  private final Page[] pages;
  private int hand;

  /** Its pages can be read until the arena is closed. */
  public FrameRing(Arena arena, int frames, int frameBytes) {
    this.arena = arena;
    this.frameBytes = frameBytes;
    pages = new Page[frames];
  }

  /** A page of the frame that {@code fill} has filled and checked. */
  public Page load(Consumer<MemorySegment> fill) {
    do {
      hand = (hand + 1) % pages.length;
    } while (pages[hand] != null && pages[hand].takeUse());
    MemorySegment frame =
        pages[hand] == null ? arena.allocate(frameBytes, Long.BYTES) : pages[hand].evict();
    fill.accept(frame);
    pages[hand] = new Page(frame);
    return pages[hand];
  }
}
