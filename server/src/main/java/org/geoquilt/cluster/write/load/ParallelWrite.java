package org.geoquilt.cluster.write.load;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Part;
import org.geoquilt.cluster.write.quorum.SpoolLostException;
import org.geoquilt.cluster.write.quorum.StagedPart;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.operator.write.WriteReceipt;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.RowIdSpace;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.Sampler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a statement whose rows the workers write, as a map and a reduce. Its tasks sort
 * their rows into spools. The receipts of those that count make one part of rows and one of
 * tombstones, however many the writers were, and each replica assembles its segment from just those
 * spools. From then on the parts are like any others of the load.
 *
 * <p>Unless it has finished, closing it takes back all that the load was given for the table since
 * it began.
 */
public final class ParallelWrite implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ParallelWrite.class);

  /** Its own, and those of its two parts. */
  private static final int OWN_IDS = 3;

  private final Catalog catalog;
  private final Transport transport;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final LoadCommitter committer;
  private final long id;
  private final TableEdit before;
  private boolean finished;

  ParallelWrite(
      Catalog catalog,
      Transport transport,
      WriteSet writes,
      PartSorters sorters,
      LoadCommitter committer,
      long table,
      long rowIds) {
    this.catalog = catalog;
    this.transport = transport;
    this.writes = writes;
    this.sorters = sorters;
    this.committer = committer;
    id = RowIdSpace.reserve(OWN_IDS, rowIds, sorters::takeIds);
    before = writes.edit(table);
  }

  /** No part has this id, so garbage collection removes its spools once the load has ended. */
  public long id() {
    return id;
  }

  /** The first of the row ids that were asked for. */
  public long firstRowId() {
    return RowIdSpace.first(id + OWN_IDS);
  }

  /**
   * Returns once two replicas of every tile have synced the rows, which are then the load's.
   *
   * @param receipts one for each task that counts
   * @param numbers as many as there are rows, for the position of each column that is numbered
   * @param checkpoint called often; it throws to stop waiting
   * @return the worker whose spool was lost, if one was, so that the statement must run again
   */
  public Optional<String> finish(
      List<WriteReceipt> receipts, Map<Integer, NumberRun> numbers, Runnable checkpoint) {
    List<StagedPart> staged = new ArrayList<>();
    stage(id + 1, false, numbered(receipts, numbers), staged);
    stage(
        id + 2, true, receipts.stream().flatMap(each -> each.removed().stream()).toList(), staged);
    try {
      Sample all = Sample.merge(receipts.stream().map(WriteReceipt::sample).toList());
      committer.replicateSpooled(
          staged, all.thinned(Sampler.keysFor(catalog.members().workers().size())), checkpoint);
    } catch (SpoolLostException e) {
      LOG.info("write {} must start again: {}", id, e.getMessage());
      return Optional.of(e.worker);
    }
    staged.forEach(each -> writes.put(writes.edit(before.table().id()).adding(each.part())));
    receipts.forEach(each -> writes.statistics().add(before.table().id(), each.statistics()));
    finished = true;
    return Optional.empty();
  }

  /** Serial numbers follow the row ids, and leave no gap. */
  private static List<WriteReceipt.Rows> numbered(
      List<WriteReceipt> receipts, Map<Integer, NumberRun> numbers) {
    List<WriteReceipt.Rows> shares = new ArrayList<>();
    long next = 0;
    for (WriteReceipt receipt :
        receipts.stream().sorted(Comparator.comparingLong(WriteReceipt::firstRowId)).toList()) {
      if (receipt.added().isPresent()) {
        WriteReceipt.Rows rows = receipt.added().get();
        long before = receipt.countsByItself() ? next : 0;
        Map<Integer, Long> first =
            Map.copyOf(Maps.transformValues(numbers, run -> run.get(before)));
        shares.add(new WriteReceipt.Rows(rows.spool().numberedFrom(first), rows.facts()));
        next += rows.facts().rows();
      }
    }
    return shares;
  }

  private void stage(
      long part, boolean tombstones, List<WriteReceipt.Rows> shares, List<StagedPart> staged) {
    if (!shares.isEmpty()) {
      PartIdentity identity = PartIdentity.draw(catalog.cluster(), part);
      PartFacts facts =
          shares.stream().map(WriteReceipt.Rows::facts).reduce(PartFacts.NONE, PartFacts::merge);
      staged.add(
          new StagedPart.Spooled(
              Part.of(part, identity.nonce(), tombstones, facts), identity, shares));
    }
  }

  /** Any worker may have the spools of an attempt that did not count. */
  @Override
  public void close() {
    if (!finished) {
      sorters.abandon(before.table().id());
      writes.put(before);
    }
    Set<Long> unwanted = finished ? Set.of(id) : Set.of(id, id + 1, id + 2);
    catalog.layout().workers().stream()
        .sorted()
        .forEach(worker -> transport.retract(worker, unwanted));
  }
}
