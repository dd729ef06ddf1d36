package org.geoquilt.metadata;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Leases;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.proto.CatalogProto.CopyVersions.Span;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Pins for the coordinators' disks. A forced recovery may go on from any copy of the catalog, so
 * the rows that each one names must stay, for as long as its coordinator is away.
 *
 * <p>Each coordinator says which version its copy has synced, and that pins all from there on. When
 * its server has left the leader, the leader closes the span at the head, so an absence of any
 * length keeps only the versions of a few seconds.
 *
 * <p>A copy gets further only from a leader, and may do so just before its coordinator dies. So the
 * leader has a span too, which it moves on only in the write that opens it for those it has led.
 */
public final class CopyPins {
  static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "copies");

  /** How many looks in a row must find that a copy is away, and behind. */
  static final int STALLED_LOOKS = 10;

  private static final int LEADER = 0;

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final Leases leases;
  private final Map<Integer, Stall> stalls = new HashMap<>();

  private record Stall(Span span, int looks) {}

  /**
   * How far a copy has got.
   *
   * @param firstOpenId every write with an earlier id has ended in it
   */
  public record Progress(long version, long firstOpenId) {
    /** The copy must have a catalog. */
    public static Progress of(StoreImage copy) {
      // In this order: a write that has ended by now is in the version that is read next.
      long firstOpenId = Leases.firstOpenId(copy);
      return new Progress(CopyHistory.of(copy).version(), firstOpenId);
    }

    private Span span() {
      return Span.newBuilder().setFirst(version).setFirstId(firstOpenId).build();
    }

    private boolean hasReached(Span span) {
      return version >= span.getFirst() && firstOpenId >= span.getFirstId();
    }
  }

  CopyPins(CatalogEntries entries, VersionReader versions, Leases leases) {
    this.entries = entries;
    this.versions = versions;
    this.leases = leases;
  }

  /** Says that a coordinator's copy has synced this much, and goes on from there. */
  public void advance(int coordinator, Progress synced) {
    change(
        spans -> {
          if (synced.hasReached(spans.getOrDefault(coordinator, Span.getDefaultInstance()))) {
            spans.remove(-coordinator);
            spans.put(coordinator, synced.span());
          }
        });
  }

  /**
   * Says that the leader has applied this much, so that it sends nothing older from now on.
   *
   * @param led those that it, or a leader before it, may have sent anything since this was last
   *     said
   */
  public void lead(Progress applied, IntPredicate led) {
    change(
        spans -> {
          Span sent = spans.getOrDefault(LEADER, applied.span());
          spans.replaceAll(
              (number, span) ->
                  number > 0 && span.hasLast() && led.test(number)
                      ? sent.toBuilder().addAllEarlier(flat(span)).build()
                      : span);
          spans.put(LEADER, applied.hasReached(sent) ? applied.span() : sent);
        });
  }

  /**
   * Says which version a copy has that is about to catch up, so that no other earlier one need stay
   * for it. That bounds what is kept for a coordinator that starts again and again.
   */
  public void rejoin(int coordinator, long version) {
    long own = Math.min(version, versions.head().value().getVersion());
    Span alone = Span.newBuilder().setFirst(own).setLast(own).build();
    change(
        spans -> {
          Span old = spans.get(coordinator);
          if (old == null) {
            return;
          }
          spans.remove(-coordinator);
          // Its last version may be one that was only proposed.
          List<Span> around =
              flat(old).stream()
                  .filter(Span::hasLast)
                  .filter(span -> span.getFirst() <= own && own <= span.getLast() + 1)
                  .filter(span -> !span.equals(alone))
                  .toList();
          Span.Builder next = old.toBuilder().clearEarlier();
          if (old.hasLast()) {
            next = alone.toBuilder().addAllEarlier(around);
          } else if (own < old.getFirst()) {
            next.addEarlier(alone).addAllEarlier(around);
          } else {
            next.setFirst(Math.max(old.getFirst(), own - 1));
          }
          spans.put(coordinator, next.build());
        });
  }

  /**
   * For one thread of the leader, about twice a second: closes the spans of those that are away.
   */
  public void closeStalled(IntPredicate present) {
    Progress head = new Progress(versions.head().value().getVersion(), leases.firstOpenId());
    spans()
        .forEach(
            (coordinator, span) -> {
              Stall before = stalls.remove(coordinator);
              if (coordinator == LEADER
                  || span.hasLast()
                  || present.test(coordinator)
                  || (span.getFirst() >= head.version && span.getFirstId() >= head.firstOpenId)) {
                return;
              }
              int looks = before != null && before.span.equals(span) ? before.looks : 0;
              stalls.put(coordinator, new Stall(span, looks + 1));
              if (looks >= STALLED_LOOKS) {
                Span closed =
                    span.toBuilder().setLast(head.version).setEndId(leases.nextId()).build();
                change(spans -> spans.replace(coordinator, span, closed));
              }
            });
  }

  /** A span without its earlier ones, and those. */
  private static List<Span> flat(Span span) {
    List<Span> all = new ArrayList<>(span.getEarlierList());
    all.add(span.toBuilder().clearEarlier().build());
    return all;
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

  private List<Span> allSpans() {
    return spans().values().stream().flatMap(span -> flat(span).stream()).toList();
  }

  /** No write with an earlier id is open in a copy that keeps up. */
  long firstOpenId() {
    return spans().values().stream()
        .filter(span -> span.hasFirstId() && !span.hasLast())
        .mapToLong(Span::getFirstId)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * The ids of the parts that a copy which is away may name in a version that only it has logged.
   * To the others those are of writes that failed.
   */
  RangeSet<Long> idsInDoubt() {
    return ImmutableRangeSet.unionOf(
        allSpans().stream()
            .filter(span -> span.hasFirstId() && span.hasEndId())
            .map(span -> Range.closedOpen(span.getFirstId(), span.getEndId()))
            .toList());
  }

  /** The nodes' pins, and these. */
  SnapshotPins.Pinned with(SnapshotPins.Pinned pinned) {
    Set<Long> some = new HashSet<>(pinned.some());
    long allFrom = pinned.allFrom();
    VersionLeaps leaps = new VersionLeaps(entries, versions);
    for (Span span : allSpans()) {
      if (span.hasLast()) {
        some.addAll(leaps.between(span.getFirst() - 1, span.getLast()));
      } else {
        allFrom = Math.min(allFrom, span.getFirst());
      }
    }
    return new SnapshotPins.Pinned(some, allFrom);
  }
}
