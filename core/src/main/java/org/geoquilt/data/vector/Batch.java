package org.geoquilt.data.vector;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;

/** Some rows, by column. It may have no columns. The plan knows the types. */
public record Batch(int size, List<Vector> columns) {
  /** The size that producers aim for: a few columns of it fit a core's cache. */
  public static final int TARGET_ROWS = 4096;

  /** A batch of more than 64 columns has fewer rows, so that it has no more values than this. */
  private static final int TARGET_VALUES = 64 * TARGET_ROWS;

  public Batch {
    columns = List.copyOf(columns);
    for (Vector column : columns) {
      if (column.size() != size) {
        throw new IllegalArgumentException(column.size() + " values for " + size + " rows");
      }
    }
  }

  /** Returns the size to aim for with so many columns. Even a NULL takes room in its vector. */
  public static int targetRows(int columns) {
    return Math.clamp(TARGET_VALUES / Math.max(1, columns), 1, TARGET_ROWS);
  }

  /** A batch of boxed rows. */
  public static Batch ofRows(List<Type> types, List<Object[]> rows) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      Object[] values = new Object[rows.size()];
      for (int row = 0; row < values.length; row++) {
        values[row] = rows.get(row)[column];
      }
      columns.add(Vector.of(types.get(column), values));
    }
    return new Batch(rows.size(), columns);
  }

  /** The rows of all the batches, in flat vectors. */
  public static Batch concat(List<Type> types, List<Batch> batches) {
    int size = batches.stream().mapToInt(Batch::size).reduce(0, Math::addExact);
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      columns.add(concat(types.get(column), size, batches, column));
    }
    return new Batch(size, columns);
  }

  /** Returns one column of batches that have so many rows together, as a flat vector. */
  public static Vector concat(Type type, int size, List<Batch> batches, int column) {
    Object values =
        switch (type.storage()) {
          case LONG -> new long[size];
          case DOUBLE -> new double[size];
          case OBJECT -> new Object[size];
        };
    boolean[] nulls = null;
    int at = 0;
    for (Batch batch : batches) {
      Vector part = batch.column(column).flat();
      boolean[] partNulls = null;
      if (part instanceof LongVector longs) {
        System.arraycopy(longs.values(), 0, values, at, batch.size);
        partNulls = longs.nulls();
      } else if (part instanceof DoubleVector doubles) {
        System.arraycopy(doubles.values(), 0, values, at, batch.size);
        partNulls = doubles.nulls();
      } else {
        System.arraycopy(((ObjectVector) part).values(), 0, values, at, batch.size);
      }
      if (partNulls != null) {
        nulls = nulls == null ? new boolean[size] : nulls;
        System.arraycopy(partNulls, 0, nulls, at, batch.size);
      }
      at += batch.size;
    }
    return switch (type.storage()) {
      case LONG -> new LongVector((long[]) values, nulls);
      case DOUBLE -> new DoubleVector((double[]) values, nulls);
      case OBJECT -> new ObjectVector((Object[]) values);
    };
  }

  public Vector column(int index) {
    return columns.get(index);
  }

  /** These rows, as {@link Vector#take} gives them. */
  public Batch take(int[] rows) {
    List<Vector> taken = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      taken.add(column.take(rows));
    }
    return new Batch(rows.length, taken);
  }

  /** These columns, in this order. */
  public Batch select(List<Integer> indexes) {
    List<Vector> selected = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      selected.add(columns.get(index));
    }
    return new Batch(size, selected);
  }

  /** The rows from {@code from} up to, and without, {@code to}. */
  public Batch slice(int from, int to) {
    return from == 0 && to == size ? this : take(RowNumbers.range(from, to));
  }

  /** The same rows in flat vectors, which keep no dictionary or stored data alive. */
  public Batch flat() {
    List<Vector> flat = new ArrayList<>(columns);
    flat.replaceAll(Vector::flat);
    return new Batch(size, flat);
  }

  /** This batch's columns, then the other's. */
  public Batch beside(Batch other) {
    List<Vector> both = new ArrayList<>(columns);
    both.addAll(other.columns);
    return new Batch(size, both);
  }
}
