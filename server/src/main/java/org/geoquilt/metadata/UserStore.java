package org.geoquilt.metadata;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.audit.AuditLog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.CommitAttempt;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.security.Secrets;

/**
 * A cache with a validation stamp: the cluster's accounts, and this node's copy of them. They are
 * outside the versions, since no snapshot may keep a right alive. A small stamp beside them tells
 * whether they have changed.
 */
public final class UserStore {
  static final String STAMP = CatalogEntries.path(CatalogEntries.NOTES, "users-stamp");
  private static final String ACCOUNTS = CatalogEntries.path(CatalogEntries.NOTES, "users");

  /** A login waits this long for the catalog, and then goes by the copy. */
  private static final Duration WAIT_LIMIT = Duration.ofSeconds(8);

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final HeadAndStamp pinned;
  private final ReentrantLock catchingUp = new ReentrantLock(true);
  private final AtomicLong roundsBegun = new AtomicLong();
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private volatile long lastRoundDone;

  /** When the catalog last said that the copy is current. */
  private volatile long confirmedNanos = System.nanoTime();

  private volatile Stamped copy = new Stamped("", new RoleGraph(Accounts.none()));

  private record Stamped(String stamp, RoleGraph roles, long readNanos) {
    Stamped(String stamp, RoleGraph roles) {
      this(stamp, roles, System.nanoTime());
    }
  }

  UserStore(CatalogEntries entries, VersionReader versions, HeadAndStamp pinned) {
    this.entries = entries;
    this.versions = versions;
    this.pinned = pinned;
  }

  /** As this node last read them. It never waits. */
  public Accounts known() {
    return copy.roles.accounts();
  }

  /** Returns the memberships among those. It is another object whenever they have changed. */
  public RoleGraph roles() {
    return copy.roles;
  }

  /** Returns for how long the copy may have missed a change, because the catalog gave no answer. */
  public Duration staleness() {
    return Duration.ofNanos(System.nanoTime() - confirmedNanos);
  }

  /** Returns the stamp of the copy, if there is one and it has not changed for so long. */
  Optional<String> stampOlderThan(Duration age) {
    return Optional.of(copy)
        .filter(own -> !own.stamp.isEmpty() && System.nanoTime() - own.readNanos > age.toNanos())
        .map(Stamped::stamp);
  }

  /** Does as {@link #refresh} after {@link Catalog#pin()}, which has read the stamp already. */
  public void refreshAfterPin() {
    if (pinned.stamp().equals(Optional.of(copy.stamp))) {
      confirmedNanos = System.nanoTime();
    } else {
      refresh();
    }
  }

  /** Reads them again. After a pin, that shows every change that ended before the pin began. */
  public void refresh() {
    if (stamp().filter(stamp -> !stamp.equals(copy.stamp)).isPresent()) {
      if (versions.highestSeen() > 0) {
        versions.head(); // Throws if the catalog went back, and these are not its users.
      }
      reread();
      // Other sessions listen, and would take this caller's cancellation for a lost right.
      Checkpoint.during(
          () -> {},
          () -> {
            listeners.forEach(Runnable::run);
            return null;
          });
    }
    confirmedNanos = System.nanoTime();
  }

  /**
   * Reads the very latest, but leaves the copy as it is if the catalog does not answer soon. That
   * may take a write, so all who arrive during one share the next.
   *
   * @return whether the copy now shows every change that ended before this call
   */
  public boolean refreshIfPossible() {
    long begunBefore = roundsBegun.get();
    FutureTask<Void> round = new FutureTask<>(() -> catchUp(begunBefore), null);
    Thread.startVirtualThread(round);
    try {
      Uninterruptibles.getUninterruptibly(round, WAIT_LIMIT);
    } catch (TimeoutException _) {
      // It goes on by itself, and the listeners hear of what it finds.
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(failure.getCause());
      throw new IllegalStateException(failure);
    }
    return lastRoundDone > begunBefore;
  }

  private void catchUp(long begunBefore) {
    catchingUp.lock();
    try {
      if (entries.store().session() != 0
          && roundsBegun.compareAndSet(begunBefore, begunBefore + 1)) {
        CatalogEntries.retryUntil(() -> entries.store().tryCatchUp() || entries.catchUp());
        refresh();
        lastRoundDone = begunBefore + 1;
      }
    } catch (SqlException failure) {
      if (failure.state() != SqlState.UNAVAILABLE) {
        throw failure;
      }
    } finally {
      catchingUp.unlock();
    }
  }

