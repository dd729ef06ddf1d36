package org.geoquilt.cluster.write.search;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * A primary key or a unique constraint, resolved against its table's columns.
 *
 * @param positions of its columns, each once
 */
public record UniqueKey(
    String name, List<String> columns, List<Integer> positions, List<Type> types) {
  public static List<UniqueKey> of(Table table) {
    return table.rules(TableRule.Key.class).stream().map(key -> of(table, key)).distinct().toList();
  }

  private static UniqueKey of(Table table, TableRule.Key key) {
    // An index may repeat a column without end, and nothing could stop the planning of that.
    List<String> columns = key.columns().stream().distinct().toList();
    List<Integer> positions = Column.positions(table.columns(), columns);
    List<Type> types = positions.stream().map(at -> table.columns().get(at).type()).toList();
    return new UniqueKey(key.name(), columns, positions, types);
  }

  /** Returns the key's hash in each of these whole rows, but for those where it has a NULL. */
  public LongStream hashes(Batch rows) {
    Batch values = rows.select(positions).flat();
    return IntStream.range(0, values.size())
        .filter(row -> !KeyFilter.hasNull(values, row))
        .mapToLong(row -> KeyFilter.hash(this, values, row));
  }

  /** Keys are equal whatever their names, since one may be renamed while a load is open. */
  @Override
  public boolean equals(Object other) {
    return other instanceof UniqueKey that
        && positions.equals(that.positions)
        && types.equals(that.types);
  }

  @Override
  public int hashCode() {
    return positions.hashCode();
  }

  /** Whether one definition of a table has a key that another lacks, whatever their names. */
  public static boolean hasMore(Table table, Table other) {
    List<List<Integer>> others = of(other).stream().map(UniqueKey::positions).toList();
    return of(table).stream().anyMatch(key -> !others.contains(key.positions));
  }
}
