package org.geoquilt.cluster.lock;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.cluster.lock.SpaceHolders.Taken;

/**
 * A lock manager with exclusive locks, a first-come queue and deadlock detection on the waits-for
 * graph. A request is granted as a whole, once nobody holds any of its items and no earlier request
 * wants one. It may pass an earlier request only if that one waits for its transaction anyway.
 *
 * <p>A transaction keeps its locks until it releases them, its gateway stops renewing them, or that
 * gateway is lost while another transaction waits. The gateways bound the table's size; see {@link
 * TransactionLocks}. Thread-safe.
 */
final class LockTable {
  /** A transaction that is not renewed for so many calls of {@link #expire} is forgotten. */
  static final int LEASE_TICKS = 20;

  /** The lease is this short if the catalog shows that the gateway has gone. */
  static final int LEASE_TICKS_IF_DOWN = 2;

  private static final int REMEMBERED_ENDS = 1 << 14;

  private static final int MAX_NAMED_BLOCKERS = 16;

  private static final class Owner {
    final long transaction;
    final HolderGateway gateway;
    final NavigableMap<Integer, Taken> held = new TreeMap<>();

    /** The numbers of the claims that it has given up. A declaration may arrive after that. */
    final RangeSet<Integer> released = TreeRangeSet.create();

    int silentTicks;

    /** Its request while that is queued, and otherwise null. */
    QueuedRequest request;

    /** The first number and the outcome of its latest request, for a caller that asks again. */
    int lastRequest = -1;

    CompletableFuture<LockOutcome> lastOutcome;

    /** A holder that is known to block the request, which saves a search at each release. */
    Owner blocker;

    /** A cycle is closed by a new request, by declared locks, or by a row that gets a locked id. */
    boolean isKnownToBeInNoCycle;

    Owner(long transaction, HolderGateway gateway) {
      this.transaction = transaction;
      this.gateway = gateway;
    }
  }

  private final Map<Long, Owner> owners = new HashMap<>();
  private final SequencedSet<Owner> queue = new LinkedHashSet<>();
  private final Map<LockSpace, SpaceHolders<Owner>> spaces = new HashMap<>();
  private final RecentChanges changes = new RecentChanges();
  private final WantedItems wanted = new WantedItems(changes);

  /** The last transactions that have ended, whose late messages must take no locks. */
  private final LongLinkedOpenHashSet ended = new LongLinkedOpenHashSet();

  /** Releases that came before {@link #open}, and so perhaps before the locks were declared. */
  private final List<LockRelease> deferred = new ArrayList<>();

  private boolean isOpen;

  /** Starts to grant requests. The locks of earlier keepers must have been declared by then. */
  synchronized void open(long latestVersion) {
    noteGap(latestVersion);
    deferred.forEach(this::apply);
    deferred.clear();
    isOpen = true;
    grantToQueue();
  }

  /** Queues a request, and returns what completes when it is granted or refused. */
  synchronized CompletableFuture<LockOutcome> acquire(LockRequest request, HolderGateway gateway) {
    Owner owner = ownerOf(request.transaction(), gateway);
    if (owner != null && owner.lastRequest < request.first()) {
      boolean restarts = !owner.held.subMap(request.replacedFrom(), request.first()).isEmpty();
      boolean replaces = request.replacedFrom() < request.first();
      withdraw(owner, new LockOutcome.Forgotten());
      owner.request = new QueuedRequest(request, changes, wanted);
      owner.lastRequest = request.first();
      owner.isKnownToBeInNoCycle = false;
      owner.lastOutcome = owner.request.outcome();
      if (restarts) {
        queue.addFirst(owner);
      } else {
        queue.addLast(owner);
      }
      if (replaces) {
        release(
            LockRelease.ofClaims(request.transaction(), request.replacedFrom(), request.first()));
      } else {
        tryGrant(owner);
      }
      if (owner.request != null && !owner.held.isEmpty()) {
        // Those who wait for this transaction now wait for its blockers too, which may pass them.
        grantToQueue();
      }
    }
    return await(request.transaction(), request.first());
  }

