package org.geoquilt.cluster.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.runtime.AllocationMeter;

/**
 * Two-level feedback with fair queueing among users: which task a worker runs next. This is the
 * whole policy; it reads no clock and is not thread-safe. See journal/fairness.md.
 *
 * <p>A query is <em>short</em> until it has used several times the CPU of a usual query here, and
 * <em>long</em> from then on. While both kinds are ready, long ones together get a quarter of the
 * time, however many they are.
 *
 * <ul>
 *   <li>Among short queries the oldest goes first. That gives the shortest worst wait, and has all
 *       workers busy with the same query at about the same time. But one that has had much CPU time
 *       counts as younger. A task that may still prove small passes the others once it has waited
 *       noticeably. A user who has had a full turn goes to the back, with all that user's queries.
 *       The first milliseconds of a narrow query, such as a map's window, pass all others at once,
 *       in an express lane that gets at most half the time.
 *   <li>Among long queries, users get equal time, by start-time fair queueing. A user's time goes
 *       to each query in inverse proportion to what it has had. But the eldest query gets at least
 *       a third, or a stream of newcomers would starve it.
 * </ul>
 *
 * <p>Admission is only a preference for work that is ready, never a wait for work that is not. So
 * it leaves no core idle, and tasks that wait for each other cannot deadlock. The one exception is
 * a {@link ThreadLimit} on short queries, which holds back no task that another waits for.
 */
final class FairQueue<T> {
  /**
   * So many short tasks of wide queries may be half done and ready for each core. More would only
   * keep their objects alive for the collector to copy. A user who has none may always start one.
   */
  static final int STARTED_PER_CORE = 8;

  /**
   * Beyond so many tasks in any state, only users with {@link #FEW_TASKS} may add one. So may a
   * task that another waits for, if there are as few of its depth: the deepest wait for none, so
   * full workers cannot hold each other up for good.
   */
  static final int MAX_TASKS = 4096;

  static final int FEW_TASKS = 256;

  /** Of one user's long tasks that are inside a greedy call, only so many that are ready go on. */
  static final int MOST_GREEDY = 1;

  /** A query is long after this many times the mean CPU time of recent ones, within bounds. */
  private static final int LONG_OVER_MEAN = 8;

  static final long LEAST_LONG = Duration.ofMillis(25).toNanos();
  static final long MOST_LONG = Duration.ofSeconds(1).toNanos();
  private static final int QUERIES_IN_MEAN = 32;

  /**
   * For each unit of CPU time beyond {@link #LEAST_LONG}, a short query counts as so many units
   * younger. Where joins differ a hundredfold, a short query can take most of a second, and cheap
   * ones would wait that out. See journal/overload.md.
   */
  private static final int SETBACK_PER_CPU = 4;

  /** The time that short queries get for each unit that long ones get. */
  private static final int SHORT_PER_LONG = 3;

  /** The time that a user's other long queries get for each unit reserved for the eldest. */
  private static final int OTHERS_PER_ELDEST = 2;

  /** A query that began this much later than another cannot shut it out by being larger. */
  private static final long SENIORITY = Duration.ofSeconds(10).toNanos();

  /** Long queries run in slices of this length, and can save up no more than one. */
  private static final long SLICE = Duration.ofMillis(5).toNanos();

  private static final long MOST_DEBT = Duration.ofMillis(100).toNanos();

  /** A task of a wide query is small below this part of a long query's time, or the least. */
  private static final int SMALL_PER_LONG = 32;

  static final long LEAST_SMALL = Duration.ofMillis(2).toNanos();

  /** A user's turn is at most this long for each user who has tasks here. */
  static final long TURN_PER_USER = Duration.ofMillis(50).toNanos();

  static final long NOTICEABLE_WAIT = Duration.ofMillis(200).toNanos();
  static final long HEAD_START = Duration.ofSeconds(30).toNanos();

  /** Less than the head start, or the late tasks of an old query would hold up small ones. */
  private static final long MAX_AGE = Duration.ofSeconds(15).toNanos();

  /** A narrow query's task has the express lane for so much CPU time. */
  private static final long EXPRESS_TASK = Duration.ofMillis(40).toNanos();

  private static final long MOST_EXPRESS_CREDIT = Duration.ofMillis(80).toNanos();

  private static final class User {
    int tasks;

    /** Of those that are ready. */
    int hungry;

    boolean isFull;

    /** None of the user's short queries counts as having waited for longer than since then. */
    long lastTurnEnded = Long.MIN_VALUE;

    long turnNanos;

    /** Virtual times: the user's among all users, and that of the user's last long query to run. */
    long pass;

    double queryClock;

