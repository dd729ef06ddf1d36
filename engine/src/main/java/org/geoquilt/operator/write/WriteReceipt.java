package org.geoquilt.operator.write;

import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.tiling.sampling.Sample;

/**
 * What one task of a {@code TableWrite} has left on its worker.
 *
 * @param sample of the added rows
 * @param statistics of the same
 * @param firstRowId by which receipts are put in order; 0 unless ids are allotted
 * @param given the values that the rows brought for each serial column, by its position
 * @param invalidShapes how many of the added geometries have an invalid polygon
 */
public record WriteReceipt(
    Optional<Rows> added,
    Optional<Rows> removed,
    Sample sample,
    TableStatistics statistics,
    long firstRowId,
    Map<Integer, GivenValues> given,
    long invalidShapes) {
  public static final RecordCodec<WriteReceipt> CODEC = RecordCodec.of(WriteReceipt.class);

  /** At least one row or tombstone. */
  public record Rows(Spool spool, PartFacts facts) {}

  /**
   * Whether its serial numbers count from its own first row, and not from the first of all tasks.
   */
  public boolean countsByItself() {
    return firstRowId != 0;
  }

  /** How many rows the task was given. */
  public long rows() {
    return added.or(() -> removed).map(rows -> rows.facts.rows()).orElse(0L);
  }
}