  private Optional<String> stamp() {
    return entries.store().read(STAMP).map(UserStore::stampIn);
  }

  static String stampIn(MetadataStore.Entry entry) {
    return EntryFormat.decode(STAMP, entry.data(), CatalogProto.AccountsStamp.parser()).getRandom();
  }

  private synchronized void reread() {
    entries
        .value(ACCOUNTS, CatalogProto.Accounts.parser())
        .ifPresent(
            read ->
                copy = new Stamped(read.getStamp(), new RoleGraph(AccountMessages.accounts(read))));
  }

  /** Runs the listener, which must not block, whenever the copy changes. Returns its removal. */
  public Runnable listen(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Makes the first administrator, unless there are users. Only then is the password asked for. */
  public void bootstrap(Supplier<ScramVerifier> verifier) {
    CatalogEntries.retryUntil(
        () ->
            stamp().isPresent()
                || entries.apply(
                    operations(Optional.empty(), Accounts.none().readmit(verifier.get()))));
  }

  /**
   * Changes them at once. {@code decide} is given the latest, again whenever another writer came
   * first, and may throw to give up.
   *
   * @throws SqlException 08007 if the outcome is unknown; after any other, nothing has changed
   */
  public void update(String author, String role, UnaryOperator<Accounts> decide) {
    CatalogEntries.retryUntil(
        () -> entries.catchUp() && tryUpdate(new AccountChanges(author, role), decide));
  }

  /** Makes a change that no user asked for, such as that of {@code reset-password}. */
  public void update(UnaryOperator<Accounts> decide) {
    update("", "", decide);
  }

  private boolean tryUpdate(AccountChanges audit, UnaryOperator<Accounts> decide) {
    Optional<CatalogEntries.Read<CatalogProto.Accounts>> old =
        entries.read(ACCOUNTS, CatalogProto.Accounts.parser());
    Accounts before =
        old.map(read -> AccountMessages.accounts(read.value())).orElseGet(Accounts::none);
    Accounts next = decide.apply(before);
    List<StoreOperation> steps =
        new ArrayList<>(operations(old.map(CatalogEntries.Read::revision), next));
    steps.addAll(AuditLog.store(audit.between(before, next)));
    // Nothing may stop reset-password, which has no author, from putting the administrator back.
    Set<String> roles =
        audit.author().isEmpty() ? Set.of() : RoleReferences.createdOrDropped(before, next);
    if (!roles.isEmpty()) {
      return tryWithVersion(head -> RoleReferences.after(roles, before, next, head), steps);
    }
    return switch (entries.store().apply(steps)) {
      case APPLIED -> true;
      case REFUSED -> false;
      case UNKNOWN ->
          throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "the connection to the catalog broke while the users were being changed",
              "See in pg_roles whether they were, or repeat the change.",
              null);
    };
  }

  /**
   * Makes the steps part of a commit. Every commit replaces the head, so each other one either
   * comes before the decision, or decides again and sees the new users.
   */
  private boolean tryWithVersion(UnaryOperator<Snapshot> decide, List<StoreOperation> steps) {
    CatalogEntries.Read<CatalogProto.Root> head = versions.head();
    Snapshot next = decide.apply(versions.load(head.value()).snapshot());
    return new CommitAttempt(entries, versions, head, new CatalogChange(next))
        .send(() -> {}, steps)
        .isPresent();
  }

  private List<StoreOperation> operations(Optional<Integer> revision, Accounts next) {
    CatalogProto.AccountsStamp stamp =
        CatalogProto.AccountsStamp.newBuilder().setRandom(Secrets.random()).build();
    byte[] accounts = CatalogEntries.encode(AccountMessages.message(stamp.getRandom(), next));
    return revision.isPresent()
        ? List.of(
            new StoreOperation.Replace(ACCOUNTS, accounts, revision.get()),
            new StoreOperation.Replace(
                STAMP,
                CatalogEntries.encode(stamp),
                entries.store().read(STAMP).orElseThrow().revision()))
        : List.of(
            new StoreOperation.Create(ACCOUNTS, accounts, false),
            new StoreOperation.Create(STAMP, CatalogEntries.encode(stamp), false));
  }
}
