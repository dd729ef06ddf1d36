package org.geoquilt.metadata.audit;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Fair eviction from the audit. Where one kind has too many records, the user who has the most of
 * them loses the oldest of that user's largest action. So a flood displaces only its like.
 */
final class AuditShares {
  private static final Comparator<Share> LARGEST_FIRST =
      Comparator.comparingLong(share -> -share.bytes);

  private AuditShares() {}

  /** Some records, oldest first, divided into further shares by each of some keys in turn. */
  private static final class Share {
    private final Deque<AuditEvent> records;
    private final PriorityQueue<Share> parts = new PriorityQueue<>(LARGEST_FIRST);
    private long bytes;

    Share(List<AuditEvent> events, List<Function<AuditEvent, String>> keys) {
      records = new ArrayDeque<>(events);
      bytes = events.stream().mapToLong(AuditEvent::bytes).sum();
      if (!keys.isEmpty()) {
        events.stream()
            .collect(Collectors.groupingBy(keys.getFirst()))
            .forEach((_, part) -> parts.add(new Share(part, keys.subList(1, keys.size()))));
      }
    }

    AuditEvent evict() {
      Share largest = parts.poll();
      AuditEvent evicted = largest == null ? records.removeFirst() : largest.evict();
      if (largest != null) {
        parts.add(largest);
      }
      bytes -= evicted.bytes();
      return evicted;
    }
  }

  /** Returns, by identity, the records that must go for the rest to have at most so many bytes. */
  static Set<AuditEvent> excess(List<AuditEvent> oldestFirst, long room) {
    Share all = new Share(oldestFirst, List.of(AuditEvent::user, AuditEvent::action));
    Set<AuditEvent> excess = Sets.newIdentityHashSet();
    while (all.bytes > room) {
      excess.add(all.evict());
    }
    return excess;
  }
}
