package org.geoquilt.storage.store;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.TableSegments;

/** The segments of a store at one moment, and the views of tables that follow from them. */
final class SegmentSet {
  private static final int MAX_VIEWS = 64;

  /** A table's view, with the segments that must stay open for it. */
  record Held(TableSegments view, List<StoredSegment> segments) {}

  private final Map<Long, List<StoredSegment>> byPart = new HashMap<>();

  /**
   * By the ids and nonces of the parts, since a part never changes. Any change of the segments
   * empties it.
   */
  private final Map<LongArrayList, Held> views = new HashMap<>();

  void add(StoredSegment stored) {
    byPart.computeIfAbsent(stored.segment().part(), _ -> new ArrayList<>()).add(stored);
    views.clear();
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
    views.clear();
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
  Inventory inventory(long incarnation, Map<String, Long> damaged, List<Long> spools) {
    Map<Long, KeyRanges> coverage = new HashMap<>();
    Iterables.concat(damaged.values(), spools).forEach(part -> coverage.put(part, KeyRanges.NONE));
    byPart.forEach((part, segments) -> coverage.put(part, coverage(segments)));
    return new Inventory(
        incarnation, all().stream().mapToLong(StoredSegment::bytes).sum(), coverage, damaged);
  }

  Held view(List<PartRef> parts) {
    LongArrayList ids = new LongArrayList(2 * parts.size());
    for (PartRef part : parts) {
      ids.add(part.id());
      ids.add(part.nonce());
    }
    if (views.size() >= MAX_VIEWS) {
      views.clear();
    }
    return views.computeIfAbsent(ids, _ -> build(parts));
  }

  private Held build(List<PartRef> parts) {
    KeyRanges held = PartRef.held(parts, part -> coverage(of(part)));
    List<TableSegments.Split> rows = new ArrayList<>();
    List<TableSegments.Split> tombstones = new ArrayList<>();
    List<StoredSegment> used = new ArrayList<>();
    for (PartRef part : parts) {
      KeyRanges unclaimed = held;
      for (StoredSegment stored : of(part)) {
        KeyRanges share = unclaimed.intersection(stored.segment().coverage());
        unclaimed = unclaimed.minus(share);
        if (!share.isEmpty() && stored.segment().rows() > 0) {
          (part.tombstones() ? tombstones : rows)
              .add(new TableSegments.Split(stored.segment(), share));
          used.add(stored);
        }
      }
    }
    return new Held(new TableSegments(held, List.copyOf(rows), List.copyOf(tombstones)), used);
  }
}
