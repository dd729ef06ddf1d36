package org.geoquilt.session.statement;

import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** The rows that users have added to {@code spatial_ref_sys}, which a plan takes to the workers. */
public final class AddedSystems {
  public static final TableName TABLE = new TableName(TableName.PUBLIC, "spatial_ref_sys");

  private static final ScopedValue<Boolean> WITHOUT_VIEW = ScopedValue.newInstance();

  /** The keys are compared by identity, and each commit to a table makes a new one. */
  private static final Map<Table, List<String>> CACHE = new MapMaker().weakKeys().makeMap();

  private AddedSystems() {}

  /** Runs statements for which the view does not exist, so that a table can take its name. */
  public static void withoutView(Runnable statements) {
    ScopedValue.where(WITHOUT_VIEW, true).run(statements);
  }

  static boolean hides(String view) {
    return WITHOUT_VIEW.isBound() && view.equals(TABLE.name());
  }

  /**
   * Returns the added systems for their function, or a call of {@code ST_Transform} that knows
   * them, if there are any.
   */
  static Optional<Expr> call(String function, List<Expr> arguments, StatementContext context) {
    if (function.equals(AddedDefinitions.FUNCTION) && arguments.isEmpty()) {
      return Optional.of(new Expr.Constant(all(context), Type.TEXT_ARRAY));
    }
    if (!function.equals("st_transform")) {
      return Optional.empty();
    }

    List<String> added = all(context);
    if (added.isEmpty() || arguments.size() < 2) {
      return Optional.empty();
    }
    List<Expr> all = new ArrayList<>(arguments);
    all.add(1, new Expr.Constant(added, Type.TEXT_ARRAY));
    return Optional.of(Expressions.call(TransformFunctions.WITH_ADDED_SYSTEMS, all));
  }

  private static List<String> all(StatementContext context) {
    return stored(context).map(table -> definitions(table, context)).orElse(List.of());
  }

  /** An earlier release let any table have the name. */
  private static Optional<Table> stored(StatementContext context) {
    return context
        .snapshot()
        .namespace()
        .relation(Schema.PUBLIC.oid(), TABLE.name())
        .filter(Table.class::isInstance)
        .map(Table.class::cast)
        .filter(
            table ->
                table.view().isEmpty()
                    && table.columns().stream()
                        .map(Column::name)
                        .toList()
                        .containsAll(List.of("srid", "auth_name", "auth_srid", "proj4text")));
  }

  private static List<String> definitions(Table table, StatementContext context) {
    if (context.transaction().hasChanges()) {
      return read(context);
    }
    List<String> known = CACHE.get(table);
    if (known == null) {
      known = read(context);
      CACHE.put(table, known);
    }
    return known;
  }

  /** Returns each SRID followed by its definition: a built-in system's code, or a PROJ string. */
  private static List<String> read(StatementContext context) {
    List<List<String>> listed = new ArrayList<>();
    try (BatchSource source =
        context.queries().lookUp(new Statement.Query(Lexer.tokens(AddedDefinitions.QUERY)))) {
      for (Batch rows = source.next(); rows != null; rows = source.next()) {
        for (int row = 0; row < rows.size(); row++) {
          int at = row;
          listed.add(
              rows.columns().stream()
                  .map(column -> Objects.toString(column.get(at), null))
                  .toList());
        }
      }
    }
    return AddedDefinitions.among(listed).pairs();
  }
}
