package org.geoquilt.sql.planner;

import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.sql.translator.ColumnLineage;
import org.geoquilt.sql.translator.ViewQuery;
import org.geoquilt.sql.tree.TableName;

/** Tells from the queries of a view and of the views under it what it passes on unchanged. */
final class ViewLineage {
  private ViewLineage() {}

  static boolean readsOneTableRowByRow(ViewQuery view) {
    StatementBindings bindings = (StatementBindings) view.bindings();
    return view.rowByRowSource()
        .filter(source -> bindings.relations().stored(source).isPresent())
        .filter(
            source -> bindings.view(source).map(ViewLineage::readsOneTableRowByRow).orElse(true))
        .isPresent();
  }

  /**
   * Returns the oids of the tables whose tiled column is, unchanged, a readable column of the view.
   */
  static Set<Long> tablesWithPlacesShown(ViewQuery view, IntPredicate readable) {
    return IntStream.range(0, view.names().size())
        .filter(readable)
        .boxed()
        .flatMap(column -> tableTiledBy(view, column).stream())
        .collect(Collectors.toSet());
  }

  private static Optional<Long> tableTiledBy(ViewQuery view, int column) {
    if (column >= view.names().size()
        || !(ColumnLineage.of(view.root(), column)
            instanceof ColumnLineage.Read(TableName name, int index))) {
      return Optional.empty();
    }
    StatementBindings bindings = (StatementBindings) view.bindings();
    Optional<ViewQuery> inner = bindings.view(name);
    return inner.isPresent()
        ? tableTiledBy(inner.get(), index)
        : bindings
            .relations()
            .stored(name)
            .filter(
                bound ->
                    bound.positions().indexOf(Column.tiledAmong(bound.table().columns())) == index)
            .map(bound -> bound.table().oid());
  }
}
