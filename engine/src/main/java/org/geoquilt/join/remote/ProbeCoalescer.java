package org.geoquilt.join.remote;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.scan.StoredColumn;

/**
 * Batch coalescing: puts small batches together before they probe an indexed side. Each batch may
 * send a remote probe to every neighbour, and each response comes as a batch of its own, so
 * otherwise the tasks would multiply with every join edge.
 */
public final class ProbeCoalescer implements BatchSource {
  private static final int SMALL = Batch.TARGET_ROWS / 4;

  private final BatchSource input;
  private final int[] anchors;
  private final Predicate<Batch> mayProbeRemotely;
  private Batch ahead;
  private boolean ended;

  /**
   * Wraps a source.
   *
   * @param anchors the columns that must stay stored if they are, and so must be of one segment
   * @param mayProbeRemotely false of a batch that is better left as it is
   */
  public ProbeCoalescer(BatchSource input, int[] anchors, Predicate<Batch> mayProbeRemotely) {
    this.input = input;
    this.anchors = anchors;
    this.mayProbeRemotely = mayProbeRemotely;
  }

  @Override
  public Batch next() {
    Batch first = read();
    if (first == null || first.size() >= SMALL || !mayProbeRemotely.test(first)) {
      return first;
    }
    List<Batch> group = new ArrayList<>(List.of(first));
    for (int rows = first.size(); rows < Batch.TARGET_ROWS; rows += group.getLast().size()) {
      Batch more = read();
      if (more == null || more.size() >= SMALL || !haveSameAnchors(first, more)) {
        ahead = more;
        break;
      }
      group.add(more);
    }
    return group.size() == 1 ? first : concat(group);
  }

  private Batch read() {
    Batch batch = ahead;
    ahead = null;
    while (!ended && (batch == null || batch.size() == 0)) {
      batch = input.next();
      ended = batch == null;
    }
    return batch;
  }

  private boolean haveSameAnchors(Batch one, Batch other) {
    return IntStream.of(anchors)
        .allMatch(
            column ->
                ofOneSegment(
                    StoredColumn.tiledBehind(one.column(column)),
                    StoredColumn.tiledBehind(other.column(column))));
  }

  private static boolean ofOneSegment(StoredColumn one, StoredColumn other) {
    return one == null ? other == null : other != null && one.segment.equals(other.segment);
  }

  private Batch concat(List<Batch> group) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < group.getFirst().columns().size(); column++) {
      int index = column;
      List<Vector> parts = group.stream().map(batch -> batch.column(index)).toList();
      StoredColumn stored = StoredColumn.concat(parts);
      columns.add(stored == null ? values(parts) : stored);
    }
    return new Batch(columns.getFirst().size(), columns);
  }

  /** Any type that is stored alike will do. */
  private static Vector values(List<Vector> parts) {
    Type type =
        switch (parts.getFirst().flat()) {
          case LongVector _ -> Type.BIGINT;
          case DoubleVector _ -> Type.DOUBLE;
          default -> Type.TEXT;
        };
    List<Batch> batches =
        parts.stream().map(part -> new Batch(part.size(), List.of(part))).toList();
    return Batch.concat(List.of(type), batches).column(0);
  }

  @Override
  public void close() {
    input.close();
  }
}