  /** Returns the outcome of a request that was made before, and looks for a deadlock. */
  synchronized CompletableFuture<LockOutcome> await(long transaction, int first) {
    Owner owner = owners.get(transaction);
    if (owner == null || owner.lastRequest != first) {
      return CompletableFuture.completedFuture(new LockOutcome.Forgotten());
    }
    owner.silentTicks = 0;
    boolean needsSearch = isOpen && !owner.held.isEmpty() && !owner.isKnownToBeInNoCycle;
    owner.isKnownToBeInNoCycle = isOpen;
    if (needsSearch && reaches(owner, owner, this::holdersAgainst)) {
      withdraw(owner, new LockOutcome.Deadlock());
      grantToQueue();
    }
    return owner.lastOutcome.copy();
  }

  /** Returns some of the transactions for which this one waits. */
  synchronized List<Long> blockersOf(long transaction) {
    return Stream.ofNullable(owners.get(transaction))
        .flatMap(waiter -> waiter.blocker != null ? holdersAgainst(waiter) : requestsAhead(waiter))
        .distinct()
        .limit(MAX_NAMED_BLOCKERS)
        .map(blocker -> blocker.transaction)
        .toList();
  }

  /**
   * Ends the transactions of lost gateways that hold up this one. Those that hold up nobody keep
   * their leases, so a gateway that was only paused mostly loses nothing.
   */
  synchronized void evictLostBlockersOf(long transaction) {
    List<Owner> lost =
        Stream.ofNullable(owners.get(transaction))
            .flatMap(this::allAgainst)
            .distinct()
            .filter(blocker -> blocker.gateway.isLost())
            .toList();
    if (!lost.isEmpty()) {
      lost.forEach(this::evict);
      grantToQueue();
    }
  }

  private void evict(Owner owner) {
    apply(LockRelease.atEnd(owner.transaction, LockRelease.IN_DOUBT, Map.of()));
  }

  /** Takes note of locks that an earlier keeper has granted, or that have expired here. */
  synchronized void declare(HeldLocks locks, HolderGateway gateway) {
    Owner owner = ownerOf(locks.transaction(), gateway);
    if (owner != null) {
      new TreeMap<>(Maps.filterKeys(locks.claims(), number -> !owner.released.contains(number)))
          .forEach((number, claim) -> take(owner, number, claim, LongStream.of(claim.items())));
      queue.forEach(waiter -> waiter.isKnownToBeInNoCycle = false);
      grantToQueue();
    }
  }

  /** Extends a transaction's lease, and returns how many of its claims the table has. */
  synchronized int renew(long transaction) {
    Owner owner = owners.get(transaction);
    if (owner == null) {
      return 0;
    }
    owner.silentTicks = 0;
    return owner.held.size();
  }

  /** Counts one tick. Leases go by ticks, so that a pause of the keeper itself ends none. */
  synchronized void expire() {
    for (Owner owner : List.copyOf(owners.values())) {
      int silence = ++owner.silentTicks;
      if (silence > LEASE_TICKS
          || (silence > LEASE_TICKS_IF_DOWN && !owner.gateway.isListedAsUp())) {
        evict(owner);
      }
    }
    grantToQueue();
  }

  synchronized void release(LockRelease release) {
    if (release.endsTransaction()
        && ended.add(release.transaction())
        && ended.size() > REMEMBERED_ENDS) {
      ended.removeFirstLong();
    }
    if (isOpen) {
      apply(release);
      grantToQueue();
    } else {
      deferred.add(release);
    }
  }

  /** Returns how many items a commit may have to follow for the queue. */
  @VisibleForTesting
  synchronized int followedItems() {
    return wanted.size();
  }

  /** Returns null if the transaction has ended. */
  private Owner ownerOf(long transaction, HolderGateway gateway) {
    return ended.contains(transaction)
        ? null
        : owners.computeIfAbsent(transaction, _ -> new Owner(transaction, gateway));
  }

  private void apply(LockRelease release) {
    Owner owner = owners.get(release.transaction());
    if (owner == null) {
      noteGap(release.version());
      return;
    }
    if (release.from() <= owner.lastRequest && owner.lastRequest < release.to()) {
      withdraw(owner, new LockOutcome.Forgotten());
    }
    owner.released.add(Range.closedOpen(release.from(), release.to()));
    Collection<Taken> released = owner.held.subMap(release.from(), release.to()).values();
    if (release.version() != LockRelease.UNCHANGED) {
      released.stream()
          .filter(taken -> taken.whole() || !taken.space().isOfTable())
          .collect(groupingBy(Taken::space))
          .forEach((space, locks) -> noteChanges(space, locks, release));
      changes.trim();
    }
    for (Taken taken : released) {
      SpaceHolders<Owner> holders = spaces.get(taken.space());
      holders.release(owner, taken);
      if (holders.isEmpty()) {
        spaces.remove(taken.space());
      }
    }
    released.clear();
    queue.stream()
        .filter(waiter -> owner.equals(waiter.blocker))
        .forEach(waiter -> waiter.blocker = null);
    if (release.endsTransaction()) {
      owners.remove(release.transaction());
    }
  }

