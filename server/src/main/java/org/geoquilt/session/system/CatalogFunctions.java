package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.DeferredErrors;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.expression.ir.Expr.Constant;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.tree.TableName;

/**
 * Constant folding of catalog functions: one call of a function that reads the catalog. The catalog
 * is small and fixed for the statement, so each becomes a constant, or a CASE over all the
 * arguments for which it has an answer.
 */
record CatalogFunctions(SystemCatalog database, List<Expr> arguments) {
  private static final Pattern IDENTIFIER = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|([^.\\s\"]+)");

  /** Null if there is no such function. */
  Expr call(String function) {
    return switch (function) {
      case "pg_type_is_visible", "pg_function_is_visible", "pg_collation_is_visible" ->
          new Constant(1L, Type.BOOLEAN);
      case "pg_relation_is_publishable", "pg_is_other_temp_schema" ->
          new Constant(0L, Type.BOOLEAN);
      case "obj_description" -> comment();
      case "col_description" ->
          lookUp(
              Type.TEXT,
              2,
              database.tables().stream()
                  .flatMap(
                      table ->
                          table.comments().entrySet().stream()
                              .map(each -> row(table.oid(), each.getKey(), each.getValue()))));
      case "shobj_description",
          "pg_get_statisticsobjdef_columns",
          "pg_get_triggerdef",
          "pg_get_partkeydef" ->
          text(null);
      case "pg_tablespace_location" -> text("");
      case "pg_get_viewdef" -> viewDefinition();
      case "pg_get_function_arguments" ->
          lookUp(Type.TEXT, 1, new PgFunctions(database).arguments(true));
      case "pg_get_function_identity_arguments" ->
          lookUp(Type.TEXT, 1, new PgFunctions(database).arguments(false));
      case "pg_get_function_result" -> lookUp(Type.TEXT, 1, new PgFunctions(database).results());
      case "pg_get_function_sqlbody" ->
          lookUp(Type.TEXT, 1, new PgFunctions(database).boundBodies());
      case "acldefault" -> defaultAcl();
      case "pg_get_serial_sequence" -> serialSequence();
      case "pg_table_size", "pg_relation_size", "pg_total_relation_size" ->
          new RelationSizes(database).ofRelation(argument(0));
      case "pg_indexes_size" -> new RelationSizes(database).ofIndexes(argument(0));
      case "pg_database_size" -> new RelationSizes(database).ofDatabase(argument(0));
      // The catalogs hold an expression as its SQL.
      case "pg_get_expr" -> Expressions.cast(argument(0), Type.TEXT);
      case "pg_get_constraintdef" ->
          lookUp(
              Type.TEXT,
              1,
              new PgConstraints(database)
                  .all().stream().map(each -> row(each.oid(), each.definition())));
      case "pg_get_indexdef" -> indexDefinition();

      case "pg_encoding_to_char" -> new Constant("UTF8", Type.NAME);
      case "pg_table_is_visible" ->
          lookUp(
              Type.BOOLEAN,
              1,
              database.classes().map(each -> row(each.oid(), database.isVisible(each))));
      case "format_type" -> formatType();
      case "regclass" -> new OidAliases(database).regclass(argument(0));
      case "to_regclass" -> new OidAliases(database).toRegclass(argument(0));
      case "regtype" -> new OidAliases(database).regtype(argument(0));
      case "to_regtype" -> new OidAliases(database).toRegtype(argument(0));
      case "regnamespace" -> new OidAliases(database).regnamespace(argument(0));
      case "regproc" -> new OidAliases(database).regproc(argument(0));
      default -> postgis(function);
    };
  }

  private Expr postgis(String function) {
    return switch (function) {
      case "postgis_version" -> text("3.3 USE_GEOS=1 USE_PROJ=1 USE_STATS=0");
      case "postgis_lib_version" -> text(PostgisViews.VERSION);
      case "postgis_full_version" -> text("POSTGIS=\"" + PostgisViews.VERSION + "\" (Geoquilt)");
      // The releases of GEOS and PROJ to which JTS and Proj4J are closest.
      case "postgis_geos_version" -> text("3.13.0");
      case "postgis_proj_version" -> text("4.9.3");
      case "postgis_typmod_dims" -> ofModifier(Type.INTEGER, shape -> shape.dimensions().count());
      case "postgis_typmod_srid" -> ofModifier(Type.INTEGER, TypeModifiers.Shape::srid);
      case "postgis_typmod_type" -> ofModifier(Type.TEXT, CatalogType::title);

      case EstimatedExtents.FUNCTION -> new EstimatedExtents(database).call(arguments);
      case "find_srid" -> findSrid();
      default -> new PrivilegeFunctions(database, arguments).call(function);
    };
  }

  /** Only relations and functions have comments, and no two of them share an OID. */
  private Expr comment() {
    Stream<Object[]> comments =
        Stream.concat(
            database.tables().stream()
                .filter(table -> table.comments().containsKey(0L))
                .map(table -> row(table.oid(), "pg_class", table.comments().get(0L))),
            new PgFunctions(database)
                .commented()
                .map(each -> row(Oids.shown(each.oid()), "pg_proc", each.comment())));
    return arguments.size() > 1
        ? lookUp(Type.TEXT, 2, comments)
        : lookUp(Type.TEXT, 1, comments.map(each -> row(each[0], each[2])));
  }

  private Expr viewDefinition() {
    Expr oid = Expressions.cast(new OidAliases(database).regclass(argument(0)), Type.OID);
    PgViews views = new PgViews(database);
    return new CatalogFunctions(database, List.of(oid))
        .lookUp(
            Type.TEXT,
            1,
            views
                .stored()
                .filter(
                    view ->
                        !(oid instanceof Constant(Long only, Type _))
                            || only == Oids.shown(view.oid()))
                .map(view -> row(Oids.shown(view.oid()), views.definition(view))));
  }

  /** It is NULL for the kinds of object on which nothing can be granted. */
  private Expr defaultAcl() {
    List<Object[]> rows = new ArrayList<>();
    database
        .roleViews()
        .names()
        .forEach(
            (oid, role) -> {
              rows.add(row("r", oid, PrivilegeViews.defaultAcl(ObjectClass.TABLE, role)));
              rows.add(row("s", oid, PrivilegeViews.defaultAcl(ObjectClass.SEQUENCE, role)));
              rows.add(row("f", oid, PrivilegeViews.defaultAcl(ObjectClass.FUNCTION, role)));
              rows.add(row("n", oid, PrivilegeViews.defaultAcl(ObjectClass.SCHEMA, role)));
            });
    return lookUp(Type.TEXT_ARRAY, 2, rows.stream());
  }

  private Expr serialSequence() {
    OidAliases names = new OidAliases(database);
    Expr table =
        argument(0) instanceof Constant
            ? names.regclass(argument(0))
            : names.toRegclass(argument(0));
    if (Expressions.cast(table, Type.OID) instanceof Constant(Long oid, Type _)
        && argument(1) instanceof Constant(String column, Type _)) {
      database.relations().stream()
          .filter(each -> each.oid() == oid)
          .forEach(each -> Column.positions(each.columns(), List.of(column)));
    }
    return new CatalogFunctions(database, List.of(table, argument(1)))
        .lookUp(
            Type.TEXT,
            2,
            database
                .ownedSequences()
                .map(
                    each ->
                        row(
                            Oids.shown(each.table().oid()),
                            each.column().name(),
                            PgRelation.of(each.sequence(), database.schemaOf(each.sequence()))
                                .qualifiedName())));
  }

  /** The whole statement, or the column of some number. */
  private Expr indexDefinition() {
    List<Object[]> rows = new ArrayList<>();
    for (PgIndexes.Listed index : PgIndexes.of(database.tablesAsDefined()).toList()) {
      rows.add(row(index.oid(), 0, index.definition()));
      List<String> columns = index.columns();
      for (int number = 1; number <= columns.size(); number++) {
        rows.add(row(index.oid(), number, columns.get(number - 1)));
      }
    }
    Expr number = arguments.size() > 1 ? argument(1) : new Constant(0L, Type.INTEGER);
    return new CatalogFunctions(database, List.of(argument(0), number))
        .lookUp(Type.TEXT, 2, rows.stream());
  }

  /** It knows the modifiers that some column has, and refuses others. */
  private Expr formatType() {
    String prefix = database.qualifiesNames() ? TableName.PUBLIC + "." : "";
    Function<Type, String> schemaOf = type -> PgTypes.isOfExtension(type) ? prefix : "";
    Stream<Object[]> modified =
        database
            .attributes()
            .map(PgRelation.Attribute::column)
            .filter(column -> !column.modifiers().isEmpty())
            .map(column -> new Column("", column.type(), column.modifiers(), false))
            .distinct()
            .map(
                c ->
                    row(
                        c.type().oid(),
                        CatalogType.modifier(c),
                        schemaOf.apply(c.type()) + CatalogType.format(c)));
    return Expressions.call(
        "coalesce",
        lookUp(
            Type.TEXT,
            2,
            Stream.concat(
                modified,
                Stream.of(
                    row(Type.BPCHAR.oid(), -1, "bpchar"),
                    row(Type.BPCHAR_ARRAY.oid(), -1, "bpchar[]")))),
        Expressions.call(
            "case",
            Expressions.call(
                ">=", Expressions.cast(argument(1), Type.INTEGER), new Constant(0L, Type.INTEGER)),
            Expressions.call("unsupported", text("format_type with a modifier that no column has")),
            lookUp(
                Type.TEXT,
                1,
                types(type -> row(type.oid(), schemaOf.apply(type) + type.sqlName())))));
  }

  /** Without a schema, the table's name may have one. An unknown column is an error. */
  private Expr findSrid() {
    List<Object[]> rows = new ArrayList<>();
    for (PgRelation.Attribute each : spatialAttributes().toList()) {
      String schema = each.relation().schema();
      String table = each.relation().name();
      String column = each.column().name();
      int srid = new ShapeConstraints(each).srid();
      rows.add(row(schema, table, column, srid));
      if (database.isVisible(each.relation())) {
        rows.add(row("", table, column, srid));
      }
      rows.add(row("", schema + "." + table, column, srid));
    }
    Expr error = text("INVALID_PARAMETER_VALUE find_srid() found no such column of shapes:");
    for (int part = 0; part < 3; part++) {
      error = Expressions.call("||", error, text(" "));
      error = Expressions.call("||", error, Expressions.cast(argument(part), Type.TEXT));
    }
    return Expressions.call(
        "coalesce",
        lookUp(Type.INTEGER, 3, rows.stream()),
        DeferredErrors.unless(error, new Constant(null, Type.INTEGER)));
  }

  private Expr ofModifier(Type result, Function<TypeModifiers.Shape, Object> property) {
    return lookUp(
        result,
        1,
        spatialAttributes()
            .map(PgRelation.Attribute::column)
            .map(c -> row(CatalogType.modifier(c), property.apply(CatalogType.shape(c)))));
  }

  /** Each row holds values of the first arguments, then the answer for them. Otherwise NULL. */
  Expr lookUp(Type result, int keys, Stream<Object[]> rows) {
    List<Expr> branches = new ArrayList<>();
    for (Object[] row : rows.toList()) {
      List<Expr> matches = new ArrayList<>();
      for (int key = 0; key < keys; key++) {
        Type type = row[key] instanceof String ? Type.TEXT : Type.BIGINT;
        Expr value = Expressions.cast(argument(key), type);
        matches.add(Expressions.call("=", value, new Constant(SystemView.box(row[key]), type)));
      }
      branches.add(keys == 1 ? matches.getFirst() : Expressions.call("and", matches));
      branches.add(new Constant(SystemView.box(row[keys]), result));
    }
    return branches.isEmpty() ? new Constant(null, result) : Expressions.call("case", branches);
  }

  private Stream<PgRelation.Attribute> spatialAttributes() {
    return database.storedAttributes().filter(each -> each.column().type().isSpatial());
  }

  private static Stream<Object[]> types(Function<Type, Object[]> row) {
    return CatalogType.ALL.stream().map(row);
  }

  /** The parts of a dotted name. */
  static List<String> identifiers(String name) {
    if (!IDENTIFIER.matcher(name).find()) {
      throw SqlException.unsupported("looking up anything but a constant name");
    }
    return IDENTIFIER
        .matcher(name)
        .results()
        .map(
            part ->
                part.group(1) == null
                    ? Ascii.toLowerCase(part.group(2))
                    : part.group(1).replace("\"\"", "\""))
        .toList();
  }

  private Expr argument(int index) {
    if (index >= arguments.size()) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, "too few arguments for the function");
    }
    return arguments.get(index);
  }

  private static Constant text(String value) {
    return new Constant(value, Type.TEXT);
  }
}
