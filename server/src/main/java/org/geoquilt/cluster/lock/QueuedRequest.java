package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.geoquilt.cluster.lock.WantedItems.Item;

/**
 * A request in the lock table. When a row that it wants is updated, it wants the row's new id
 * instead, and so keeps its place in that row's queue; see {@link WantedItems}.
 */
final class QueuedRequest {
  /** One of its claims, with an item for each id that the claim lists. */
  static final class Wanted {
    private final LockClaim claim;
    private final List<Item> items;

    /** It is null until the request is compared with another. */
    private Set<Item> asSet;

    private Wanted(LockClaim claim, LongFunction<Item> itemOf) {
      this.claim = claim;
      items = Arrays.asList(Arrays.stream(claim.items()).mapToObj(itemOf).toArray(Item[]::new));
    }

    LockClaim claim() {
      return claim;
    }

    LockSpace space() {
      return claim.space();
    }

    /** Returns the ids that it wants by now. */
    LongStream ids() {
      return items.stream().mapToLong(Item::id);
    }

    private boolean contains(Item item) {
      if (asSet == null) {
        asSet = new ObjectOpenHashSet<>(items);
      }
      return asSet.contains(item);
    }

    private boolean overlaps(Wanted other) {
      return other.items.size() > items.size()
          ? other.overlaps(this)
          : space().equals(other.space())
              && (claim.whole()
                  || other.claim.whole()
                  || other.items.stream().anyMatch(this::contains));
    }
  }

  private final LockRequest request;
  private final WantedItems shared;
  private final long earlierDoubts;
  private final List<Wanted> wanted;
  private final CompletableFuture<LockOutcome> outcome = new CompletableFuture<>();
  private boolean uncertain;

  QueuedRequest(LockRequest request, RecentChanges changes, WantedItems shared) {
    this.request = request;
    this.shared = shared;
    earlierDoubts = shared.doubts();
    long version = request.version();
    wanted =
        request.claims().stream()
            .map(claim -> new Wanted(claim, id -> shared.join(claim.space(), id, version)))
            .toList();
    for (LockClaim claim : request.claims()) {
      uncertain |=
          !changes.isCompleteAfter(claim.space(), version)
              || (claim.whole() && changes.hasChanged(claim.space(), version));
    }
  }

  int first() {
    return request.first();
  }

  List<Wanted> wanted() {
    return wanted;
  }

  CompletableFuture<LockOutcome> outcome() {
    return outcome;
  }

  boolean conflictsWith(QueuedRequest other) {
    return wanted.stream().anyMatch(own -> other.wanted.stream().anyMatch(own::overlaps));
  }

  /** Learns that items were merged after a commit. It can have one only if it has seen that. */
  void noteMerges(long version) {
    if (request.version() >= version) {
      for (Wanted each : wanted) {
        each.items.replaceAll(Item::canonical);
        each.asSet = null;
      }
    }
  }

  /**
   * Learns that a holder of some or all of a space has changed it. A claim on a whole space does
   * not say which of its items matter.
   */
  void noteChange(LockSpace space, boolean whole) {
    uncertain |=
        wanted.stream()
            .anyMatch(each -> each.space().equals(space) && (whole || each.claim.whole()));
  }

  /** Learns that anything may have changed up to this version. */
  void noteGap(long version) {
    uncertain |= version > request.version();
  }

  /** Returns what has become of its items since its snapshot. */
  LockOutcome.Grant grant() {
    LongList updated = new LongArrayList();
    LongList successors = new LongArrayList();
    LongList changedRows = new LongArrayList();
    boolean changed = false;
    for (Wanted each : wanted) {
      for (int at = 0; at < each.items.size(); at++) {
        Item item = each.items.get(at);
        uncertain |= item.isInDoubtSince(earlierDoubts);
        if (item.id() != each.claim.items()[at]) {
          updated.add(each.claim.items()[at]);
          successors.add(item.id());
        }
        if (item.hasChangedSince(request.version())) {
          changed = true;
          if (each.space().isOfRows()) {
            changedRows.add(item.id());
          }
        }
      }
    }
    if (uncertain) {
      return new LockOutcome.Uncertain();
    }
    return changed || !updated.isEmpty()
        ? new LockOutcome.Changed(
            updated.toLongArray(), successors.toLongArray(), changedRows.toLongArray())
        : new LockOutcome.Unchanged();
  }

  /** Answers the request, which has left the queue. */
  void end(LockOutcome answer) {
    wanted.forEach(each -> each.items.forEach(item -> shared.leave(each.space(), item)));
    outcome.complete(answer);
  }
}
