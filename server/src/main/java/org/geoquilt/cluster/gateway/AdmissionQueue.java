package org.geoquilt.cluster.gateway;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * An adaptive concurrency limit with fair queueing and load shedding, for one kind of query. A free
 * place goes to the user who has the fewest queries running, and a user's own queries go in order
 * of arrival. All that it learns is of one user, so nobody is held back or refused for the waits or
 * the time limits of another. {@link Admission} guards it, and gives it the time in nanoseconds.
 *
 * <p>The places guard the cluster as a whole. A query that waits only for a few slow regions stands
 * aside, so the other regions go on with later queries, and the delays of regions do not add up.
 *
 * <p>A query is refused before its own timeout only in an overload that has lasted, and in which
 * the queue has been seen to move.
 */
final class AdmissionQueue {

  /**
   * So many short queries keep the other workers busy while one region falls behind for a moment.
   */
  static final int PLACES = 64;

  /**
   * While queries' tasks wait this long on a worker, more queries would only lengthen its queue.
   * They wait here instead, where they hold nothing, and later choose their mirrors by fresher
   * news.
   */
  static final Duration LONG_QUEUE = Duration.ofSeconds(2);

  /** Hurried queries close places sooner, but not for less, or workers would run out of tasks. */
  private static final Duration SHORTEST_LONG_QUEUE = Duration.ofMillis(250);

  /** A usual task has been answered by then, as has the small first round of a wide stage. */
  private static final Duration STRAGGLING = Duration.ofMillis(100);

  /** Further queries keep their places, which bounds what all users queue at one region. */
  private static final int MOST_ASIDE = 4 * PLACES;

  /**
   * A query keeps its place while it waits for short tasks, however long their queues are, or a
   * slow cluster would admit more. One that does anything else gives it up after this time.
   */
  static final Duration PLACE_LEASE = Duration.ofSeconds(2);

  /** For a query that states no limit. This leaves it 10 s of its 90 to run. */
  static final Duration LONGEST_WAIT = Duration.ofSeconds(80);

  /**
   * An overload has lasted once a queue has not been empty for this long, and for twice the wait
   * that the new query can bear. A shorter one may be a stall, or the start of a cold cluster.
   */
  private static final Duration SHORTEST_OVERLOAD = Duration.ofSeconds(10);

  /** Clients that time out together come back together, and the queue is empty in between. */
  private static final Duration LULL = Duration.ofSeconds(2);

  /** The tasks of all places are looked at no more often than this, since they are many. */
  private static final Duration REVIEW_PAUSE = Duration.ofMillis(20);

  /** While memory is tight, a user with so many queries that hold much of it starts no more. */
  private static final int MOST_LARGE = 8;

  private static final int LARGE_PER_BUDGET = 128;

  private record Waiter(Thread thread, long arrived, long admittedBefore) {}

  /**
   * A query that stands aside.
   *
   * @param queuedNanos the longest that its tasks had waited by then, on most of the cluster
   */
  private record Aside(long admittedAt, long queuedNanos) {}

  private static final class UserQueue {
    final Set<GatewayScope> running = new HashSet<>();
    final SequencedMap<GatewayScope, Waiter> queued = new LinkedHashMap<>();
    long admitted;
    long lastTurn;

    /** The user may hold so many of the places. */
    int openPlaces = PLACES;

    /** Since when some query has been queued, but for lulls. */
    long queuedSince;

    long admittedBeforeQueue;

    /** When a query was last seen waiting, if any was. */
    OptionalLong lastWait = OptionalLong.empty();

    boolean isCalm(long now) {
      return queued.isEmpty()
          && (lastWait.isEmpty() || now - lastWait.getAsLong() > LULL.toNanos());
    }
  }

  private static final Comparator<UserQueue> NEEDIEST_FIRST =
      Comparator.<UserQueue>comparingInt(user -> user.running.size())
          .thenComparingLong(user -> user.lastTurn);

  private final int mostOfOneUser;
  private final int leastPlaces;
  private final Map<String, UserQueue> users = new HashMap<>();

  /** When each query that holds a place got it. */
  private final Map<GatewayScope, Long> places = new HashMap<>();

  /** The queries that stand aside. Each takes its place again when it sends a wide stage. */
  private final Map<GatewayScope, Aside> aside = new HashMap<>();

