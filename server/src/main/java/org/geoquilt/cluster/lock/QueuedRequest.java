package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A request in the lock table, and what has become of its items since its snapshot. When a row that
 * it wants is updated, it wants the row's new id too, and so keeps its place in that row's queue.
 */
final class QueuedRequest {
  /** One of its claims, with the items that it wants by now. */
  record Wanted(LockClaim claim, LongSet items) {
    LockSpace space() {
      return claim.space();
    }

    boolean overlaps(LockSpace space, boolean whole, LongCollection others) {
      return space().equals(space)
          && (whole || claim.whole() || others.longStream().anyMatch(items::contains));
    }

    boolean overlaps(Wanted other) {
      return other.items.size() > items.size()
          ? other.overlaps(this)
          : overlaps(other.space(), other.claim.whole(), other.items);
    }
  }

  private final LockRequest request;
  private final List<Wanted> wanted;
  private final CompletableFuture<LockOutcome> outcome = new CompletableFuture<>();
  private final LongSet successors = new LongOpenHashSet();
  private final LongSet changedRows = new LongOpenHashSet();
  private boolean changed;
  private boolean uncertain;

  QueuedRequest(LockRequest request, RecentChanges changes) {
    this.request = request;
    wanted =
        request.claims().stream()
            .map(claim -> new Wanted(claim, new LongOpenHashSet(claim.items())))
            .toList();
    for (Wanted each : wanted) {
      uncertain |= !changes.isCompleteAfter(each.space(), request.version());
      if (changes.hasChanged(each.claim(), request.version())) {
        follow(each, changes);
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
      if (version > request.version() && each.overlaps(space, false, items)) {
        follow(each, changes);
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

  private void follow(Wanted each, RecentChanges changes) {
    changed = true;
    // A claim on a whole table does not say which rows its statement has read.
    uncertain |= each.claim().whole();
    LongList later = changes.successorsOf(each.space(), each.items());
    each.items().addAll(later);
    successors.addAll(later);
    if (each.space().isOfRows()) {
      changes.changedAmong(each.space(), each.items(), request.version()).forEach(changedRows::add);
    }
  }

  void grant() {
    if (uncertain) {
      outcome.complete(new LockOutcome.Uncertain());
    } else {
      outcome.complete(
          changed
              ? new LockOutcome.Changed(successors.toLongArray(), changedRows.toLongArray())
              : new LockOutcome.Unchanged());
    }
  }
}
