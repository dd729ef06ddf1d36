package org.geoquilt.scan;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;

/**
 * The ski-rental rule for a value in the worker's cache: it is built once scans have done about as
 * much work for want of it as building it takes. Its price doubles each time that it has to be
 * built again, so values that do not fit the cache together cost little. For one thread, although
 * all threads pay into one account.
 */
public final class Amortized<V> {
  private static final int MOST_DOUBLINGS = 8;

  private final TaskContext context;
  private final Segment segment;
  private final Object key;
  private V value;
  private Account account;

  private record AccountKey(Object key) {}

  /** Threads may race on it. A lost payment only delays a build. */
  private static final class Account {
    int paid;
    int builds;
  }

  public Amortized(TaskContext context, Segment segment, Object key, Class<V> type) {
    this.context = context;
    this.segment = segment;
    this.key = key;
    value = context.memory().cache().valueIfPresent(segment, key, type);
  }

  /** Null until it has been paid for. */
  public V get() {
    return value;
  }

  /**
   * Counts work that the missing value would have saved, and builds it if that pays its price. A
   * build that returns null is tried again at twice the price.
   */
  public void pay(int work, int price, Supplier<V> build, ToLongFunction<V> bytes) {
    charge(work);
    if (context.takesFastPath(account.paid >= price << Math.min(account.builds, MOST_DOUBLINGS))) {
      account.paid = 0;
      account.builds++;
      V built = build.get();
      value =
          built == null ? null : context.memory().cache().value(segment, key, () -> built, bytes);
    }
  }

  /** Counts such work, and leaves the build to a later payment. */
  public void charge(int work) {
    DerivedDataCache cache = context.memory().cache();
    account =
        account != null ? account : cache.value(segment, new AccountKey(key), Account::new, _ -> 0);
    account.paid += work;
  }
}
