package org.geoquilt.operator.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;

/** Rows that an operator keeps, flat, with their count and their estimated size. */
public final class BufferedRows {
  /**
   * A point takes 16 bytes as coordinates, and up to this if it must be packed with other shapes.
   */
  private static final long POINT_BYTES = 33;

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
   * The same, but columns that have no object for a row stay so: coordinates, short decimals and
   * {@link PackedObjects}. Then {@link #drain} may give them so too.
   */
  public void addCompact(Batch batch) {
    if (batch.size() > 0) {
      keep(compact(batch));
    }
  }

  /**
   * Returns the rows as {@link #addCompact} keeps them, with nothing of other rows or of stored
   * data.
   */
  public static Batch compact(Batch rows) {
    return new Batch(rows.size(), Lists.transform(rows.columns(), BufferedRows::compact));
  }

  private static Vector compact(Vector column) {
    if (column instanceof PackedObjects packed) {
      return packed.compact();
    }
    PointColumn points = PointColumn.of(column);
    return points != null
        ? new ComputedPoints(points)
        : column instanceof DecimalVector ? column : column.flat();
  }

  /** Returns the heap that rows take which are {@link #compact}. */
  public static long bytesOf(Batch rows) {
    return bytesOf(rows, HeapSize::of);
  }

  private static long bytesOf(Batch rows, ToLongFunction<Batch> ofFlat) {
    List<Vector> flat = new ArrayList<>();
    long bytes = 0;
    for (Vector column : rows.columns()) {
      switch (column) {
        case PackedObjects packed -> bytes += packed.heapBytes();
        case ComputedPoints _ -> bytes += POINT_BYTES * rows.size();
        case DecimalVector decimals -> flat.add(decimals.unscaled());
        default -> flat.add(column);
      }
    }
    return bytes + ofFlat.applyAsLong(new Batch(rows.size(), flat));
  }

  private void keep(Batch batch) {
    batches.add(batch);
    rows += batch.size();
    bytes += bytesOf(batch);
  }

  /** Reads on until the source ends, which gives true, or until one of the limits is reached. */
  public boolean fill(BatchSource source, long mostRows, long mostBytes) {
    while (rows < mostRows && bytes < mostBytes) {
      Batch batch = source.next();
      if (batch == null) {
        return true;
      }
      add(batch);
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
      retainedBytes +=
          bytesOf(batches.get(counted), flat -> HeapSize.retainedBy(flat, largeValues));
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
    Type type = types.get(column);
    Optional<PointColumn> some =
        parts.stream().filter(ComputedPoints.class::isInstance).findFirst().map(PointColumn::of);
    PointColumn points = some.map(first -> PointColumn.concat(parts, first.srid())).orElse(null);
    if (points != null) {
      return new ComputedPoints(points);
    } else if (!parts.isEmpty()
        && parts.getFirst() instanceof DecimalVector first
        && parts.stream()
            .allMatch(
                part -> part instanceof DecimalVector other && other.scale() == first.scale())) {
      List<Batch> digits =
          Lists.transform(
              parts, part -> new Batch(part.size(), List.of(((DecimalVector) part).unscaled())));
      return new DecimalVector(
          (LongVector) Batch.concat(Type.BIGINT, (int) rows, digits, 0), first.scale());
    }
    PackedObjects packed =
        PackedObjects.suits(type) && parts.stream().anyMatch(LazyVector.class::isInstance)
            ? PackedObjects.concat(type, parts)
            : null;
    return packed != null ? packed : Batch.concat(type, (int) rows, batches, column);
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