  private long turns;
  private long lastReview;

  /** Long queues on the workers close a user's places, down to so many. */
  AdmissionQueue(int mostOfOneUser, int leastPlaces, long now) {
    this.leastPlaces = leastPlaces;
    lastReview = now;
    this.mostOfOneUser = mostOfOneUser;
  }

  boolean isRunning(GatewayScope query) {
    UserQueue user = users.get(query.principal().user());
    return user != null && user.running.contains(query);
  }

  boolean isQueued(GatewayScope query) {
    UserQueue user = users.get(query.principal().user());
    return user != null && user.queued.containsKey(query);
  }

  /**
   * Admits, queues or refuses the current thread's query. The thread is unparked at its turn. A
   * query that has once been let in is never refused.
   */
  void add(GatewayScope query, long now) {
    UserQueue user = users.computeIfAbsent(query.principal().user(), _ -> new UserQueue());
    if (!query.wasAdmitted()) {
      requireTimelyTurn(query, user, now);
    }
    if (user.isCalm(now)) {
      user.queuedSince = now;
      user.admittedBeforeQueue = user.admitted;
    }
    user.queued.put(query, new Waiter(Thread.currentThread(), now, user.admitted));
    admitAll(now);
  }

  /**
   * Looks for a free place on behalf of a queued query. It is refused instead at its {@code
   * queue_timeout}, or if a lasting overload has left it too little of its time to run.
   */
  void recheck(GatewayScope query, long now) {
    UserQueue user = users.get(query.principal().user());
    if (isQueued(query) && user.queued.firstEntry().getKey().equals(query)) {
      admitAll(now);
    }
    if (isQueued(query) && !query.wasAdmitted()) {
      user.lastWait = OptionalLong.of(now);
      Duration useful = query.timeLimits().usefulWait(TimeLimits.FOREVER);
      Duration limit = hasOverloadLasted(user, useful, now) ? useful : query.timeLimits().turn();
      if (Duration.ofNanos(now - user.queued.get(query).arrived).compareTo(limit) > 0) {
        throw overloaded(query, user, limit);
      }
    }
  }

  void remove(GatewayScope query, long now) {
    UserQueue user = users.get(query.principal().user());
    Aside stoodAside = aside.remove(query);
    if ((places.remove(query) != null || stoodAside != null) && user != null) {
      Duration bearable = Comparators.min(query.timeLimits().waitOnWorkers(), LONG_QUEUE);
      long queued =
          stoodAside != null ? stoodAside.queuedNanos : query.progress().longestQueuedNanos();
      boolean waitedLong = queued > Comparators.max(bearable, SHORTEST_LONG_QUEUE).toNanos();
      user.openPlaces = Math.clamp(user.openPlaces + (waitedLong ? -1 : 1), leastPlaces, PLACES);
    }
    if (user != null && (user.running.remove(query) || user.queued.remove(query) != null)) {
      users.values().removeIf(each -> each.running.isEmpty() && each.isCalm(now));
      admitAll(now);
    }
  }

  /**
   * In a lasting overload, a query that would run out of time in the queue is spared the wait, and
   * the workers its work. Queries run side by side and may all end at once. So a pace counts only
   * if it rests on as many turns as its user has queries running.
   */
  private static void requireTimelyTurn(GatewayScope query, UserQueue user, long now) {
    if (user.queued.isEmpty()) {
      return;
    }
    Duration limit = query.timeLimits().usefulWait(LONGEST_WAIT);
    Waiter first = user.queued.firstEntry().getValue();
    long turnsTaken = user.admitted - first.admittedBefore;
    if (!hasOverloadLasted(user, limit, now) || turnsTaken < Math.max(1, user.running.size())) {
      return;
    }
    // This is the queue's pace since its first query arrived.
    long nanosForEach = (now - first.arrived) / (turnsTaken + 1);
    if (nanosForEach * user.queued.size() > limit.toNanos()) {
      throw overloaded(query, user, limit);
    }
  }