    /** The time that is owed to the user's eldest long query. */
    long eldestCredit;
  }

  private static final class Query {
    int tasks;
    long cpuNanos;
    long began = Long.MAX_VALUE;
    boolean isLong;
    double pass;

    /** A query that only asks this worker a question says little of what is usual. */
    boolean sentByGateway;
  }

  /** One task, from {@link #enter} until {@link #leave}. */
  static final class Entry<T> {
    final T task;

    /** {@link org.geoquilt.runtime.Checkpoint#greedyBytes} when it last gave way. */
    long greedyBytes;

    /** What its {@link AllocationMeter} said then. */
    boolean hungry;

    private final TaskClaim claim;
    private final User user;
    private final Query query;
    private final long since;
    private long cpuNanos;
    private long sliceNanos;
    private boolean started;
    private boolean cancelled;
    private boolean isPaced;
    private boolean isExpress;
    private boolean runsAsEldest;

    private Entry(T task, TaskClaim claim, User user, Query query, long now) {
      this.task = task;
      this.claim = claim;
      this.user = user;
      this.query = query;
      since = now - Math.min(claim.queryAgeNanos(), MAX_AGE);
    }

    boolean isDelegated() {
      return claim.delegated();
    }
  }

  private final int cores;
  private final MemoryBudget memory;
  private final IntPredicate tooManyHungry;
  private final ThreadLimit threads;
  private final Map<String, User> users = new HashMap<>();
  private final Map<Long, Query> queries = new HashMap<>();
  private final Multiset<Integer> depths = HashMultiset.create();

  /** Searched whole, since one task's progress changes the rank of many, and they are few. */
  private final List<Entry<T>> ready = new ArrayList<>();

  private boolean lacksThreads;
  private boolean canResume;
  private int tasks;
  private long meanCpuNanos = LEAST_LONG;
  private long longCredit;
  private long expressCredit;
  private long userClock;

  /** A queue for so many cores, on a node with this budget. */
  FairQueue(int cores, MemoryBudget memory) {
    this(
        cores,
        memory,
        hungry -> AllocationMeter.areTooMany(hungry, cores),
        ThreadLimit.ofProcess());
  }

  FairQueue(int cores, MemoryBudget memory, IntPredicate tooManyHungry, ThreadLimit threads) {
    this.threads = threads;
    this.tooManyHungry = tooManyHungry;
    this.cores = cores;
    this.memory = memory;
  }

  /** Adds a new task, which is ready; or returns null if its user has too many. */
  Entry<T> enter(T task, TaskClaim claim, long now) {
    User user = users.computeIfAbsent(claim.user(), _ -> new User());
    boolean hasReserve = claim.delegated() && depths.count(claim.depth()) < FEW_TASKS;
    if (tasks >= MAX_TASKS && user.tasks >= FEW_TASKS && !hasReserve) {
      return null;
    }
    Query query = queries.computeIfAbsent(claim.query(), _ -> new Query());
    query.cpuNanos = Math.max(query.cpuNanos, claim.queryCpuNanos());
    query.began = Math.min(query.began, now - claim.queryAgeNanos());
    query.isLong |= query.cpuNanos > longAfter();
    query.sentByGateway |= !claim.delegated();
    query.tasks++;
    user.tasks++;
    tasks++;
    depths.add(claim.depth());
    Entry<T> entry = new Entry<>(task, claim, user, query, now);
    ready.add(entry);
    return entry;
  }

  /** Forgets a task that has ended. */
  void leave(Entry<T> entry) {
    tasks--;
    depths.remove(entry.claim.depth());
    threads.forget(entry);
    if (--entry.user.tasks == 0) {
      users.remove(entry.claim.user());
    }
    if (--entry.query.tasks == 0) {
      queries.remove(entry.claim.query());
      if (entry.query.sentByGateway && !entry.cancelled) {
        long counted = Math.min(entry.query.cpuNanos, longAfter());
        meanCpuNanos += (counted - meanCpuNanos) / QUERIES_IN_MEAN;
      }
    }
  }

  /** Makes a task that has run ready again. */
  void add(Entry<T> entry) {
    entry.user.hungry += entry.hungry ? 1 : 0;
    ready.add(entry);
  }

  /** Lets it run next, so that it notices and frees what it holds. */
  void cancel(Entry<T> entry) {
    entry.cancelled = true;
  }

  /** Its caller sets its pace from now on, so no other task may have to wait for its thread. */
  void pace(Entry<T> entry) {
    entry.isPaced = true;
    threads.forget(entry);
  }

  /** The CPU time after which a query is long. */
  long longAfter() {
    return Math.clamp(LONG_OVER_MEAN * meanCpuNanos, LEAST_LONG, MOST_LONG);
  }

