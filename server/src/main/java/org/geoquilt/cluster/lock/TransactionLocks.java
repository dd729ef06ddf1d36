package org.geoquilt.cluster.lock;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The locks of one transaction, at its gateway. A statement {@linkplain #acquire acquires} locks
 * once for each attempt, and then {@linkplain #settle settles} on the last ones.
 *
 * <p>A transaction that has too many pays for that itself, by lock escalation: it locks all rows of
 * the table instead. Keys are not escalated, since bulk loads of one table would then wait for each
 * other. It waits for further keys, but does not keep them.
 *
 * <p>One thread at a time calls the public methods.
 */
public final class TransactionLocks implements AutoCloseable {
  /** A transaction may lock so many items of a space singly, however many others have. */
  private static final int ASSURED_ITEMS = 1 << 10;

  private static final AtomicInteger SERIALS =
      new AtomicInteger(ThreadLocalRandom.current().nextInt());

  private final LockService service;

  /** Its upper half is the session's random number, so a waiter can tell for whom it waits. */
  private final long id;

  /** The transactions for which it waited when the keeper last answered. */
  private List<Long> blockers = List.of();

  /** The granted claims by their numbers. Other threads read it, under this object's monitor. */
  private final NavigableMap<Integer, LockClaim> held = new TreeMap<>();

  private final Multiset<LockSpace> weights = HashMultiset.create();
  private final Multiset<LockSpace> wholeSpaces = HashMultiset.create();

  /** The number of the next claim. */
  private int next;

  /** The claims from this number on belong to the statement at hand. */
  private int unsettledFrom;

  /** Of those, the ones from this number on end with the statement. */
  private int momentaryFrom;

  /**
   * The rows of the statement's first attempt, if their new ids are unknown. Later attempts lock
   * them too. Otherwise all who wait for the old ids would wake, and run again after every commit.
   */
  private List<LockClaim> uncertainRows = List.of();

  private long version = LockRelease.UNCHANGED;
  private Map<Long, RowSuccessors> successors = Map.of();

  TransactionLocks(int session, LockService service) {
    id = ((long) session << Integer.SIZE) | Integer.toUnsignedLong(SERIALS.incrementAndGet());
    this.service = service;
  }

  long id() {
    return id;
  }

  /** Tells the checkpoint of {@link #acquire} the numbers of the sessions for which it waits. */
  public List<Integer> blockingSessions() {
    return blockers.stream().map(other -> (int) (other >> Integer.SIZE)).sorted().toList();
  }

  /**
   * Waits for locks, in place of any that are not settled. So a statement that restarts never waits
   * while it holds rows, which could close a cycle among clients that all lock in one order.
   *
   * @param lasting are held until the transaction ends
   * @param momentary are held until the statement settles
   * @param snapshot the version that the statement has read
   * @param checkpoint called while it waits; it throws to stop waiting
   * @throws SqlException 40P01 if the wait would never end
   */
  public LockOutcome.Grant acquire(
      List<LockClaim> lasting, List<LockClaim> momentary, long snapshot, Runnable checkpoint) {
    forget(unsettledFrom);
    List<LockClaim> claims = new ArrayList<>();
    List<LockClaim> brief = new ArrayList<>(needed(momentary));
    for (LockClaim claim : needed(lasting)) {
      if (hasRoomFor(claim)) {
        claims.add(claim);
      } else if (claim.space().isOfRows()) {
        claims.add(LockClaim.ofAllRows(claim.space().table()));
      } else {
        brief.add(claim);
      }
    }
    if (!claims.isEmpty()) {
      needed(uncertainRows).stream().filter(this::hasRoomFor).forEach(claims::add);
    }
    claims.addAll(brief);
    if (claims.isEmpty()) {
      releaseFrom(unsettledFrom);
      return new LockOutcome.Unchanged();
    }
    try {
      service.contend(
          id,
          claims.stream()
              .filter(claim -> claim.space().kind() == LockSpace.Kind.APPENDS && claim.whole())
              .map(claim -> claim.space().table())
              .toList());
      LockOutcome.Grant grant = await(claims, snapshot, checkpoint);
      momentaryFrom = next - brief.size();
      if (grant instanceof LockOutcome.Uncertain && uncertainRows.isEmpty()) {
        uncertainRows =
            lasting.stream().filter(claim -> claim.space().isOfRows() && !claim.whole()).toList();
      }
      return grant;
    } catch (RuntimeException stopped) {
      releaseFrom(unsettledFrom);
      throw stopped;
    }
  }

  /**
   * Shares a table's {@linkplain LockClaim#ofAppends appends} if that needs no call to the keeper;
   * {@link #covers} then tells. No lock may be unsettled.
   */
  public void shareByFastPath(long table) {
    LockClaim claim = LockClaim.ofAppends(table, false);
    if (!covers(claim) && service.tryShare(this, table, () -> record(next, List.of(claim)))) {
      next++;
      unsettledFrom = next;
      momentaryFrom = next;
    }
  }

  /** Whether some transaction may hold up the table's appends, or want to. It calls nobody. */
  public boolean isContended(long table) {
    return service.isContended(table);
  }

  private List<LockClaim> needed(List<LockClaim> claims) {
    return claims.stream().filter(claim -> !claim.isEmpty() && !covers(claim)).toList();
  }

  /** Whether it has a lock on a table, or on all of its rows, that makes the claim needless. */
  public boolean covers(LockClaim claim) {
    return wholeSpaces.contains(claim.space())
        || (claim.isShared() && weights.contains(claim.space()));
  }

  private boolean hasRoomFor(LockClaim claim) {
    int total = weights.count(claim.space()) + claim.weight();
    return total <= ASSURED_ITEMS
        || (total <= LockClaim.MAX_ITEMS && service.hasRoomFor(claim.weight()));
  }

  private LockOutcome.Grant await(List<LockClaim> claims, long snapshot, Runnable checkpoint) {
    while (true) {
      int first = next;
      next += claims.size();
      Runnable onGrant = () -> record(first, claims);
      LockRequest request = new LockRequest(id, unsettledFrom, first, claims, snapshot);
      LockOutcome outcome = service.ask(this, new LockProtocol.Acquire(request), onGrant);
      while (outcome instanceof LockOutcome.Waiting waiting) {
        blockers = waiting.blockers();
        checkpoint.run();
        outcome = service.ask(this, new LockProtocol.Await(id, first), onGrant);
      }
      if (outcome instanceof LockOutcome.Grant grant) {
        return grant;
      } else if (outcome instanceof LockOutcome.Deadlock) {
        throw new SqlException(
            SqlState.DEADLOCK_DETECTED,
            "deadlock detected",
            "This transaction and another each wait for a row or key that the other has locked."
                + " Roll back, and run the transaction again.",
            null);
      }
      forget(unsettledFrom);
      blockers = List.of();
      checkpoint.run();
    }
  }

  /** Keeps the lasting locks of the last {@link #acquire}, and releases its momentary ones. */
  public void settle() {
    releaseFrom(momentaryFrom);
  }

  /** Returns what releases all the locks that are taken from now on. */
  public Runnable savepoint() {
    int from = next;
    return () -> releaseFrom(from);
  }

  /** Gives up all its locks, and leaves any conflict to the commit. */
  public void releaseAll() {
    releaseFrom(0);
  }

  private void releaseFrom(int from) {
    forget(from);
    unsettledFrom = next;
    momentaryFrom = next;
    uncertainRows = List.of();
    if (from < next) {
      service.release(LockRelease.ofClaims(id, from, next));
    }
  }

  private synchronized void record(int first, List<LockClaim> claims) {
    int number = first;
    for (LockClaim claim : claims) {
      held.put(number++, claim);
      weights.add(claim.space(), claim.weight());
      wholeSpaces.add(claim.space(), claim.whole() ? 1 : 0);
      service.count(claim.weight());
    }
  }

  private synchronized void forget(int from) {
    Collection<LockClaim> claims = held.tailMap(from).values();
    for (LockClaim claim : claims) {
      weights.remove(claim.space(), claim.weight());
      wholeSpaces.remove(claim.space(), claim.whole() ? 1 : 0);
      service.count(-claim.weight());
    }
    claims.clear();
  }

  synchronized HeldLocks held() {
    return new HeldLocks(id, Map.copyOf(held));
  }

  synchronized int claimCount() {
    return held.size();
  }

  /** Says that the transaction has committed, and which ids its updated rows have, by table. */
  public void noteCommit(long committedVersion, Map<Long, RowSuccessors> updatedRows) {
    version = committedVersion;
    successors = updatedRows;
  }

  /** Says that the transaction may have committed. */
  public void noteDoubt() {
    version = LockRelease.IN_DOUBT;
  }

  @Override
  public void close() {
    // The keeper may not know of shared locks, and would then doubt every row after this commit.
    boolean onlyShares = !held.isEmpty() && held.values().stream().allMatch(LockClaim::isShared);
    service.release(
        LockRelease.atEnd(id, onlyShares ? LockRelease.UNCHANGED : version, successors));
    forget(0);
  }
}
