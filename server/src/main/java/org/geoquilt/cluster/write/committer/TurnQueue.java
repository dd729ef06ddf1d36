package org.geoquilt.cluster.write.committer;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.geoquilt.cluster.write.load.Turn;

/**
 * A fair lock with leases: the {@link Turn}s that a committer has been asked for. A turn waits for
 * every earlier one that shares a table with it, and only one turn at a time commits. A search also
 * waits for the small loads that came before it, and holds back those that came after, if they
 * would disturb it. So nobody waits for anybody who came later, except for one commit. For one
 * thread at a time.
 */
final class TurnQueue {
  private static final class Entry {
    final long position;
    final BooleanSupplier isHolderSilent;
    Turn turn;
    CompletableFuture<Void> grant;
    boolean searches;
    boolean wasEverGranted;
    long deadline;

    Entry(long position, BooleanSupplier isHolderSilent) {
      this.position = position;
      this.isHolderSilent = isHolderSilent;
    }

    boolean isCommitting() {
      return grant.isDone() && turn.stage() == Turn.Stage.COMMIT;
    }

    boolean isOver(long now) {
      return grant.isDone() && (now - deadline >= 0 || isHolderSilent.getAsBoolean());
    }
  }

  /** By id, in the order of their arrival. */
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  /**
   * Returns what completes when the turn is granted, or has been ended.
   *
   * @param position its place among all the turns and small loads that have arrived
   */
  CompletableFuture<Void> ask(Turn turn, long position, BooleanSupplier isHolderSilent) {
    Entry entry = entries.computeIfAbsent(turn.id(), _ -> new Entry(position, isHolderSilent));
    if (entry.turn == null || (entry.grant.isDone() && entry.turn.stage() != turn.stage())) {
      entry.turn = turn;
      entry.grant = new CompletableFuture<>();
      entry.searches |= turn.stage() == Turn.Stage.SEARCH;
    }
    return entry.grant;
  }

  void end(long id) {
    Entry ended = entries.remove(id);
    if (ended != null) {
      ended.grant.complete(null);
    }
  }

  /** Ends the turns whose time is up or whose holders are silent. */
  void expire(long now) {
    entries.values().removeIf(entry -> entry.isOver(now));
  }

  /**
   * Grants all the turns that are due. No epoch may be committing.
   *
   * @param awaitsLoads says whether a small load from before this position would disturb the turn
   */
  void grant(long now, BiPredicate<Turn, Long> awaitsLoads) {
    Set<Long> taken = new HashSet<>();
    boolean isHeadFree = !isAnyCommitting();
    for (Iterator<Entry> each = entries.values().iterator(); each.hasNext(); ) {
      Entry entry = each.next();
      Turn turn = entry.turn;
      boolean commits = turn.stage() == Turn.Stage.COMMIT;
      if (!entry.grant.isDone()
          && turn.scope().tables().stream().noneMatch(taken::contains)
          && (commits ? isHeadFree : !awaitsLoads.test(turn, entry.position))) {
        entry.deadline = now + turn.allowedNanos();
        entry.wasEverGranted = true;
        entry.grant.complete(null);
        if (entry.isOver(now)) {
          each.remove();
          continue;
        }
        isHeadFree &= !commits;
      }
      taken.addAll(turn.scope().tables());
    }
  }

  boolean isAnyCommitting() {
    return entries.values().stream().anyMatch(Entry::isCommitting);
  }

  /** Whether the load must wait for a search, and for the commit that follows it. */
  boolean holdsBack(Submission waiting) {
    return entries.values().stream()
        .anyMatch(
            entry ->
                entry.searches
                    && (entry.wasEverGranted || entry.position < waiting.position)
                    && entry.turn.isDisturbedBy(waiting.load));
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }
}
