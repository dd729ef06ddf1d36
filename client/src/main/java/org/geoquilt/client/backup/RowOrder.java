package org.geoquilt.client.backup;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.TreeMap;

/**
 * Turns a table's row ids into positions that have the same order, without a sort. Ids lie in
 * spans, about one for each load or writer, and those are laid end to end.
 */
final class RowOrder {
  private static final int SPAN_BITS = 28;

  private static final class Span {
    long least = Long.MAX_VALUE;
    long greatest;
    long position;
  }

  private final Long2ObjectMap<Span> spans = new Long2ObjectOpenHashMap<>();

  void add(long id) {
    Span span = spans.computeIfAbsent(id >> SPAN_BITS, (long _) -> new Span());
    span.least = Math.min(span.least, id);
    span.greatest = Math.max(span.greatest, id);
  }

  void addAll(RowOrder other) {
    for (Span span : other.spans.values()) {
      add(span.least);
      add(span.greatest);
    }
  }

  /** Call it when all ids have been added. Returns a number that no position reaches. */
  long pack() {
    long next = 0;
    for (Span span : new TreeMap<>(spans).values()) {
      span.position = next;
      next += span.greatest - span.least + 1;
    }
    return next;
  }

  /** Negative for an id that lies in no span. */
  long positionOf(long id) {
    Span span = spans.get(id >> SPAN_BITS);
    return span == null ? -1 : span.position + id - span.least;
  }
}