  private void noteGap(long version) {
    changes.noteGap(version);
    queue.forEach(waiter -> waiter.request.noteGap(version));
  }

  private void noteChanges(LockSpace space, List<Taken> locks, LockRelease release) {
    LongList items = new LongArrayList();
    locks.forEach(taken -> items.addAll(taken.items()));
    boolean whole = locks.stream().anyMatch(Taken::whole);
    RowSuccessors successors = release.successorsIn(space);
    if (whole || !successors.known() || release.version() == LockRelease.IN_DOUBT) {
      changes.noteGap(space, release.version());
      wanted.noteDoubt(space, items);
    } else {
      changes.add(space, items, release.version(), successors);
      if (spaces
          .get(space)
          .holdersOf(LongStream.of(successors.newIds()), false)
          .anyMatch(holder -> holder.request != null)) {
        queue.forEach(waiter -> waiter.isKnownToBeInNoCycle = false);
      }
      if (wanted.follow(space, items)) {
        queue.forEach(waiter -> waiter.request.noteMerges(release.version()));
      }
    }
    queue.forEach(waiter -> waiter.request.noteChange(space, whole));
  }

  private void withdraw(Owner owner, LockOutcome outcome) {
    if (queue.remove(owner)) {
      owner.request.end(outcome);
      owner.request = null;
      owner.blocker = null;
    }
  }

  private void grantToQueue() {
    List.copyOf(queue).forEach(this::tryGrant);
  }

  private void tryGrant(Owner waiter) {
    if (!isOpen || waiter.blocker != null) {
      return;
    }
    waiter.blocker = holdersAgainst(waiter).findAny().orElse(null);
    if (waiter.blocker == null
        && requestsAhead(waiter).allMatch(ahead -> reaches(ahead, waiter, this::allAgainst))) {
      QueuedRequest request = waiter.request;
      int number = request.first();
      for (QueuedRequest.Wanted each : request.wanted()) {
        take(waiter, number++, each.claim(), each.ids());
      }
      queue.remove(waiter);
      waiter.request = null;
      request.end(request.grant());
    }
  }

  private void take(Owner owner, int number, LockClaim claim, LongStream items) {
    owner.held.computeIfAbsent(
        number,
        _ ->
            spaces
                .computeIfAbsent(claim.space(), _ -> new SpaceHolders<>())
                .take(owner, claim, items));
  }

  /** Returns the other transactions that hold what this one waits for, some of them many times. */
  private Stream<Owner> holdersAgainst(Owner waiter) {
    return waiter.request == null
        ? Stream.empty()
        : waiter.request.wanted().stream()
            .filter(each -> spaces.containsKey(each.space()))
            .flatMap(each -> spaces.get(each.space()).holdersOf(each.ids(), each.claim().whole()))
            .filter(holder -> !holder.equals(waiter));
  }

  private Stream<Owner> requestsAhead(Owner waiter) {
    return waiter.request == null
        ? Stream.empty()
        : queue.stream()
            .takeWhile(other -> !other.equals(waiter))
            .filter(other -> other.request.conflictsWith(waiter.request));
  }

  private Stream<Owner> allAgainst(Owner waiter) {
    return Stream.concat(holdersAgainst(waiter), requestsAhead(waiter));
  }

  /** Whether a path of one or more of these edges leads from one transaction to the other. */
  private static boolean reaches(Owner from, Owner target, Function<Owner, Stream<Owner>> edges) {
    Set<Owner> visited = new HashSet<>();
    Deque<Owner> unexplored = new ArrayDeque<>(List.of(from));
    while (!unexplored.isEmpty() && !visited.contains(target)) {
      edges.apply(unexplored.remove()).filter(visited::add).forEach(unexplored::add);
    }
    return visited.contains(target);
  }
}
