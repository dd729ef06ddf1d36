package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A lock manager with exclusive locks, a first-come queue and a waits-for graph. It never refuses a
 * request. Where waiting would not end, the holder loses its locks instead: in a deadlock, if its
 * gateway is gone, or after the waiter's takeover time. Thread-safe.
 *
 * <p>It also remembers the version in which each item was last changed. That tells a statement
 * without a query whether it has read the latest state of its rows.
 */
public final class LockTable {
  /** Beyond so many locks, the oldest transactions lose theirs. */
  private static final int MAX_LOCKS = 1 << 19;

  /** Beyond so many transactions the oldest are forgotten, whose release was probably lost. */
  private static final int MAX_OWNERS = 1 << 14;

  private static final int MAX_REMEMBERED_CHANGES = 1 << 17;

  private static final class Owner {
    final BooleanSupplier isAlive;
    final NavigableMap<Integer, LongList> locksByStep = new TreeMap<>();
    LockRequest request;
    CompletableFuture<LockOutcome> outcome;
    Owner blocker;
    long blockedSince;

    Owner(BooleanSupplier isAlive) {
      this.isAlive = isAlive;
    }
  }

  private final LongSupplier nanoTime;
  private final SequencedMap<Long, Owner> owners = new LinkedHashMap<>();
  private final Set<Owner> queue = new LinkedHashSet<>();
  private final Long2ObjectOpenHashMap<Owner> holders = new Long2ObjectOpenHashMap<>();
  private final Long2LongLinkedOpenHashMap changedAt = new Long2LongLinkedOpenHashMap();

  public LockTable(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /**
   * Queues a request, and returns what completes when it is granted. The caller repeats the request
   * while it waits, because only then are takeovers considered.
   *
   * @param isAlive tells, without blocking, whether the transaction's gateway still runs
   */
  public synchronized CompletableFuture<LockOutcome> acquire(
      LockRequest request, BooleanSupplier isAlive) {
    while (holders.size() > MAX_LOCKS || owners.size() > MAX_OWNERS) {
      release(new LockRelease(owners.firstEntry().getKey(), 0, 0));
    }
    Owner owner = owners.computeIfAbsent(request.transaction(), _ -> new Owner(isAlive));
    if (owner.request == null || owner.request.step() < request.step()) {
      owner.request = request;
      owner.outcome = new CompletableFuture<>();
      owner.blocker = null;
      queue.add(owner);
    }
    if (queue.contains(owner) && !tryGrant(owner) && takeOverFor(owner)) {
      grantToQueue();
    }
    return owner.outcome.copy();
  }

  public synchronized void release(LockRelease release) {
    Owner owner = owners.get(release.transaction());
    if (owner == null) {
      return;
    }
    queue.remove(owner);
    unlock(owner, release.fromStep());
    if (release.committedVersion() > 0) {
      owner.locksByStep.values().forEach(items -> noteChanged(items, release.committedVersion()));
    }
    owner.locksByStep.tailMap(release.fromStep()).clear();
    if (release.fromStep() == 0) {
      owners.remove(release.transaction());
    }
    grantToQueue();
  }

  private void noteChanged(LongList items, long version) {
    items.forEach(item -> changedAt.putAndMoveToLast(item, Math.max(version, changedAt.get(item))));
    while (changedAt.size() > MAX_REMEMBERED_CHANGES) {
      changedAt.removeFirstLong();
    }
  }

  private void unlock(Owner owner, int fromStep) {
    for (LongList items : owner.locksByStep.tailMap(fromStep).values()) {
      items.forEach(item -> holders.remove(item, owner));
    }
  }

  private void grantToQueue() {
    for (Owner waiter : List.copyOf(queue)) {
      boolean _ = tryGrant(waiter);
    }
  }

  private boolean tryGrant(Owner waiter) {
    LockRequest request = waiter.request;
    if (request.waits() && !blockersOf(waiter).isEmpty()) {
      return false;
    }
    LongList taken = new LongArrayList();
    boolean changed = false;
    for (long item : request.items()) {
      changed |= changedAt.get(item) > request.version();
      if (holders.putIfAbsent(item, waiter) == null) {
        taken.add(item);
      }
    }
    if (!taken.isEmpty()) {
      waiter.locksByStep.put(request.step(), taken);
    }
    queue.remove(waiter);
    waiter.outcome.complete(changed ? LockOutcome.GRANTED_AFTER_CHANGE : LockOutcome.GRANTED);
    return true;
  }

  private SequencedSet<Owner> blockersOf(Owner waiter) {
    SequencedSet<Owner> blockers = new LinkedHashSet<>();
    for (long item : waiter.request.items()) {
      blockers.add(holders.getOrDefault(item, waiter));
    }
    blockers.remove(waiter);
    return blockers;
  }

  /** Unlocks what a blocked waiter should wait for no longer, and returns whether there was any. */
  private boolean takeOverFor(Owner waiter) {
    SequencedSet<Owner> blockers = blockersOf(waiter);
    long now = nanoTime.getAsLong();
    if (!blockers.contains(waiter.blocker)) {
      waiter.blocker = blockers.getFirst();
      waiter.blockedSince = now;
    }
    boolean overdue = now - waiter.blockedSince >= waiter.request.takeoverNanos();
    boolean any = false;
    for (Owner blocker : blockers) {
      if (overdue
          || !blocker.isAlive.getAsBoolean()
          || waitsFor(blocker, waiter, new HashSet<>())) {
        unlock(blocker, 0);
        any = true;
      }
    }
    return any;
  }

  private boolean waitsFor(Owner from, Owner target, Set<Owner> visited) {
    return queue.contains(from)
        && visited.add(from)
        && blockersOf(from).stream()
            .anyMatch(next -> next.equals(target) || waitsFor(next, target, visited));
  }
}
