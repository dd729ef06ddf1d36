package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.ReadSet;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

/** Checks what the validator concludes from the epochs that it remembers. */
class EpochValidatorTest {
  private final Catalog catalog = new Catalog(new MemoryEnsemble().connect());

  private static Table afterDeletion(Table table, long version, int timeline) {
    return table
        .withPending(List.of(new Part(version, 0, false, 1, KeyRanges.ALL, GeometrySummary.NONE)))
        .committedAt(version, timeline)
        .counting(1, 0);
  }

  private static SmallLoad.Edit deletion(Table seen, long row) {
    Batch ids = Batch.ofRows(List.of(Type.BIGINT), List.<Object[]>of(new Object[] {row}));
    return new SmallLoad.Edit(
        Table.Definition.of(seen, Namespace.EMPTY),
        List.of(),
        List.of(ids),
        seen.deletions(),
        Optional.empty());
  }

  @Test
  void testEpochThatAForcedRecoveryLostVouchesForNoRow() {
    catalog.create();
    EpochValidator validator = new EpochValidator();
    Table shared = afterDeletion(new Table(7, "t", List.of(), List.of()), 1, 0);
    validator.remember(shared, afterDeletion(shared, 2, 0), List.of(deletion(shared, 100)));
    Snapshot recovered = new Snapshot(2, List.of(afterDeletion(shared, 2, 1)), Layout.UNPLACED);
    SmallLoad load =
        new SmallLoad(
            catalog.fence().newTicket(0),
            LoadRequest.UNLABELLED,
            List.of(deletion(shared, 200)),
            List.of(),
            List.of(),
            0);

    EpochValidator.Decision decision =
        validator.decide(
            List.of(load),
            List.of(),
            recovered,
            load.ticket().token(),
            catalog.loadRecords().lookUp(List.of()));

    assertThat(decision.rejected().values()).containsExactly(new CommitVerdict.Outdated());
  }

  private SmallLoad comparingAndDeleting(Table table, long compared, long deleted) {
    return new SmallLoad(
        catalog.fence().newTicket(0),
        LoadRequest.UNLABELLED,
        List.of(deletion(table, deleted)),
        List.of(),
        List.of(new ReadSet.Rows(table.id(), new long[] {compared}, table.deletions())),
        0);
  }

  /** Locks keep such loads apart, unless a gateway has lost them. No order explains them both. */
  @Test
  void testLoadsThatEachChangeWhatTheOtherComparedShareNoEpoch() {
    catalog.create();
    Table table = afterDeletion(new Table(7, "t", List.of(), List.of()), 1, 0);
    SmallLoad first = comparingAndDeleting(table, 100, 200);
    SmallLoad second = comparingAndDeleting(table, 200, 100);
    SmallLoad alike = comparingAndDeleting(table, 100, 300);

    EpochValidator.Decision decision =
        new EpochValidator()
            .decide(
                List.of(first, second, alike),
                List.of(),
                new Snapshot(1, List.of(table), Layout.UNPLACED),
                first.ticket().token(),
                catalog.loadRecords().lookUp(List.of()));

    assertThat(decision.admitted()).containsExactly(first, alike);
    assertThat(decision.rejected()).isEmpty();
  }
}
