package org.geoquilt.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** The heap's new objects and its old ones, under any generational collector. */
final class Generations {
  /** An array of this size is allocated among the new objects, even in a small heap. */
  private static final int FILLER_BYTES = 1 << 17;

  private static final List<MemoryPoolMXBean> POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();
  private static final List<MemoryPoolMXBean> OLD =
      POOLS.stream().filter(MemoryPoolMXBean::isUsageThresholdSupported).toList();
  private static final List<MemoryPoolMXBean> EDEN =
      POOLS.stream().filter(pool -> pool.getName().contains("Eden")).toList();
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  /** It only keeps the compiler from dropping the allocations. */
  @SuppressWarnings("UnusedVariable")
  private static volatile byte[] filler;

  private Generations() {}

  /** Returns the bytes that have survived collections. Some may have died since. */
  static long oldBytes() {
    return used(OLD);
  }

  /** Returns the bytes that were allocated since the last collection. Most are usually garbage. */
  static long newBytes() {
    return used(EDEN);
  }

  private static long used(List<MemoryPoolMXBean> pools) {
    return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  /**
   * Brings the next collection of the new objects forward. It pauses the node for a twentieth as
   * long as a full one. Java has no call for it, so this fills their space with garbage.
   */
  static void collectNew() {
    long before = collections();
    try {
      for (long left = Runtime.getRuntime().maxMemory();
          left > 0 && collections() == before;
          left -= FILLER_BYTES) {
        filler = new byte[FILLER_BYTES];
      }
    } catch (OutOfMemoryError _) {
      // That has taken a collection too.
    }
    filler = null;
  }

  private static long collections() {
    return COLLECTORS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }
}
