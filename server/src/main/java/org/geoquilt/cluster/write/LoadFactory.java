package org.geoquilt.cluster.write;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.storage.disk.Volume;

/** Starts a gateway's loads. */
public final class LoadFactory {
  private final Catalog catalog;
  private final RpcClient client;
  private final LoadPreparation preparation;
  private final SortSpace room;

  /** Loads that outgrow their share of the heap spill to the scratch directory. */
  public LoadFactory(
      Catalog catalog, RpcClient client, LoadPreparation preparation, Volume scratch) {
    this.catalog = catalog;
    this.client = client;
    this.preparation = preparation;
    room = new SortSpace(scratch);
  }

  /**
   * Starts a load that reads this snapshot, which the caller keeps pinned until it is closed. The
   * label, which may be null, is what {@code system.loads} shows while it runs.
   */
  public Load begin(Snapshot snapshot, String label) {
    return new Load(catalog, snapshot, label, preparation, new RpcTransport(client), room);
  }

  /**
   * Commits {@link TableAppend}s as one load, unless its label, which may be null, has been
   * committed before. It fails with 42710 if that was by another load. It is how many writers make
   * one atomic load.
   *
   * @param tables each source, followed by its target
   * @param checkpoint called while the workers are asked; it throws to stop waiting
   * @return the earlier load, if this was its retry
   */
  public Optional<LoadRecord> append(
      List<String> tables, String label, String user, Runnable checkpoint) {
    List<TableAppend> appends = TableAppend.pairs(tables);
    LoadSignature signature = signatureOfAppend(tables, user);
    try (SnapshotPin pin = catalog.pin();
        Lease lease = catalog.openLoad(label)) {
      Snapshot seen = pin.snapshot();
      List<Table> sources =
          appends.stream().flatMap(append -> seen.table(append.source()).stream()).toList();
      List<String> targets = appends.stream().map(TableAppend::target).toList();
      Set<Long> firstIds =
          targets.stream()
              .flatMap(name -> seen.table(name).stream())
              .map(RetryCheck::first)
              .collect(toSet());
      LoadRequest request =
          new LoadRequest(
              label,
              signature,
              Stream.concat(sources.stream().map(Table::id), firstIds.stream()).collect(toSet()),
              sources.stream().mapToLong(Table::rows).sum(),
              LoadRecord.stateOf(firstIds, seen),
              Map.of());
      if (catalog.load(label).isEmpty()) {
        requireStored(sources, checkpoint);
      }
      LoadRecord load =
          catalog.commit(
              lease, request, head -> new CatalogChange(TableAppend.applyAll(appends, seen, head)));
      if (load.id() != lease.id()) {
        new RetryCheck(load, catalog).requireAppend(request, sources, targets);
        return Optional.of(load);
      }
      return Optional.empty();
    }
  }

  /** What a retry of {@link #append} must send too. */
  public static LoadSignature signatureOfAppend(List<String> tables, String user) {
    return LoadSignature.of(user)
        .plusTables(tables)
        .plusStatement(tables)
        .scripted(script -> script.then(tables));
  }

  private void requireStored(List<Table> sources, Runnable checkpoint) {
    try (Transport transport = new RpcTransport(client)) {
      new QuorumWriter(catalog, transport)
          .requireStored(sources.stream().map(Table::id).collect(toSet()), checkpoint);
    }
  }

  /**
   * Fails with 42710 unless statements that could not all be run are a retry of this load, which
   * has a signature.
   */
  public void requireRetry(LoadRecord earlier, LoadSignature signature) {
    new RetryCheck(earlier, catalog).requireStatements(signature);
  }
}
