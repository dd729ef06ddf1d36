package org.geoquilt.metadata;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.proto.CatalogProto.CopyVersions.Span;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Pins for the coordinators' disks. A forced recovery may go on from any copy of the catalog, so
 * the rows that each one names must stay, for as long as its coordinator is away.
 *
 * <p>Each coordinator says which version its copy has synced, and that pins all from there on. When
 * it stops saying so, another closes the span at the head, so an absence of any length keeps only
 * the versions of a few seconds.
 */
public final class CopyPins {
  static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "copies");

  /** How many looks in a row must find that a copy is behind, and has not moved. */
  static final int STALLED_LOOKS = 10;

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final Map<Integer, Stall> stalls = new HashMap<>();

  private record Stall(long version, int looks) {}

  CopyPins(CatalogEntries entries, VersionReader versions) {
    this.entries = entries;
    this.versions = versions;
  }

  /** Says that a coordinator's copy has synced this version, and goes on from there. */
  public void advance(int coordinator, long version) {
    change(
        spans -> {
          Span old = spans.get(coordinator);
          if (old == null || version >= old.getFirst()) {
            spans.remove(-coordinator);
          }
          if (old == null || version > old.getFirst()) {
            spans.put(coordinator, Span.newBuilder().setFirst(version).build());
          }
        });
  }

  /**
   * Says that a copy with this version is about to catch up. Its coordinator may stop before,
   * during or after that, so the version stays pinned beside a new span until it has advanced.
   */
  public void rejoin(int coordinator, long version) {
    if (spans().containsKey(coordinator)) {
      long head = versions.head().value().getVersion();
      long own = Math.min(version, head);
      change(
          spans -> {
            spans.put(-coordinator, Span.newBuilder().setFirst(own).setLast(own).build());
            spans.put(coordinator, Span.newBuilder().setFirst(head).build());
          });
    }
  }

  /** Closes the spans of the copies that have stopped. For one thread, about twice a second. */
  public void closeStalled() {
    long head = versions.head().value().getVersion();
    spans()
        .forEach(
            (coordinator, span) -> {
              Stall before = stalls.remove(coordinator);
              if (span.hasLast() || span.getFirst() >= head) {
                return;
              }
              int looks = before != null && before.version == span.getFirst() ? before.looks : 0;
              stalls.put(coordinator, new Stall(span.getFirst(), looks + 1));
              if (looks >= STALLED_LOOKS) {
                Span closed = span.toBuilder().setLast(head).build();
                change(spans -> spans.replace(coordinator, span, closed));
              }
            });
  }

  private void change(Consumer<Map<Integer, Span>> change) {
    CatalogEntries.retryUntil(
        () -> {
          Optional<CatalogEntries.Read<CatalogProto.CopyVersions>> stored =
              entries.read(PATH, CatalogProto.CopyVersions.parser());
          Map<Integer, Span> old = stored.map(read -> read.value().getSpansMap()).orElse(Map.of());
          Map<Integer, Span> next = new HashMap<>(old);
          change.accept(next);
          byte[] data =
              CatalogEntries.encode(
                  CatalogProto.CopyVersions.newBuilder().putAllSpans(next).build());
          return next.equals(old)
              || entries.apply(
                  List.of(
                      stored.isPresent()
                          ? new StoreOperation.Replace(PATH, data, stored.get().revision())
                          : new StoreOperation.Create(PATH, data, false)));
        });
  }

  private Map<Integer, Span> spans() {
    return entries
        .value(PATH, CatalogProto.CopyVersions.parser())
        .map(CatalogProto.CopyVersions::getSpansMap)
        .orElse(Map.of());
  }

  /** The nodes' pins, and these. */
  SnapshotPins.Pinned with(SnapshotPins.Pinned pinned) {
    Set<Long> some = new HashSet<>(pinned.some());
    long allFrom = pinned.allFrom();
    for (Span span : spans().values()) {
      if (span.hasLast()) {
        LongStream.rangeClosed(span.getFirst(), span.getLast()).forEach(some::add);
      } else {
        allFrom = Math.min(allFrom, span.getFirst());
      }
    }
    return new SnapshotPins.Pinned(some, allFrom);
  }
}