  long queryCpuNanos(Entry<T> entry) {
    return entry.query.cpuNanos;
  }

  /** Counts that the task has held a core for a while, and got so much CPU time from it. */
  void charge(Entry<T> entry, long wallNanos, long cpuNanos, long now) {
    User user = entry.user;
    Query query = entry.query;
    entry.cpuNanos += cpuNanos;
    entry.sliceNanos += wallNanos;
    query.cpuNanos += cpuNanos;
    if (query.isLong) {
      threads.forget(entry);
      longCredit = Math.max(-MOST_DEBT, longCredit - wallNanos);
      user.pass = Math.max(user.pass, userClock) + wallNanos;
      long earned = entry.runsAsEldest ? -wallNanos : wallNanos / OTHERS_PER_ELDEST;
      user.eldestCredit = Math.clamp(user.eldestCredit + earned, -MOST_LONG, MOST_DEBT);
      if (!entry.runsAsEldest) {
        query.pass = Math.max(query.pass, user.queryClock) + (double) wallNanos * query.cpuNanos;
      }
      return;
    }
    if (!entry.isPaced) {
      threads.ran(entry, now);
    }
    expressCredit =
        Math.clamp(
            expressCredit + (entry.isExpress ? -wallNanos : wallNanos),
            -MOST_LONG,
            MOST_EXPRESS_CREDIT);
    longCredit = Math.min(SLICE, longCredit + wallNanos / SHORT_PER_LONG);
    query.isLong = query.cpuNanos > longAfter();
    // A step that took this long has made the node wait: for the collector, say, or for a disk.
    user.turnNanos += wallNanos > TURN_PER_USER ? wallNanos : cpuNanos;
    if (user.turnNanos > Math.min(longAfter(), TURN_PER_USER * users.size())) {
      user.turnNanos = 0;
      user.lastTurnEnded = now;
    }
  }

  /** Whether a running task should let {@link #poll} decide again. */
  boolean isDue(Entry<T> running) {
    return !ready.isEmpty() && (!running.query.isLong || running.sliceNanos >= SLICE);
  }

  /** Takes out the task that should run now, or returns null if none is ready. */
  Entry<T> poll(long now) {
    lacksThreads = threads.isReached(now);
    canResume = lacksThreads && ready.stream().anyMatch(each -> each.started && !each.query.isLong);
    Entry<T> inTurn = ready.size() == 1 && !lacksThreads ? ready.getFirst() : choose(now);
    Entry<T> next = inTurn == null ? null : expressOr(inTurn);
    if (next != null) {
      next.isExpress = !next.equals(inTurn);
      ready.remove(next);
      next.user.hungry -= next.hungry ? 1 : 0;
      next.started = true;
      next.sliceNanos = 0;
      if (next.query.isLong) {
        userClock = Math.max(userClock, next.user.pass);
        if (!next.runsAsEldest) {
          next.user.queryClock = Math.max(next.user.queryClock, next.query.pass);
        }
      }
    }
    return next;
  }

  private Entry<T> choose(long now) {
    users.values().forEach(user -> user.isFull = tooManyHungry.test(user.hungry));
    Entry<T> firstShort = null;
    long firstRank = Long.MAX_VALUE;
    User firstLong = null;
    for (Entry<T> each : ready) {
      if (each.cancelled) {
        return each;
      }
      if (isHeldBack(each)) {
        continue;
      }
      if (each.query.isLong) {
        firstLong = firstLong == null || each.user.pass < firstLong.pass ? each.user : firstLong;
      } else {
        long rank = rank(each, Math.max(each.since, each.user.lastTurnEnded), now);
        firstShort = rank < firstRank ? each : firstShort;
        firstRank = Math.min(rank, firstRank);
      }
    }
    if (firstLong != null && (firstShort == null || longCredit > 0)) {
      return nextLong(firstLong);
    }
    return firstShort == null ? null : nextShort(firstShort.user, now);
  }

  /**
   * Returns the task that passes the one whose turn it is in the express lane, or else that one.
   */
  private Entry<T> expressOr(Entry<T> inTurn) {
    if (expressCredit <= 0 || inTurn.cancelled || inTurn.query.isLong || fitsExpressLane(inTurn)) {
      return inTurn;
    }
    Entry<T> first = inTurn;
    long firstSince = inTurn.since + HEAD_START;
    for (Entry<T> each : ready) {
      long since = Math.max(each.since, each.user.lastTurnEnded);
      if (since < firstSince && fitsExpressLane(each) && !isHeldBack(each)) {
        first = each;
        firstSince = since;
      }
    }
    return first;
  }

