package org.geoquilt.operator.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;

/** Rows that an operator keeps, flat, with their count and their estimated size. */
public final class BufferedRows {
  private final List<Type> types;
  private List<Batch> batches = new ArrayList<>();
  private long rows;
  private long bytes;

  /** Of the first batches, as far as anybody has asked. */
  private final Set<Object> largeValues = Collections.newSetFromMap(new IdentityHashMap<>(2));

  private final Map<Integer, Object> giantsByHash = new HashMap<>();
  private int counted;
  private long retainedBytes;

  public BufferedRows(List<Type> types) {
    this.types = types;
  }

  public void add(Batch batch) {
    if (batch.size() > 0) {
      keep(batch.flat());
    }
  }

  /**
   * The same, but points that are coordinates stay so. Then {@link #drain} may give them so too.
   */
  public void addKeepingPoints(Batch batch) {
    if (batch.size() > 0) {
      keep(new Batch(batch.size(), Lists.transform(batch.columns(), BufferedRows::pointsOrFlat)));
    }
  }

  private static Vector pointsOrFlat(Vector column) {
    PointColumn points = PointColumn.of(column);
    return points == null ? column.flat() : new ComputedPoints(points);
  }

  private void keep(Batch batch) {
    batches.add(batch);
    rows += batch.size();
    bytes += HeapSize.of(batch);
  }

  /** Reads on until the source ends, which gives true, or until one of the limits is reached. */
  public boolean fill(BatchSource source, long mostRows, long mostBytes) {
    return fill(source, mostRows, mostBytes, this::add);
  }

  /** The same, by {@link #addKeepingPoints}. */
  public boolean fillKeepingPoints(BatchSource source, long mostRows, long mostBytes) {
    return fill(source, mostRows, mostBytes, this::addKeepingPoints);
  }

  private boolean fill(BatchSource source, long mostRows, long mostBytes, Consumer<Batch> adder) {
    while (rows < mostRows && bytes < mostBytes) {
      Batch batch = source.next();
      if (batch == null) {
        return true;
      }
      adder.accept(batch);
    }
    return false;
  }

  public long rows() {
    return rows;
  }

  public long bytes() {
    return bytes;
  }

  /** Like {@link #bytes}, but a large value that many rows share counts once. It takes longer. */
  public long retainedBytes() {
    for (; counted < batches.size(); counted++) {
      batches.set(counted, withKnownGiants(batches.get(counted)));
      retainedBytes += HeapSize.retainedBy(batches.get(counted), largeValues);
    }
    return retainedBytes;
  }

  /** Each batch that was decoded has its own copy of a giant, for which the first can stand. */
  private Batch withKnownGiants(Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    for (int i = 0; i < columns.size(); i++) {
      Type type = types.get(i);
      if (type.isSpatial()
          && columns.get(i) instanceof ObjectVector shapes
          && SharedValues.anyLarge(shapes.values())) {
        IdentityHashMap<Object, Object> known = new IdentityHashMap<>();
        Object[] values = shapes.values().clone();
        for (int row = 0; row < values.length; row++) {
          if (SharedValues.isLarge(values[row])) {
            values[row] = known.computeIfAbsent(values[row], giant -> firstEqual(type, giant));
          }
        }
        columns.set(i, new ObjectVector(values));
      }
    }
    return new Batch(batch.size(), columns);
  }

  private Object firstEqual(Type type, Object giant) {
    Object first = giantsByHash.putIfAbsent(ValueOrder.hash(type, giant), giant);
    return first != null && ValueOrder.equal(type, first, giant) ? first : giant;
  }

  private Batch concatenated() {
    return new Batch(
        Math.toIntExact(rows),
        IntStream.range(0, types.size()).mapToObj(this::concatenated).toList());
  }

  private Vector concatenated(int column) {
    List<Vector> parts = Lists.transform(batches, batch -> batch.column(column));
    return parts.stream()
        .filter(ComputedPoints.class::isInstance)
        .findFirst()
        .map(first -> PointColumn.concat(parts, PointColumn.of(first).srid()))
        .<Vector>map(ComputedPoints::new)
        .orElseGet(() -> Batch.concat(types.get(column), (int) rows, batches, column));
  }

  /** Hands over all the rows as one batch, and holds none. For a moment they exist twice. */
  public Batch drain() {
    Batch all = batches.size() == 1 ? batches.getFirst() : concatenated();
    batches = new ArrayList<>();
    rows = 0;
    bytes = 0;
    largeValues.clear();
    giantsByHash.clear();
    counted = 0;
    retainedBytes = 0;
    return all;
  }
}
