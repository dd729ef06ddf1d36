package org.geoquilt.metadata;

import java.util.List;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * A lease with fencing: the right to change the catalog: one write in progress, or the controller's
 * term. It ends when it is closed, when a load commits under it, or when its node is cut off for
 * long. A change is fenced by its lease, so none takes effect after that, even if it was sent
 * before.
 */
public final class Lease implements AutoCloseable {
  private final Leases leases;
  private final long id;
  private final CatalogProto.Lease holder;
  private final List<String> paths;
  private volatile boolean ended;
  private volatile boolean lostCommit;

  Lease(Leases leases, long id, CatalogProto.Lease holder, List<String> paths) {
    this.holder = holder;
    this.leases = leases;
    this.id = id;
    this.paths = paths;
  }

  /** From the same sequence as {@link Catalog#newId}, so it may serve as the id of a part. */
  public long id() {
    return id;
  }

  /** False is final. True may be out of date already. */
  public boolean isHeld() {
    return !ended && leases.exists(this);
  }

  /**
   * Whether a commit under it was lost on its way. It never took effect, but a leader that was cut
   * off may have logged it, and a forced recovery may go on from that copy.
   */
  public boolean hasLostCommit() {
    return lostCommit;
  }

  void noteLostCommit() {
    lostCommit = true;
  }

  CatalogProto.Lease holder() {
    return holder;
  }

  /** The ephemeral entry that exists for as long as the lease does. */
  String path() {
    return paths.getFirst();
  }

  /** That one, and those that end with it. */
  List<String> paths() {
    return paths;
  }

  void markEnded() {
    ended = true;
  }

  /** Never fails: what cannot be given up now is given up as soon as it can. */
  @Override
  public void close() {
    if (!ended) {
      markEnded();
      leases.release(this);
    }
  }
}
