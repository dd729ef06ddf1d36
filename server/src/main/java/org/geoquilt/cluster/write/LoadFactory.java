package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.lock.CommitterElection;
import org.geoquilt.cluster.write.committer.CommitterThread;
import org.geoquilt.cluster.write.committer.EpochCommitter;
import org.geoquilt.cluster.write.committer.RpcCommitters;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.LoadPreparation;
import org.geoquilt.cluster.write.load.SortSpace;
import org.geoquilt.cluster.write.load.Turn;
import org.geoquilt.cluster.write.load.TurnHolder;
import org.geoquilt.cluster.write.quorum.EpochTransport;
import org.geoquilt.cluster.write.quorum.RpcTransport;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.disk.Volume;

/** Starts a gateway's loads. */
public final class LoadFactory {
  private record Unlisted(List<String> labels) {}

  private static final RpcMethod.Unary<EmptyMessage, Unlisted> UNLISTED =
      new RpcMethod.Unary<>("load/Unlisted", EmptyMessage.class, Unlisted.class);

  private static final Duration LISTING_LIMIT = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final RpcClient client;
  private final LoadPreparation preparation;
  private final SortSpace room;
  private final RpcCommitters committers;

  /** The name of this gateway, or null while it does not serve. */
  private volatile String self;

  /** Loads that outgrow their share of the heap spill to the scratch directory. */
  public LoadFactory(
      Catalog catalog, RpcClient client, LoadPreparation preparation, Volume scratch) {
    this.catalog = catalog;
    this.client = client;
    this.preparation = preparation;
    room = new SortSpace(scratch);
    Map<String, Long> openBytes = new ConcurrentHashMap<>();
    EpochCommitter own =
        new EpochCommitter(
            catalog,
            preparation,
            () -> new EpochTransport(client, openBytes),
            room,
            System::nanoTime,
            Thread::startVirtualThread);
    committers = new RpcCommitters(new CommitterThread(own).schedule());
  }

  /** Lets the gateway of this name share one committer with the others. */
  public void serveOn(RpcServer server, String name, CommitterElection election) {
    committers.serveOn(server, name, election);
    server.serve(UNLISTED, _ -> new Unlisted(catalog.loadRecords().unlisted()));
    self = name;
  }

  /** Commits a change that has no rows, such as a named snapshot, in a turn of its own. */
  public void commit(LoadRequest request, Function<Snapshot, CatalogChange> decide) {
    try (Lease lease = catalog.openLoad(request.label());
        TurnHolder turn =
            new TurnHolder(committers, preparation, Turn.Scope.NONE, System::nanoTime)) {
      preparation.yieldToCutover();
      catalog.commit(lease, request, turn, decide);
    }
  }

  /** Lists the cluster's loads. A small one that has just begun is known only to its gateway. */
  public List<LoadRecord> list() {
    Map<String, Unlisted> answers =
        client.callAll(
            catalog.members().gatewaysBeside(self), UNLISTED, new EmptyMessage(), LISTING_LIMIT);
    return catalog
        .loadRecords()
        .all(answers.values().stream().flatMap(answer -> answer.labels().stream()).toList());
  }

  /**
   * Starts a load that reads this snapshot, which the caller keeps pinned until it is closed. The
   * label, which may be null, is what {@code system.loads} shows while it runs.
   */
  public Load begin(Snapshot snapshot, String label) {
    return new Load(
        catalog, snapshot, label, preparation, new RpcTransport(client), room, committers);
  }

  /** Has a worker pass on the calls to the committer, for gateways that have no link to it. */
  public static void relay(RpcServer server, RpcClient client) {
    CommitterElection.relay(server, client);
    RpcCommitters.relay(server, client);
  }
}
