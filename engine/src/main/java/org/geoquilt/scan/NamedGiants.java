package org.geoquilt.scan;

import java.util.function.Function;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;

/**
 * Late materialisation across the network: shapes of a table's tiled column that another worker
 * sent, with a name in place of each giant. An overlay takes only the fragments that it needs, and
 * the whole is fetched only for other functions.
 */
public final class NamedGiants extends LazyVector {
  private final StoredTable table;
  private final int column;
  private final Vector shapes;
  private final Vector names;

  /**
   * Wraps two columns of one batch.
   *
   * @param shapes NULL where there is a name
   * @param names encoded {@link GiantName}s, and NULL for any other shape
   */
  public NamedGiants(StoredTable table, int column, Vector shapes, Vector names) {
    this.table = table;
    this.column = column;
    this.shapes = shapes;
    this.names = names;
  }

  @Override
  public int size() {
    return shapes.size();
  }

  @Override
  public NamedGiants take(int[] positions) {
    return new NamedGiants(table, column, shapes.take(positions), names.take(positions));
  }

  @Override
  protected Vector load() {
    return withGiants(name -> table.whole(column, name.home(), name.rowId()));
  }

  @Override
  public Vector withShapesDeferred() {
    return withGiants(name -> table.deferred(column, name));
  }

  private Vector withGiants(Function<GiantName, Object> giant) {
    Object[] values = new Object[size()];
    for (int row = 0; row < values.length; row++) {
      values[row] =
          names.get(row) instanceof byte[] name
              ? giant.apply(GiantName.CODEC.decode(name))
              : shapes.get(row);
    }
    return new ObjectVector(values);
  }
}
