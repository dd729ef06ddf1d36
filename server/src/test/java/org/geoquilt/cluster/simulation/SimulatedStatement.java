package org.geoquilt.cluster.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.ParallelWrite;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.write.WriteReceipt;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Takes a real {@link ParallelWrite} through its steps, with tasks on any workers that are well.
 */
record SimulatedStatement(World world, Load load, long table) {
  private static final int ATTEMPTS = 3;

  /**
   * Adds a row for each value, and deletes some, in a task for each.
   *
   * @param keys gives the key for a value and a row id
   */
  void run(Set<Long> values, LongBinaryOperator keys, List<SimulatedRow> deleted) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try (ParallelWrite write = load.beginParallelWrite(table, values.size())) {
        List<WriteReceipt> receipts = new ArrayList<>();
        for (long value : values) {
          long id = write.firstRowId() + receipts.size();
          SimulatedRow row = new SimulatedRow(id, keys.applyAsLong(value, id), value);
          receipts.add(
              new WriteReceipt(
                  task(write, row),
                  Optional.empty(),
                  Sample.NONE,
                  TableStatistics.NONE,
                  id,
                  Map.of(),
                  0));
        }
        for (SimulatedRow row : deleted) {
          receipts.add(
              new WriteReceipt(
                  Optional.empty(),
                  task(write, row),
                  Sample.NONE,
                  TableStatistics.NONE,
                  0,
                  Map.of(),
                  0));
        }
        boolean finished = write.finish(receipts, Map.of(), () -> {}).isEmpty();
        world.referee().count(finished ? "parallel writes" : "spools lost");
        if (finished) {
          // The transaction goes on, while tiles move and workers restart.
          world.time().sleep(world.random().nextLong(1000));
          return;
        }
      }
    }
    throw new SqlException(SqlState.UNAVAILABLE, "its spools were lost again and again");
  }

  /** Some attempts leave a spool, but their receipt is not used. */
  private Optional<WriteReceipt.Rows> task(ParallelWrite write, SimulatedRow row) {
    List<SimulatedWorker> workers = new ArrayList<>(world.workers());
    Collections.shuffle(workers, world.random());
    for (SimulatedWorker worker : workers) {
      world.time().sleep(world.latency());
      Spool spool = new Spool(worker.name(), write.id(), world.random().nextLong(), Map.of());
      if (worker.spool(spool, Set.of(row)) && !world.loses()) {
        PartFacts facts =
            new PartFacts(1, KeyRanges.of(row.key(), row.key() + 1), GeometrySummary.NONE);
        return Optional.of(new WriteReceipt.Rows(spool, facts));
      }
    }
    throw new SqlException(SqlState.UNAVAILABLE, "no worker ran the task");
  }
}
