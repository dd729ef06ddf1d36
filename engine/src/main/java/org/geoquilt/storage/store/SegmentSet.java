package org.geoquilt.storage.store;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.LayerReport;
import org.geoquilt.storage.layer.MergedParts;

/** The segments of a store at one moment. */
final class SegmentSet {

  private final Map<Long, List<StoredSegment>> byPart = new HashMap<>();

  /** It counts the changes, and may be read without the store's lock. */
  final AtomicLong generation = new AtomicLong();

  void add(StoredSegment stored) {
    byPart.computeIfAbsent(stored.segment().part(), _ -> new ArrayList<>()).add(stored);
    generation.incrementAndGet();
  }

  /** Whether it was here. */
  boolean remove(StoredSegment stored) {
    long part = stored.segment().part();
    List<StoredSegment> segments = byPart.get(part);
    if (segments == null || !segments.remove(stored)) {
      return false;
    }
    if (segments.isEmpty()) {
      byPart.remove(part);
    }
    generation.incrementAndGet();
    return true;
  }

  /** Removes and returns the segments with this id and another nonce. */
  List<StoredSegment> removeStrays(long part, long nonce) {
    List<StoredSegment> strays =
        of(part).stream().filter(stored -> nonce(stored) != nonce).toList();
    strays.forEach(this::remove);
    return strays;
  }

  /** Those with the first one's nonce, so that rows of two parts are never written as one. */
  static List<StoredSegment> alike(List<StoredSegment> segments) {
    return segments.stream().filter(stored -> nonce(stored) == nonce(segments.getFirst())).toList();
  }

  private static long nonce(StoredSegment stored) {
    return stored.segment().identity().nonce();
  }

  List<StoredSegment> all() {
    return byPart.values().stream().flatMap(List::stream).toList();
  }

  List<StoredSegment> of(long part) {
    return List.copyOf(byPart.getOrDefault(part, List.of()));
  }

  /** Without those that only have its id. */
  List<StoredSegment> of(PartRef part) {
    return of(part.id()).stream().filter(stored -> nonce(stored) == part.nonce()).toList();
  }

  static KeyRanges coverage(List<StoredSegment> segments) {
    return segments.stream()
        .map(stored -> stored.segment().coverage())
        .reduce(KeyRanges::union)
        .orElse(KeyRanges.NONE);
  }

  /** The ids of corrupt files and of spools are listed too, so that clean-up finds them. */
  Inventory inventory(
      long incarnation,
      Map<String, Long> damaged,
      List<Long> spools,
      LayerReport layers,
      long freeBytes) {
    Map<Long, KeyRanges> coverage = new HashMap<>();
    Iterables.concat(damaged.values(), spools).forEach(part -> coverage.put(part, KeyRanges.NONE));
    byPart.forEach((part, segments) -> coverage.put(part, coverage(segments)));
    coverage.keySet().removeIf(MergedParts::isMerged);
    return new Inventory(
        incarnation,
        all().stream().mapToLong(StoredSegment::bytes).sum(),
        coverage,
        damaged,
        layers,
        freeBytes);
  }
}
