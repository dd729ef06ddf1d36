package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A request in the lock table, and what has become of its items since its snapshot. When a row that
 * it wants is updated, it wants the row's new id instead, and so keeps its place in that row's
 * queue. It does not grow, however many commits it waits for.
 */
final class QueuedRequest {
  /**
   * One of its claims.
   *
   * @param origins has the items that it wants by now, each with the name that the claim gave it
   */
  record Wanted(LockClaim claim, Long2LongMap origins) {
    static Wanted of(LockClaim claim) {
      return new Wanted(claim, new Long2LongOpenHashMap(claim.items(), claim.items()));
    }

    LongSet items() {
      return origins.keySet();
    }

    LockSpace space() {
      return claim.space();
    }

    boolean overlaps(LockSpace space, boolean whole, LongCollection others) {
      return space().equals(space)
          && (whole || claim.whole() || others.longStream().anyMatch(origins::containsKey));
    }

    boolean overlaps(Wanted other) {
      return other.origins.size() > origins.size()
          ? other.overlaps(this)
          : overlaps(other.space(), other.claim.whole(), other.items());
    }
  }

  private final LockRequest request;
  private final List<Wanted> wanted;
  private final CompletableFuture<LockOutcome> outcome = new CompletableFuture<>();

  private final LongSet changedRows = new LongOpenHashSet();
  private boolean changed;
  private boolean uncertain;

  QueuedRequest(LockRequest request, RecentChanges changes) {
    this.request = request;
    wanted = request.claims().stream().map(Wanted::of).toList();
    for (Wanted each : wanted) {
      uncertain |= !changes.isCompleteAfter(each.space(), request.version());
      if (changes.hasChanged(each.space(), request.version())) {
        follow(each, LongList.of(each.claim().items()), changes);
      }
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

  /** Learns of a commit, which the window of changes has just been given. */
  void noteCommit(LockSpace space, LongList items, long version, RecentChanges changes) {
    for (Wanted each : wanted) {
      if (version > request.version() && each.space().equals(space)) {
        follow(
            each,
            items.size() <= each.items().size() ? items : new LongArrayList(each.items()),
            changes);
      }
    }
  }

  /** Learns that these items, or the whole space, may have changed in unknown ways. */
  void noteDoubt(LockSpace space, boolean whole, LongList items) {
    uncertain |= wanted.stream().anyMatch(each -> each.overlaps(space, whole, items));
  }

  /** Learns that anything may have changed up to this version. */
  void noteGap(long version) {
    uncertain |= version > request.version();
  }

  /** Follows those of the items that it wants, and that have changed since its snapshot. */
  private void follow(Wanted each, LongList items, RecentChanges changes) {
    // A claim on a whole table does not say which rows its statement has read.
    uncertain |= each.claim().whole();
    LockSpace space = each.space();
    items.forEach(
        item -> {
          if (each.origins().containsKey(item)
              && changes.hasChanged(space, item, request.version())) {
            changed = true;
            long latest = changes.latestIdOf(space, item);
            each.origins().put(latest, each.origins().remove(item));
            changedRows.remove(item);
            if (space.isOfRows() && changes.hasChanged(space, latest, request.version())) {
              changedRows.add(latest);
            }
          }
        });
  }

  void grant() {
    if (uncertain) {
      outcome.complete(new LockOutcome.Uncertain());
    } else {
      outcome.complete(changed ? changes() : new LockOutcome.Unchanged());
    }
  }

  private LockOutcome.Changed changes() {
    LongList updated = new LongArrayList();
    LongList successors = new LongArrayList();
    for (Wanted each : wanted) {
      for (Long2LongMap.Entry item : Long2LongMaps.fastIterable(each.origins())) {
        if (item.getLongKey() != item.getLongValue()) {
          updated.add(item.getLongValue());
          successors.add(item.getLongKey());
        }
      }
    }
    return new LockOutcome.Changed(
        updated.toLongArray(), successors.toLongArray(), changedRows.toLongArray());
  }
}
