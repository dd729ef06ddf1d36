package org.geoquilt.session.system;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.VisibleSummaries;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.OverloadResolver;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.plan.Scan;

/**
 * {@code ST_EstimatedExtent}, from the box that the catalog keeps of each table's tiled column. As
 * in PostGIS, a column without such a statistic gives NULL, and clients then compute the extent.
 */
record EstimatedExtents(SystemCatalog database) {
  static final String FUNCTION = "st_estimatedextent";

  /** The arguments are a table and a column, after a schema if there are more than two. */
  Expr call(List<Expr> arguments) {
    if (arguments.size() < 2 || arguments.size() > 4) {
      throw OverloadResolver.undefined(FUNCTION, arguments.stream().map(Expr::type).toList());
    }
    int column = Math.min(arguments.size() - 1, 2);
    Expr name = Expressions.call("quote_ident", arguments.getFirst());
    if (column == 2) {
      name = Expressions.call("||", name, new Expr.Constant(".", Type.TEXT));
      name = Expressions.call("||", name, Expressions.call("quote_ident", arguments.get(1)));
    }
    List<Expr> keys = List.of(new OidAliases(database).regclass(name), arguments.get(column));
    return new CatalogFunctions(database, keys)
        .lookUp(
            Type.BOX2D,
            keys.size(),
            database.namespace().tables().stream()
                .flatMap(table -> extentOf(table).map(box -> row(table, box)).stream()));
  }

  private Optional<Box> extentOf(Table table) {
    return new VisibleSummaries(database.authority(), database.namespace())
        .geometryOf(table)
        .map(GeometrySummary::extent)
        .filter(
            extent ->
                Scan.placing(table.columns()) >= 0
                    && table.rows() > 0
                    && !extent.isEmpty()
                    && database.isReadableNow(table)
                    && !table.protection().has(Protection.Option.AUDIT_READS));
  }

  private static Object[] row(Table table, Box extent) {
    String column = table.columns().get(Column.tiledAmong(table.columns())).name();
    return SystemView.row(Oids.shown(table.oid()), column, extent);
  }
}
