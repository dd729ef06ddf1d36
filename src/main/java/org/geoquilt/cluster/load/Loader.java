package org.geoquilt.cluster.load;

import java.util.List;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Change;
import org.geoquilt.catalog.Lease;
import org.geoquilt.catalog.Pin;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.storage.Volume;

/** Starts a gateway's loads. */
public final class Loader {
  private final Catalog catalog;
  private final RpcClient client;
  private final Preparation preparation;
  private final SpoolRoom room;

  /** Loads that outgrow their share of the heap are spooled in the scratch directory. */
  public Loader(Catalog catalog, RpcClient client, Preparation preparation, Volume scratch) {
    this.catalog = catalog;
    this.client = client;
    this.preparation = preparation;
    room = new SpoolRoom(scratch);
  }

  /**
   * Starts a load that reads this snapshot, which the caller keeps pinned until it is closed. The
   * label, which may be null, is what {@code system.loads} shows while it runs.
   */
  public Load begin(Snapshot snapshot, String label) {
    return new Load(catalog, snapshot, label, preparation, new RpcCourier(client), room);
  }

  /**
   * Commits {@link Append}s as one load, unless its label, which may be null, has been committed
   * before. It is how many writers make one atomic load.
   *
   * @param tables each source, followed by its target
   */
  public void append(List<String> tables, String label) {
    List<Append> appends = Append.pairs(tables);
    try (Pin pin = catalog.pin();
        Lease lease = catalog.openLoad(label)) {
      if (catalog.load(label).isEmpty()) {
        Snapshot seen = pin.snapshot();
        long rows = appends.stream().mapToLong(append -> append.rows(seen)).sum();
        catalog.commit(
            lease, label, rows, head -> new Change(Append.applyAll(appends, seen, head)));
      }
    }
  }
}
