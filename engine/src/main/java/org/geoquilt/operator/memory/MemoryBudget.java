package org.geoquilt.operator.memory;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;

/**
 * A hierarchical memory pool: the bytes that a node, or one query on it, may reserve. Any thread
 * may use it.
 */
public final class MemoryBudget {
  /** The rest of a node's budget is for queries that need little. */
  private static final double SHARE_OF_LARGE_QUERIES = 0.9;

  /** And the rest of it is for other users. */
  private static final double SHARE_OF_A_USER = 0.95;

  /** Other queries are to blame for a lack of disk if they hold more than this part of it. */
  private static final double CROWDING_SHARE = 0.2;

  /** It grants nothing, and has neither a cache nor a disk. */
  public static final MemoryBudget NONE = ofNode(0, null, null);

  private final Map<String, UserShare> users;
  private final LowMemoryKiller killer;
  private final UserShare user;
  private final Quota quota;
  private final MemoryBudget node;
  private final long limit;
  private final Volume spillDirectory;
  private final DerivedDataCache cache;
  private final AtomicLong reserved = new AtomicLong();
  private final AtomicLong peak = new AtomicLong();
  private final AtomicLong spilled = new AtomicLong();
  private final AtomicLong inFiles = new AtomicLong();
  private volatile boolean crowdedOut;

  private MemoryBudget(
      MemoryBudget node,
      UserShare user,
      Quota quota,
      long limit,
      Volume spillDirectory,
      DerivedDataCache cache) {
    users = node == null ? new ConcurrentHashMap<>() : node.users;
    killer = node == null ? new LowMemoryKiller() : node.killer;
    this.user = user;
    this.quota = quota;
    this.node = node;
    this.limit = limit;
    this.spillDirectory = spillDirectory;
    this.cache = cache;
  }

  /** The budget that all queries on a node share: half its heap. */
  public static MemoryBudget ofNode(Volume spillDirectory) {
    return ofNode(Runtime.getRuntime().maxMemory() / 2, spillDirectory);
  }

  /** On a disk that nobody checks. */
  public static MemoryBudget ofNode(long bytes, Path spillDirectory) {
    return ofNode(bytes, Volume.of(spillDirectory));
  }

  /**
   * Its cache has three quarters as much again of the heap, of which indexes may use two thirds,
   * and 16 times as much of the disk.
   */
  public static MemoryBudget ofNode(long bytes, Volume spillDirectory) {
    return ofNode(
        bytes,
        spillDirectory,
        new DerivedDataCache(
            bytes / 4 * 3, bytes / 2, bytes * 16, Duration.ofMinutes(1), System::nanoTime));
  }

  public static MemoryBudget ofNode(long bytes, Volume spillDirectory, DerivedDataCache cache) {
    return new MemoryBudget(null, new UserShare(), Quota.UNLIMITED, bytes, spillDirectory, cache);
  }

  /** The budget of one query, for all its tasks on this node. It always leaves some to others. */
  public MemoryBudget forQuery() {
    return forQuery(new UserShare(), Quota.UNLIMITED);
  }

  /** The same, within what this user's other queries leave of the quota. */
  public MemoryBudget forQuery(String name, Quota allowed) {
    return forQuery(users.computeIfAbsent(name, _ -> new UserShare()), allowed);
  }

  private MemoryBudget forQuery(UserShare share, Quota allowed) {
    return new MemoryBudget(
        this,
        share,
        allowed,
        Math.min(limit / 4 * 3, allowed.memoryBytes()),
        spillDirectory,
        cache);
  }

  /**
   * Says how to stop something that uses this query's budget, when another user needs the memory.
   * That must not block. Returns what to run once it has ended.
   */
  public Runnable whenPreempted(Consumer<SqlException> stop) {
    return killer.register(this, stop);
  }

  UserShare user() {
    return user;
  }

  /** An empty reservation. The purpose, such as "a hash join", appears in the error. */
  public MemoryReservation reserve(String purpose) {
    return new MemoryReservation(this, purpose);
  }

  /** The node's, which has a budget of its own beside this one. */
  public DerivedDataCache cache() {
    return cache;
  }

  public long limit() {
    return limit;
  }

  public long reserved() {
    return reserved.get();
  }

  /** Whether over half the node's budget is reserved, so that what can do without should. */
  public boolean isTight() {
    return node != null ? node.isTight() : reserved() > limit / 2;
  }

  /** The most that has been reserved at once. */
  public long peak() {
    return peak.get();
  }

  /** The bytes written to this budget's scratch files since the last call. */
  public long drainSpilledBytes() {
    return spilled.getAndSet(0);
  }

  /** An empty file, for what does not fit. The caller closes it. */
  public ScratchFile newScratchFile() {
    return new ScratchFile(spillDirectory, this::resizeFiles);
  }

  void resizeFiles(long bytes) {
    try {
      user.resizeFiles(bytes, quota, spillDirectory);
    } catch (SqlException noRoom) {
      crowdedOut = inFiles.get() < user.fileBytes() * (1 - CROWDING_SHARE);
      throw noRoom;
    }
    inFiles.addAndGet(bytes);
    spilled.addAndGet(Math.max(0, bytes));
  }

  /**
   * Whether the user's other queries held much of the room when a scratch file was last refused.
   */
  public boolean wasCrowdedOut() {
    return crowdedOut;
  }

  /** One for the node's cache, which outlives the query and is no user's. */
  public ScratchFile newCacheFile() {
    return new ScratchFile(spillDirectory, bytes -> spilled.addAndGet(Math.max(0, bytes)));
  }

  /** Takes bytes unless that would fill more than a share of this budget, or of the node's. */
  boolean take(long bytes, double share) {
    long total = reserved.addAndGet(bytes);
    double ofNode = total <= limit / 32 ? share : Math.min(share, SHARE_OF_LARGE_QUERIES);
    if (total <= limit * share && (node == null || takeFromNode(bytes, share, ofNode))) {
      if (total > peak.get()) {
        peak.accumulateAndGet(total, Math::max);
      }
      return true;
    }
    reserved.addAndGet(-bytes);
    return false;
  }

  private boolean takeFromNode(long bytes, double ofQuota, double ofNode) {
    if (!user.take(bytes, Math.min(quota.memoryBytes() * ofQuota, node.limit * SHARE_OF_A_USER))) {
      return false;
    } else if (node.take(bytes, ofNode)) {
      return true;
    }
    user.giveBack(bytes);
    return false;
  }

  /** Takes bytes that were refused, if only the node lacks them, and others must give them up. */
  boolean preempt(long bytes) {
    long ofUser = user.memoryBytes() + bytes;
    if (node == null || reserved() + bytes > limit || ofUser > quota.memoryBytes()) {
      return false;
    }
    long shortfall = node.reserved() + bytes - (long) (node.limit * SHARE_OF_LARGE_QUERIES);
    if (!killer.makeRoom(ofUser, shortfall, node.limit)) {
      return false;
    }
    giveBack(-bytes);
    peak.accumulateAndGet(reserved(), Math::max);
    return true;
  }

  /** What limits it, for an error message. */
  String describeLimit() {
    return limit == quota.memoryBytes()
        ? "geoquilt.memory_limit allows this user's queries %d kB together on a node"
            .formatted(limit >> 10)
        : "a query may have at most %d MiB on this node".formatted(limit >> 20);
  }

  void giveBack(long bytes) {
    reserved.addAndGet(-bytes);
    if (node != null) {
      user.giveBack(bytes);
      node.giveBack(bytes);
    }
  }
}