  private static boolean hasOverloadLasted(UserQueue user, Duration bearableWait, long now) {
    Duration overload = Duration.ofNanos(now - user.queuedSince);
    return overload.compareTo(SHORTEST_OVERLOAD) >= 0
        && overload.dividedBy(2).compareTo(bearableWait) >= 0
        && user.admitted - user.admittedBeforeQueue >= Math.max(1, user.running.size());
  }

  /** Long queries free their places, so that they hold up no short ones. */
  private static boolean needsNoPlace(GatewayScope query, long heldNanos) {
    return query.hasLongTask()
        || (heldNanos > PLACE_LEASE.toNanos() && !query.awaitsUsableWorker());
  }

  /**
   * A hurried wide query keeps its place. The next one needs the same regions, and its client would
   * rather have it wait here, where it can be refused, than on a worker.
   */
  private boolean mayStandAside(GatewayScope query) {
    boolean isHurried = query.timeLimits().waitOnWorkers().compareTo(LONG_QUEUE) < 0;
    return !(isHurried && isOfWideQueries())
        && query.hasTaskOlderThan(STRAGGLING)
        && !query.awaitsManyRegions();
  }

  private boolean isOfWideQueries() {
    return leastPlaces < PLACES;
  }

  private void freePlaces(long now) {
    if (places.size() + aside.size() < leastPlaces || now - lastReview < REVIEW_PAUSE.toNanos()) {
      return;
    }
    lastReview = now;
    for (GatewayScope query : List.copyOf(aside.keySet())) {
      if (query.awaitsManyRegions()) {
        places.put(query, aside.remove(query).admittedAt);
      }
    }
    places.entrySet().removeIf(place -> needsNoPlace(place.getKey(), now - place.getValue()));
    for (GatewayScope query : List.copyOf(places.keySet())) {
      if (aside.size() < MOST_ASIDE && mayStandAside(query)) {
        aside.put(query, new Aside(places.remove(query), query.progress().longestQueuedNanos()));
      }
    }
    aside
        .entrySet()
        .removeIf(each -> needsNoPlace(each.getKey(), now - each.getValue().admittedAt));
  }

  private void admitAll(long now) {
    freePlaces(now);
    for (Optional<UserQueue> next = next(); next.isPresent(); next = next()) {
      UserQueue user = next.get();
      Map.Entry<GatewayScope, Waiter> first = user.queued.pollFirstEntry();
      user.running.add(first.getKey());
      user.admitted++;
      user.lastTurn = ++turns;
      places.put(first.getKey(), now);
      if (!first.getValue().thread.equals(Thread.currentThread())) {
        LockSupport.unpark(first.getValue().thread);
      }
    }
  }

  /** A user who has nothing running needs no free place, and so never waits for other users. */
  private Optional<UserQueue> next() {
    return users.values().stream()
        .filter(user -> !user.queued.isEmpty())
        .filter(user -> (user.running.isEmpty() || hasFreePlace(user)) && hasRoom(user))
        .min(NEEDIEST_FIRST);
  }

  private boolean hasFreePlace(UserQueue user) {
    return places.size() < user.openPlaces
        || (places.size() < PLACES
            && Sets.intersection(user.running, places.keySet()).size() < user.openPlaces);
  }

  private boolean hasRoom(UserQueue user) {
    boolean tight = user.queued.firstEntry().getKey().memory().isTight();
    if (!tight && isBelowItsLimit(user)) {
      return true;
    }
    user.running.removeIf(GatewayScope::isUnattended);
    long large =
        user.running.stream()
            .map(GatewayScope::memory)
            .filter(each -> each.reserved() > each.limit() / LARGE_PER_BUDGET)
            .count();
    return isBelowItsLimit(user) && !(tight && large >= MOST_LARGE);
  }

  /** Windows that stand aside do not count, since the user's next ones may lie elsewhere. */
  private boolean isBelowItsLimit(UserQueue user) {
    return user.running.size() < mostOfOneUser
        || (!isOfWideQueries()
            && Sets.difference(user.running, aside.keySet()).size() < mostOfOneUser);
  }

  private static SqlException overloaded(GatewayScope query, UserQueue user, Duration limit) {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the cluster is overloaded: user \"%s\" has %d queries queued, and this one cannot start within %d ms"
            .formatted(query.principal().user(), user.queued.size(), limit.toMillis()),
        "Send fewer queries at once, or try again later.",
        null);
  }
}
