package org.geoquilt.operator.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.geoquilt.catalog.statistics.StatisticsCollector;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.RowIds;
import org.geoquilt.plan.TableWrite;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.storage.write.Spools;
import org.geoquilt.tiling.sampling.Sampler;

/** Runs a {@link TableWrite} in a task: an external sort of its rows, and one of its tombstones. */
public final class TableWriter extends ConcatenatedSource {
  /** Smaller runs would be too many to merge, and larger ones fall out of the caches. */
  private static final long LEAST_BYTES = 1 << 20;

  private static final long MOST_BYTES = 1 << 25;

  private final TableWrite plan;
  private final BatchSource input;
  private final TaskContext context;
  private final Spools spools;
  private final MemoryReservation memory;
  private final Sampler sampler = new Sampler(1);

  /** Those that are still this task's own. */
  private final List<PartSorter> sorters = new ArrayList<>();

  private boolean started;

  private TableWriter(TableWrite plan, BatchSource input, TaskContext context, Spools spools) {
    this.plan = plan;
    this.input = input;
    this.context = context;
    this.spools = spools;
    memory = context.memory().reserve("sorting the rows of a write");
  }

  public static BatchSource open(TableWrite plan, BatchSource input, TaskContext context) {
    return context
        .spools()
        .<BatchSource>map(spools -> new TableWriter(plan, input, context, spools))
        .orElseGet(() -> input.map(TableWriter::withoutReceipt));
  }

  private static Batch withoutReceipt(Batch rows) {
    return rows.beside(
        new Batch(rows.size(), List.of(Vector.constant(Type.BYTEA, null, rows.size()))));
  }

  @Override
  protected BatchSource nextPhase() {
    if (started) {
      return null;
    }
    started = true;
    Object[] row = new Object[plan.types().size()];
    row[row.length - 1] = WriteReceipt.CODEC.encode(write());
    return BatchSource.of(List.of(Batch.ofRows(plan.types(), List.<Object[]>of(row))));
  }

  private WriteReceipt write() {
    if (plan.shunned().filter(context.node()::equals).isPresent()) {
      throw new SqlException(SqlState.UNAVAILABLE, context.node() + " has lost rows of this write");
    }
    Optional<Adder> adder = plan.additions().map(Adder::new);
    Optional<PartSorter> tombstones =
        plan.removes() ? Optional.of(newSorter(SegmentSchema.TOMBSTONES)) : Optional.empty();
    int width =
        PlanBuilder.width(plan.input()) - (adder.filter(Adder::hasRanks).isPresent() ? 1 : 0);
    List<Integer> old = PlanBuilder.positions(adder.map(each -> each.all.size()).orElse(0), width);
    boolean onGlobe = plan.removes() && plan.input().types().get(width - 1) == Type.GEOGRAPHY;
    for (Batch rows = input.next(); rows != null; rows = input.next()) {
      context.checkpoint();
      if (adder.isPresent()) {
        adder.get().add(rows);
      }
      if (tombstones.isPresent()) {
        tombstones.get().appendTombstones(rows.select(old), onGlobe);
      }
      makeRoom();
    }
    return new WriteReceipt(
        adder.flatMap(each -> keep(each.sorter)),
        tombstones.flatMap(this::keep),
        sampler.sample(),
        adder.map(each -> each.statistics.statistics()).orElse(TableStatistics.NONE),
        adder.map(each -> each.blocks).map(RowIdBlocks::first).orElse(0L),
        adder.map(each -> each.givenValues).orElse(Map.of()),
        adder.map(each -> each.invalidShapes).orElse(0L));
  }

  private PartSorter newSorter(SegmentSchema schema) {
    sorters.add(new PartSorter(plan.id(), schema, spools.scratch(), sampler));
    return sorters.getLast();
  }

