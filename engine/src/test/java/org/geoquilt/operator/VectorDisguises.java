package org.geoquilt.operator;

import java.util.Arrays;
import java.util.Random;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** The same values in a random kind of vector, as scans and joins would hand them on. */
final class VectorDisguises {
  private final Vector column;
  private final Random random;
  private final Vector shared;

  VectorDisguises(Vector column, Random random) {
    this.column = column;
    this.random = random;
    this.shared = new Unread(new DictionaryVector(column, RowNumbers.range(0, column.size())));
  }

  Vector take(int[] rows) {
    int[] idsOrNull = Arrays.stream(rows).map(row -> column.isNull(row) ? -1 : row).toArray();
    return switch (random.nextInt(6)) {
      case 0 -> column.take(rows);
      case 1 -> new Unread(column.take(rows));
      case 2 -> new DictionaryVector(column.take(rows), RowNumbers.range(0, rows.length));
      case 3 -> new DictionaryVector(column, idsOrNull);
      default -> new DictionaryVector(shared, rows);
    };
  }

  private static final class Unread extends LazyVector {
    private final Vector values;

    Unread(Vector values) {
      this.values = values;
    }

    @Override
    protected Vector load() {
      return values;
    }

    @Override
    public int size() {
      return values.size();
    }

    @Override
    public Vector take(int[] rows) {
      return new Unread(values.take(rows));
    }
  }
}
