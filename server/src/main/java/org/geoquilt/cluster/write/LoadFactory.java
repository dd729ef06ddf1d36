package org.geoquilt.cluster.write;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.TransactionLocks;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.disk.Volume;

/** Starts a gateway's loads. */
public final class LoadFactory {
  private final Catalog catalog;
  private final RpcClient client;
  private final LoadPreparation preparation;
  private final SortSpace room;
  private final RpcCommitters committers;
  private final RpcLockServers lockServers;
  private final CommitterLocator locator;

  /** Loads that outgrow their share of the heap spill to the scratch directory. */
  public LoadFactory(
      Catalog catalog, RpcClient client, LoadPreparation preparation, Volume scratch) {
    this.catalog = catalog;
    this.client = client;
    this.preparation = preparation;
    room = new SortSpace(scratch);
    Map<String, Long> openBytes = new ConcurrentHashMap<>();
    EpochCommitter own =
        new EpochCommitter(catalog, preparation, () -> new EpochTransport(client, openBytes), room);
    locator = new CommitterLocator(catalog.members(), "small loads");
    committers = new RpcCommitters(locator, client, new EpochQueue(own));
    lockServers = new RpcLockServers(client, catalog.members());
  }

  /** Lets the gateway of this name share one committer of small loads with the others. */
  public void serveOn(RpcServer server, String name) {
    committers.serveOn(server);
    lockServers.serveOn(server, name);
    locator.setSelf(name);
  }

  /** Returns the locks of a new transaction, which the committer's gateway keeps. */
  public TransactionLocks newLocks() {
    return new TransactionLocks(lockServers::current);
  }

  /**
   * Starts a load that reads this snapshot, which the caller keeps pinned until it is closed. The
   * label, which may be null, is what {@code system.loads} shows while it runs.
   */
  public Load begin(Snapshot snapshot, String label) {
    return new Load(
        catalog, snapshot, label, preparation, new RpcTransport(client), room, committers);
  }

  /**
   * Commits {@link TableAppend}s as one load. It is how many writers make one atomic load.
   *
   * @param tables each source, followed by its target
   * @param checkpoint called while the workers are asked; it throws to stop waiting
   * @throws SqlException 23G01 if the request's label has committed
   */
  public void append(List<Table> tables, LoadRequest request, Runnable checkpoint) {
    List<TableAppend> appends = TableAppend.pairs(tables);
    try (SnapshotPin _ = catalog.pin();
        Lease lease = catalog.openLoad(request.label())) {
      catalog.checkNotCommitted(request.label());
      List<Table> sources = appends.stream().map(TableAppend::source).toList();
      List<Long> targets = appends.stream().map(append -> append.target().oid()).toList();
      requireStored(sources, checkpoint);
      catalog.commit(
          lease,
          request.withTables(targets).withRows(sources.stream().mapToLong(Table::rows).sum()),
          head -> new CatalogChange(TableAppend.applyAll(appends, head)));
    }
  }

  private void requireStored(List<Table> sources, Runnable checkpoint) {
    try (Transport transport = new RpcTransport(client)) {
      new QuorumWriter(catalog, transport)
          .requireStored(sources.stream().map(Table::id).collect(toSet()), checkpoint);
    }
  }
}
