package org.geoquilt.cluster.controller;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import org.geoquilt.storage.disk.WatchedDisk;

/**
 * Remembers the size of each disk on which a write has met a quota that the free space does not
 * show. A merge or a large load meets it well before the lasting rows fill it, so from then on they
 * can be stopped in time. Thread-safe.
 */
final class KnownQuotas {
  /** A quota may be raised, so it is forgotten once no write has met it for this long. */
  static final Duration MEMORY = Duration.ofMinutes(10);

  private final Cache<String, Long> sizes;

  KnownQuotas(Ticker ticker) {
    sizes =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(ticker)
            .expireAfterWrite(MEMORY)
            .build();
  }

  /**
   * Takes the uses of all nodes, since a gateway's scratch files may have filled a shared quota.
   */
  void learn(Map<String, DiskSurvey.Use> all) {
    for (DiskSurvey.Use use : all.values()) {
      if (use.hasMetAQuota()) {
        long peak = DiskShortage.onDiskOf(use, all, DiskSurvey.Use::peakBytes);
        sizes.asMap().merge(use.disk(), peak, Math::max);
      }
    }
  }

  /** Returns the uses as they would be if the free space showed the known quotas. */
  Map<String, DiskSurvey.Use> shownIn(Map<String, DiskSurvey.Use> all) {
    return Map.copyOf(Maps.transformValues(all, use -> shownIn(use, all)));
  }

  private DiskSurvey.Use shownIn(DiskSurvey.Use use, Map<String, DiskSurvey.Use> all) {
    Long known = sizes.getIfPresent(use.disk());
    if (known == null) {
      return use;
    }
    long size = Math.max(known, DiskShortage.onDiskOf(use, all, DiskSurvey.Use::peakBytes));
    return new DiskSurvey.Use(
        use.disk(),
        WatchedDisk.wantedBytes(size, use.lastingBytes()),
        size - DiskShortage.onDiskOf(use, all, DiskSurvey.Use::lastingBytes),
        use.passingBytes(),
        use.historyBytes());
  }
}