  private boolean fitsExpressLane(Entry<T> entry) {
    return entry.claim.narrow() && entry.query.cpuNanos < EXPRESS_TASK;
  }

  /** A full user's only behind tasks that are ready, so something can always run. */
  private boolean isHeldBack(Entry<T> entry) {
    boolean mayWait = canResume || !(entry.claim.delegated() || entry.claim.narrow());
    return !entry.started && (entry.user.isFull || (lacksThreads && mayWait));
  }

  /** The lowest runs first. Passing is only a head start, so nothing starves. */
  private long rank(Entry<T> entry, long since, long now) {
    long setback = SETBACK_PER_CPU * Math.max(0, entry.query.cpuNanos - LEAST_LONG);
    return isSmall(entry) && now - since >= NOTICEABLE_WAIT ? since - HEAD_START : since + setback;
  }

  /** Half-done tasks hold threads and memory, so when those run short they are finished first. */
  private Entry<T> nextShort(User user, long now) {
    Entry<T> first = null;
    Entry<T> firstAdmitted = null;
    int started = 0;
    boolean hasStarted = false;
    for (Entry<T> each : ready) {
      started += each.started && !each.query.isLong && !each.claim.narrow() ? 1 : 0;
      if (each.user.equals(user) && !each.query.isLong && !isHeldBack(each)) {
        first = earlier(first, each, now);
        hasStarted |= each.started;
        if (each.started || each.claim.delegated() || each.claim.narrow()) {
          firstAdmitted = earlier(firstAdmitted, each, now);
        }
      }
    }
    boolean full = hasStarted && (started >= STARTED_PER_CORE * cores || memory.isTight());
    return full ? firstAdmitted : first;
  }

  private Entry<T> earlier(Entry<T> one, Entry<T> other, long now) {
    return one != null && ownRank(one, now) <= ownRank(other, now) ? one : other;
  }

  /**
   * Ranks a task among its user's. A small question goes first, since its asker is half done on
   * another worker, holds a thread there, and keeps asking this one for signs of life.
   */
  private long ownRank(Entry<T> entry, long now) {
    return entry.claim.delegated() && isSmall(entry)
        ? entry.since - 2 * HEAD_START
        : rank(entry, entry.since, now);
  }

  private boolean isSmall(Entry<T> entry) {
    return entry.claim.narrow()
        || entry.cpuNanos < Math.max(LEAST_SMALL, longAfter() / SMALL_PER_LONG);
  }

  /**
   * When memory is tight, large queries that all went on growing would all fail. So only the
   * largest of the senior ones runs, and the others wait until it has ended.
   */
  private Entry<T> nextLong(User user) {
    List<Entry<T>> own =
        withFewGreedy(
            ready.stream()
                .filter(each -> each.user.equals(user) && each.query.isLong && !isHeldBack(each))
                .toList());
    Entry<T> largest = memory.isTight() ? largestSenior(own) : null;
    boolean eldestIsDue = user.eldestCredit > 0;
    Entry<T> next =
        own.stream()
            .filter(each -> largest == null || each.query.equals(largest.query) || !isLarge(each))
            .min(
                Comparator.comparingDouble(
                    each -> eldestIsDue ? (double) each.query.began : each.query.pass))
            .orElseThrow();
    next.runsAsEldest = eldestIsDue;
    return next;
  }

  /**
   * Calls that all grew side by side would fill the heap, so those that are furthest finish first.
   */
  private List<Entry<T>> withFewGreedy(List<Entry<T>> tasks) {
    return Stream.concat(
            tasks.stream().filter(each -> each.greedyBytes == 0),
            tasks.stream()
                .filter(each -> each.greedyBytes > 0)
                .sorted(Comparator.comparingLong(each -> -each.greedyBytes))
                .limit(MOST_GREEDY))
        .toList();
  }

  private Entry<T> largestSenior(List<Entry<T>> tasks) {
    long first =
        tasks.stream()
            .filter(this::isLarge)
            .mapToLong(each -> each.query.began)
            .min()
            .orElse(Long.MAX_VALUE);
    return tasks.stream()
        .filter(each -> each.query.began - SENIORITY < first)
        .max(Comparator.comparingLong(this::reserved))
        .orElseThrow();
  }

  private boolean isLarge(Entry<T> entry) {
    return reserved(entry) > memory.limit() / 128 && entry.query.cpuNanos > 4 * longAfter();
  }

  private long reserved(Entry<T> entry) {
    return entry.claim.reservedBytes().getAsLong();
  }

  /** Returns a view of the tasks that are ready. */
  List<Entry<T>> entries() {
    return Collections.unmodifiableList(ready);
  }

  int size() {
    return ready.size();
  }
}
