package org.geoquilt.metadata;

import com.google.common.collect.TreeMultiset;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.runtime.Checkpoint;

/**
 * Hazard pointers: one node's pins, which the metadata store sees as one entry. It lists the
 * versions that are held, and one from which on any may be. So an old pin keeps its own snapshot,
 * and not all that came after it.
 *
 * <p>The entry is written before the head is read. That order makes garbage collection safe:
 * whoever reads the head and then the entries either sees this entry, or saw a head no newer than
 * the one pinned. A busy gateway leaves the open end in place as a low-water mark, and advances it
 * in the background. Its pins then write nothing: the store catches up, which makes the read of the
 * head linearizable. If it cannot, writing the entry does the same.
 *
 * <p>A few such rounds run at once, so that a pin seldom waits for one that began too early for it.
 * All who arrive while no more may begin share the next. See journal/pins-in-one-round-trip.md.
 */
final class SnapshotPins {
  private static final long NONE = Long.MAX_VALUE;

  /** Every round writes them, so the later ones are left to the open end. */
  private static final int MOST_LISTED = 256;

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final String path = CatalogEntries.path(CatalogEntries.PINS, UUID.randomUUID());

  /** With 160 pins a second, so many are enough for round trips of 25 ms. */
  static final int ROUNDS_AT_ONCE = 8;

  /** It is fair, so that nobody waits for more than the rounds that are under way. */
  private final Semaphore rounds = new Semaphore(ROUNDS_AT_ONCE, true);

  /** Held while the entry is written. */
  private final ReentrantLock writing = new ReentrantLock(true);

  /** The versions that are being read, each for all the rounds that have found it. */
  private final Map<CatalogProto.Root, CompletableFuture<Snapshot>> loading =
      new ConcurrentHashMap<>();

  private final TreeMultiset<Long> held = TreeMultiset.create();

  /** For each round under way, a version that its head will not be older than. */
  private final TreeMultiset<Long> floors = TreeMultiset.create();

  /** The store's entry covers all versions from this one on, even while it is being replaced. */
  private long coveredFrom = NONE;

  /** The session in which it does. */
  private long coveringSession;

  /** Whether the last round had to write. Rounds then run one at a time, and share their writes. */
  private volatile boolean needsWrites;

  private Round next = new Round();
  private Published published = new Published(entry(NONE), 0);

  private final HeadAndStamp latest;

  /** Whether the store has caught up without a write since the entry was last maintained. */
  private volatile boolean keepsOpenEnd;

  private record Published(CatalogProto.Pins entry, long session) {}

  /** The versions that any node has pinned or will pin: some, and all from one on. */
  record Pinned(Set<Long> some, long allFrom) {
    long oldest() {
      return some.stream().reduce(allFrom, Math::min);
    }

    boolean includes(long version) {
      return version >= allFrom || some.contains(version);
    }
  }

  /**
   * The thread that joins a round first runs it. The others wait for its end, and not for the lock:
   * if that passed from each to the next, a busy machine would serve one for each turn of its
   * scheduler.
   */
  private static final class Round {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    Thread leader;
    int waiting;
    Snapshot snapshot;
    RuntimeException failure;
  }

  SnapshotPins(CatalogEntries entries, VersionReader versions, HeadAndStamp latest) {
    this.entries = entries;
    this.versions = versions;
    this.latest = latest;
  }

  SnapshotPin pin() {
    Round round = join();
    if (round.leader.equals(Thread.currentThread())) {
      lead(round);
    }
    round.ended.join();
    if (round.failure != null) {
      throw round.failure;
    } else if (round.snapshot == null) {
      // The leader ran out of memory or stack, which need not happen to this thread.
      return pin();
    }
    return new SnapshotPin(round.snapshot, () -> release(round.snapshot.version()));
  }

  private void lead(Round round) {
    int permits = needsWrites ? ROUNDS_AT_ONCE : 1;
    rounds.acquireUninterruptibly(permits);
    try {
      // Others wait for this round, so it must not end with its leader's cancellation.
      Checkpoint.during(
          () -> {},
          () -> {
            run(round);
            return null;
          });
    } finally {
      rounds.release(permits);
      closeToNewcomers(round);
      round.ended.complete(null);
    }
  }

  /**
   * An older version, if some node has it pinned or may be about to. That pin must last until this
   * returns; if it does not, the new one is as good as that of a node that was cut off.
   */
  Optional<SnapshotPin> pin(long version) {
    writing.lock();
    try {
      // The write makes the reads that follow it linearizable.
      publish(NONE);
      long head = versions.head().value().getVersion();
      if (version > head || !anywhere(head).includes(version)) {
        return Optional.empty();
      }
      publish(version);
      Snapshot snapshot =
          versions.load(versions.root(version).orElseThrow(VersionReader::forgotten)).snapshot();
      synchronized (this) {
        held.add(version);
      }
      return Optional.of(new SnapshotPin(snapshot, () -> release(version)));
    } finally {
      writing.unlock();
    }
  }

