package org.geoquilt.cluster.write.load;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.CommitFence;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.PartSorter;

/**
 * A load as it travels to a committer, with all that is needed to check it there.
 *
 * @param origins those of the sequences that it has drawn from or moved
 * @param bytes about how much of the heap its rows take
 */
public record SmallLoad(
    CommitFence.Ticket ticket,
    LoadRequest request,
    List<Edit> edits,
    List<SequenceOrigin> origins,
    List<ReadSet.Rows> reads,
    long bytes) {
  /**
   * What it does to one table.
   *
   * @param deleted as {@link Load#delete} takes them
   * @param seenDeletions the {@link Table#deletions} at which the deleted rows were all there
   * @param keys empty if the added rows have no new key
   */
  public record Edit(
      Table.Definition table,
      List<Batch> added,
      List<Batch> deleted,
      long seenDeletions,
      Optional<CheckedKeys> keys) {
    public long addedRows() {
      return added.stream().mapToLong(Batch::size).sum();
    }

    private boolean touches(KeyRanges keys) {
      SegmentSchema schema = SegmentSchema.of(table.columns());
      return added.stream().anyMatch(rows -> PartSorter.mayLieAt(keys, rows, schema, false))
          || deleted.stream().anyMatch(rows -> PartSorter.mayLieAt(keys, rows, schema, true));
    }
  }

  /** The id of the {@link Sequence.Origin} from which the sequence with this oid counted. */
  public record SequenceOrigin(long sequence, long origin) {
    static SequenceOrigin of(Sequence sequence) {
      return new SequenceOrigin(sequence.oid(), sequence.origin().id());
    }

    public boolean isOutdatedAt(Snapshot head) {
      return head.namespace()
          .sequence(sequence)
          .filter(now -> now.origin().id() != origin)
          .isPresent();
    }
  }

  /**
   * Says that the load's keys were new at one state of the table.
   *
   * @param keyWrites the {@link Table#keyWrites} of that state
   * @param chosen whether any value did not come fresh from a counter
   */
  public record CheckedKeys(RowState state, long keyWrites, boolean chosen) {}

  /**
   * Names a state of one table's rows. Later states are greater, since a commit that deletes
   * nothing can only add rows.
   */
  public record RowState(long deletions, long rows) implements Comparable<RowState> {
    public static RowState of(Table table) {
      return new RowState(table.deletions(), table.rows());
    }

    @Override
    public int compareTo(RowState other) {
      return deletions != other.deletions
          ? Long.compare(deletions, other.deletions)
          : Long.compare(rows, other.rows);
    }
  }

  /** Whether a row that it adds or deletes may lie at these keys, whatever ids the rows get. */
  public boolean touches(KeyRanges keys) {
    return !keys.isEmpty() && edits.stream().anyMatch(edit -> edit.touches(keys));
  }
}