  /** Sorting a buffer takes about half as much again. */
  private void makeRoom() {
    long bytes = sorters.stream().mapToLong(PartSorter::heapBytes).sum();
    if (bytes > MOST_BYTES || (!memory.tryResize(bytes + bytes / 2) && bytes > LEAST_BYTES)) {
      sorters.forEach(sorter -> sorter.flush(context::checkpoint));
    }
  }

  private Optional<WriteReceipt.Rows> keep(PartSorter sorter) {
    if (sorter.rows() == 0) {
      return Optional.empty();
    }
    PartFacts facts = sorter.finish(context::checkpoint);
    Spool spool =
        new Spool(context.node(), plan.id(), ThreadLocalRandom.current().nextLong(), Map.of());
    spools.keep(spool, sorter, context::checkpoint);
    sorters.remove(sorter);
    return Optional.of(new WriteReceipt.Rows(spool, facts));
  }

  /** Numbers, completes and checks the new rows, and gives them their ids. */
  private final class Adder {
    final TableWrite.Additions additions;
    final List<Integer> all;

    final ConstraintChecker checker;
    final PartSorter sorter;
    final StatisticsCollector statistics;

    /** Null unless the ids are allotted. */
    final RowIdBlocks blocks;

    final Map<Integer, GivenValues> givenValues = new HashMap<>();
    long invalidShapes;

    Adder(TableWrite.Additions additions) {
      this.additions = additions;
      List<Column> columns = additions.constraints().columns();
      all = PlanBuilder.positions(0, columns.size());

      checker = new ConstraintChecker(additions.constraints());
      sorter = newSorter(SegmentSchema.of(columns).withIds(additions.columnIds()));
      statistics = new StatisticsCollector(columns);
      blocks =
          switch (additions.ids()) {
            case RowIds.Allotted allotment ->
                new RowIdBlocks(
                    ownRange(allotment), allotment.range(), () -> spools.nextBlock(plan.id()));
            case RowIds.Shifted _, RowIds.ByRank _ -> null;
          };
    }

    boolean hasRanks() {
      return additions.ids() instanceof RowIds.ByRank;
    }

    private long ownRange(RowIds.Allotted allotment) {
      int place = allotment.workers().indexOf(context.node());
      if (place < 0) {
        throw new SqlException(
            SqlState.UNAVAILABLE, context.node() + " joined after the write began");
      }
      return allotment.first() + place * allotment.range();
    }

    void add(Batch given) {
      long[] ranks = hasRanks() ? ((LongVector) given.columns().getLast().flat()).values() : null;
      Batch rows = checker.finish(numbered(given.select(all), ranks), additions::smallestHeap);
      GivenValues.ofSerialColumns(
              additions.constraints().columns(), additions.numbered().keySet(), rows)
          .forEach((column, values) -> givenValues.merge(column, values, GivenValues::merge));
      all.forEach(column -> checker.requireStorable(rows, column));
      invalidShapes += checker.countInvalidShapes(rows);
      statistics.add(rows);
      sorter.append(
          rows,
          switch (additions.ids()) {
            case RowIds.Allotted _ -> blocks.take(rows.size());
            case RowIds.ByRank ids -> ids.of(ranks);
            case RowIds.Shifted shift ->
                shift.of(((LongVector) given.column(all.size()).flat()).values());
          });
    }

    /** Without ranks, the rows are numbered as they come. */
    private Batch numbered(Batch rows, long[] ranks) {
      List<Vector> columns = new ArrayList<>(rows.columns());
      long first = sorter.rows();
      additions
          .numbered()
          .forEach(
              (column, increment) ->
                  columns.set(
                      column,
                      new LongVector(
                          (ranks == null
                                  ? LongStream.range(first, first + rows.size())
                                  : LongStream.of(ranks))
                              .map(row -> row * increment)
                              .toArray())));
      return new Batch(rows.size(), columns);
    }
  }

  @Override
  protected void release() {
    sorters.forEach(PartSorter::close);
    memory.close();
    input.close();
  }
}
