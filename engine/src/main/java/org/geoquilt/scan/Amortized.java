package org.geoquilt.scan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;

/**
 * The ski-rental rule for a value in the worker's cache: it is built once scans have done about as
 * much work for want of it as building it takes. Its price doubles each time that it has to be
 * built again, so values that do not fit the cache together cost little, and halves again as time
 * passes. For one thread, although all threads pay into one account, and only one of them builds at
 * a time.
 */
public final class Amortized<V> {
  private static final int MOST_DOUBLINGS = 8;

  /** A segment may live for months, so a crowded hour must not make its values dear for good. */
  static final Duration HALF_LIFE = Duration.ofMinutes(10);

  /** A task that waits for a build passes its checkpoint this often, and so many times at most. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int MOST_PAUSES = 20;

  private final TaskContext context;
  private final Segment segment;
  private final Object key;
  private final Class<V> type;
  private V value;
  private Account account;

  private record AccountKey(Object key) {}

  /** Threads may race on its numbers. A lost payment only delays a build. */
  static final class Account {
    /** The end of the build that is under way, or null. */
    final AtomicReference<CountDownLatch> building = new AtomicReference<>();

    int paid;
    private int doublings;
    private long builtAt;

    /** Returns how often the first price is doubled at a {@link System#nanoTime}. */
    int doublings(long now) {
      return doublings == 0
          ? 0
          : Math.clamp(doublings - (now - builtAt) / HALF_LIFE.toNanos(), 0, MOST_DOUBLINGS);
    }

    void noteBuild(long now) {
      int before = doublings(now);
      builtAt = now;
      doublings = Math.min(before + 1, MOST_DOUBLINGS);
    }
  }

  public Amortized(TaskContext context, Segment segment, Object key, Class<V> type) {
    this.context = context;
    this.segment = segment;
    this.key = key;
    this.type = type;
    lookAgain();
  }

  /** Null until it has been paid for. */
  public V get() {
    return value;
  }

  /** Takes the value if another task has built it meanwhile. */
  private void lookAgain() {
    value = value != null ? value : context.memory().cache().paid(segment, key, type);
  }

  /**
   * Counts work that the missing value would have saved, and builds it if that pays its price and
   * no other task is building it. A build that returns null is tried again at twice the price.
   */
  public void pay(int work, int price, Supplier<V> build, ToLongFunction<V> bytes) {
    charge(work);
    if (!context.takesFastPath(
        account.paid >= price && account.paid >= price << account.doublings(System.nanoTime()))) {
      return;
    }
    CountDownLatch end = new CountDownLatch(1);
    if (!account.building.compareAndSet(null, end)) {
      return;
    }
    try {
      lookAgain();
      if (value == null) {
        account.noteBuild(System.nanoTime());
        V built = build.get();
        if (built != null) {
          replace(built, bytes.applyAsLong(built));
        }
      }
    } finally {
      account.paid = 0;
      account.building.set(null);
      end.countDown();
    }
  }

  /** Puts a value that has been brought up to date in the place of the one that it has. */
  public void replace(V newer, long bytes) {
    value = newer;
    context.memory().cache().keepPaid(segment, key, newer, bytes);
  }

  /** Gives up a value that has gone out of date. The next has the first price again. */
  public void discard() {
    value = null;
    context.memory().cache().remove(segment, key);
    context.memory().cache().remove(segment, new AccountKey(key));
  }

  /** Counts such work, and leaves the build to a later payment. */
  public void charge(int work) {
    DerivedDataCache cache = context.memory().cache();
    account =
        account != null ? account : cache.value(segment, new AccountKey(key), Account::new, _ -> 0);
    account.paid += work;
  }

  /**
   * Waits without a core while another task builds the value, for two seconds at most. The value
   * may still be missing afterwards.
   */
  public void awaitBuild() {
    CountDownLatch end = account == null ? null : account.building.get();
    for (int pause = 0; end != null && end.getCount() > 0 && pause < MOST_PAUSES; pause++) {
      context.idle(() -> Uninterruptibles.awaitUninterruptibly(end, PAUSE));
      context.checkpoint();
    }
    lookAgain();
  }
}
