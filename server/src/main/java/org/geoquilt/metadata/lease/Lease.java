package org.geoquilt.metadata.lease;

import java.util.List;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * A lease with fencing: the right to change the catalog, for one write in progress or for the
 * controller's term. It ends when it is closed, when a load commits under it, or when its node is
 * cut off for long: after its session, or for a gateway's load once the controller has given that
 * gateway up. A change is fenced by its lease, so none takes effect after that, even if it was sent
 * before.
 *
 * <p>A deferred lease is stored only when its id or its entry is first needed, or when it has been
 * open for a second or two. Most small loads end before that, and so cost the catalog no write.
 * Until it has given out an id, nothing depends on it, so it outlives the node's session.
 */
public final class Lease implements AutoCloseable {
  /**
   * How a lease is stored.
   *
   * @param ids how many ids in a row were taken with it, its own being the first
   * @param paths its entries, which end together
   */
  record Stored(long id, int ids, CatalogProto.Lease holder, List<String> paths) {}

  private final Leases leases;
  private final String label;

  /** The node's session with the store when a deferred lease began, or 0 if that is not known. */
  private volatile long session;

  private volatile Stored stored;
  private volatile boolean ended;
  private volatile boolean lostCommit;
  private int usedIds;
  private boolean hasGivenId;

  Lease(Leases leases, Stored stored) {
    this(leases, null, 0);
    this.stored = stored;
  }

  /** Creates a deferred lease. */
  Lease(Leases leases, String label, long session) {
    this.leases = leases;
    this.label = label;
    this.session = session;
  }

  private Stored stored() {
    if (stored == null) {
      storeIfOpen();
    }
    if (stored == null) {
      throw Leases.lost();
    }
    return stored;
  }

  /** Returns it as it is stored, for a caller that will rely on its ids. */
  private synchronized Stored storedForUse() {
    renewIfUnused();
    Stored own = stored();
    hasGivenId = true;
    return own;
  }

  /** Its load may have read commits that a forced recovery has lost, and must then end. */
  private synchronized void renewIfUnused() {
    if (!ended
        && !hasGivenId
        && leases.hasLeft(session)
        && !(stored != null && stored.holder().hasOwner() && leases.exists(this))
        && leases.followsAllRecoveries(stored == null ? 0 : stored.id())) {
      stored = null;
      session = leases.session();
      leases.deferAgain(this);
    }
  }

  /** Stores a deferred lease, unless it has ended. */
  synchronized void storeIfOpen() {
    if (stored == null && !ended) {
      stored = leases.openWrite(label, true, 1).stored;
      leases.stopDeferring(this);
      if (!leases.hasLeft(session)) {
        return;
      } else if (leases.followsAllRecoveries(0)) {
        session = leases.session();
      } else {
        close();
      }
    }
  }

  /** From the same sequence as {@code Catalog.newId}. */
  public long id() {
    return storedForUse().id();
  }

  /** Returns the id after those that were taken with it. */
  public long endOfIds() {
    return stored().id() + stored().ids();
  }

  /** Whether nobody took an id between those of the earlier lease and its own. */
  public boolean follows(Lease earlier) {
    return stored().id() == earlier.endOfIds();
  }

  /** Returns an id for a part. Those that were taken with the lease cost no further write. */
  public long newPartId() {
    Stored own = storedForUse();
    return usedIds < own.ids() ? own.id() + usedIds++ : leases.takeIds(1);
  }

  /**
   * Returns the first of so many ids, which are less than all that {@link #newPartId} will give.
   */
  public long newIds(long count) {
    usedIds = storedForUse().ids();
    return leases.takeIds(count);
  }

  /** False is final once it has given out an id. True may be out of date already. */
  public boolean isHeld() {
    renewIfUnused();
    return !ended && (stored == null ? !leases.hasLeft(session) : leases.exists(this));
  }

  /** Says that its load is about to end, so that age alone no longer stores a deferred lease. */
  public void expectEnd() {
    leases.stopDeferring(this);
  }

  /**
   * Whether a commit under it was lost on its way. It never took effect, but a leader that was cut
   * off may have logged it, and a forced recovery may go on from that copy.
   */
  public boolean hasLostCommit() {
    return lostCommit;
  }

  public void noteLostCommit() {
    lostCommit = true;
  }

  /** The label of a deferred lease's load, or null. */
  public String label() {
    return label;
  }

  CatalogProto.Lease holder() {
    return stored().holder();
  }

  /** The entry that exists for as long as the lease does. */
  public String path() {
    return paths().getFirst();
  }

  /** That one, and those that end with it. */
  List<String> paths() {
    return stored().paths();
  }

  public void markEnded() {
    ended = true;
  }

  /** Never fails: what cannot be given up now is given up as soon as it can. */
  @Override
  public synchronized void close() {
    if (!ended) {
      markEnded();
      leases.stopDeferring(this);
      if (stored != null) {
        leases.release(this);
      }
    }
  }
}