  private synchronized Round join() {
    if (next.waiting++ == 0) {
      next.leader = Thread.currentThread();
    }
    return next;
  }

  private synchronized void closeToNewcomers(Round round) {
    if (next.equals(round)) {
      next = new Round();
    }
  }

  private void run(Round round) {
    closeToNewcomers(round);
    long floor;
    long session;
    synchronized (this) {
      floor = versions.highestSeen();
      floors.add(floor);
      session = coveredFrom <= floor ? coveringSession : 0;
    }
    try {
      round.snapshot = load(readHead(floor, session));
      synchronized (this) {
        held.add(round.snapshot.version(), round.waiting);
      }
    } catch (RuntimeException e) {
      round.failure = e;
    } finally {
      synchronized (this) {
        floors.remove(floor);
      }
    }
  }

  /** The session is that in which the entry covered the floor before this call, or 0. */
  private CatalogProto.Root readHead(long floor, long session) {
    Optional<CatalogProto.Root> head = latest.tryReadLatest();
    needsWrites = head.isEmpty();
    if (head.isPresent()) {
      keepsOpenEnd = true;
    }
    return head.filter(_ -> session != 0 && session == entries.store().session())
        .orElseGet(() -> latest.readAfter(() -> publish(floor)));
  }

  private Snapshot load(CatalogProto.Root head) {
    CompletableFuture<Snapshot> own = new CompletableFuture<>();
    CompletableFuture<Snapshot> other = loading.putIfAbsent(head, own);
    Snapshot shared = other == null ? null : other.join();
    if (shared != null) {
      return shared;
    }
    Snapshot loaded = null;
    try {
      loaded = versions.load(head).snapshot();
      return loaded;
    } finally {
      // After a failure, each of the others finds its own error.
      loading.remove(head, own);
      own.complete(loaded);
    }
  }

  private synchronized void release(long version) {
    held.remove(version);
  }

  /** No entry leaves out what a round that is under way may find. */
  private synchronized CatalogProto.Pins entry(long wantedFrom) {
    long allFrom =
        floors.isEmpty() ? wantedFrom : Math.min(wantedFrom, floors.firstEntry().getElement());
    CatalogProto.Pins.Builder entry = CatalogProto.Pins.newBuilder().setAllFrom(allFrom);
    for (long version : held.elementSet().headSet(allFrom)) {
      if (entry.getVersionsCount() == MOST_LISTED) {
        entry.setAllFrom(version);
        break;
      }
      entry.addVersions(version);
    }
    return entry.setFloor(entry.getVersionsCount() > 0 ? entry.getVersions(0) : allFrom).build();
  }

  private void publish(long allFrom) {
    writing.lock();
    try {
      CatalogProto.Pins entry;
      synchronized (this) {
        entry = entry(allFrom);
        coveredFrom = Math.max(coveredFrom, entry.getAllFrom());
      }
      long owner = published == null ? 0 : published.session;
      // Until the write is known to be done, the metadata store may hold either entry.
      published = null;
      published = new Published(entry, entries.putEphemeral(path, entry, owner));
      synchronized (this) {
        coveredFrom = entry.getAllFrom();
        coveringSession = published.session;
      }
    } finally {
      writing.unlock();
    }
  }

  /**
   * Narrows the entry to what is or will soon be held, and restores it after a session was lost.
   */
  void maintain() {
    if (!writing.tryLock()) {
      return;
    }
    try {
      long allFrom = keepsOpenEnd ? versions.highestSeen() : NONE;
      CatalogProto.Pins entry = entry(allFrom);
      keepsOpenEnd = false;
      if (published == null
          || !published.entry.equals(entry)
          || (entry.getFloor() != NONE && published.session != entries.store().session())) {
        publish(allFrom);
      }
    } finally {
      writing.unlock();
    }
  }

  /** Given a head that was read before. */
  Pinned anywhere(long head) {
    Set<Long> some = new HashSet<>();
    long allFrom = head;
    for (CatalogProto.Pins entry :
        entries.values(CatalogEntries.PINS, CatalogProto.Pins.parser())) {
      some.addAll(entry.getVersionsList());
      allFrom = Math.min(allFrom, entry.hasAllFrom() ? entry.getAllFrom() : entry.getFloor());
    }
    return new Pinned(some, allFrom);
  }
}
