package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.TableRule.PlainIndex;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.IndexColumns;

/** The indexes, as {@code pg_index}, {@code pg_indexes} and {@code pg_get_indexdef} show them. */
record PgIndexes(SystemCatalog database) {
  private static final Map<String, Integer> METHOD_OIDS =
      Map.of("btree", 403, "hash", 405, "gist", 783, "gin", 2742, "brin", 3580, "spgist", 4000);

  private static final List<String> OPTION_KEYWORDS =
      List.of("collate", "asc", "desc", "nulls", "first", "last");

  /** PostgreSQL gives its own operator classes OIDs from here on. */
  private static final long FIRST_CLASS_OID = 10_000;

  /** Tile servers tell a spatial index by the name of its operator class. */
  private record OperatorClass(String method, String name, boolean isDefault) {
    static OperatorClass of(String method, PlainIndex.Element element, Type type) {
      String usual =
          switch (type) {
            case GEOMETRY, GEOGRAPHY ->
                "%s_%s%s_ops%s"
                    .formatted(
                        method,
                        type.sqlName(),
                        method.equals("brin") ? "_inclusion" : "",
                        type == Type.GEOMETRY && method.matches("gist|spgist|brin") ? "_2d" : "");
            case VARCHAR -> "text_ops";
            default -> CatalogType.name(type) + "_ops";
          };
      String name =
          Lexer.tokens(element.options()).stream()
              .map(Token::text)
              .filter(word -> word.contains("_ops"))
              .findFirst()
              .orElse(usual);
      return new OperatorClass(method, name, name.equals(usual));
    }
  }

  /** An index of a table. */
  record Listed(PgRelation table, TableRule.Indexed rule) {
    long oid() {
      return Oids.shown(rule.oid());
    }

    long methodOid() {
      return METHOD_OIDS.get(shape(rule).method());
    }

    /** Its row of {@code pg_class}. The type of an expression is not known, and shown as text. */
    PgRelation relation() {
      List<Column> columns = new ArrayList<>();
      for (PlainIndex.Element element : allElements()) {
        Optional<String> name = IndexColumns.wholeColumn(element);
        Column source =
            name.isEmpty()
                ? new Column(IndexColumns.label(element), Type.TEXT)
                : table
                    .columns()
                    .get(Column.positions(table.columns(), name.stream().toList()).getFirst());
        columns.add(new Column(source.name(), source.type(), source.modifiers(), false));
      }
      return new PgRelation(
          oid(), table.schema(), rule.name(), "i", columns, table.rows(), List.of());
    }

    /** The SQL of each column or expression, without options. */
    List<String> columns() {
      return allElements().stream().map(PgIndexes::expression).toList();
    }

    String definition() {
      return PgIndexes.definition(rule, table.qualifiedName());
    }

    private Stream<OperatorClass> operatorClasses() {
      return Streams.zip(
          shape(rule).elements().stream(),
          relation().columns().stream(),
          (element, column) -> OperatorClass.of(shape(rule).method(), element, column.type()));
    }

    private List<PlainIndex.Element> allElements() {
      return PlanBuilder.concat(shape(rule).elements(), elements(shape(rule).included()));
    }

    /** The number of the table's column, or 0 for an expression. */
    private long number(PlainIndex.Element element) {
      return IndexColumns.wholeColumn(element)
          .map(name -> table.numbers(List.of(name)).getFirst())
          .orElse(0L);
    }
  }

  List<SystemView> views() {
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_am",
            "oid oid, amname name, amhandler regproc=0, amtype char=i",
            () ->
                METHOD_OIDS.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .map(method -> row(method.getValue(), method.getKey()))),
        new SystemView(
            "pg_catalog",
            "pg_index",
            """
            indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
            indisprimary bool, indisclustered bool=f, indisvalid bool=t, indisreplident bool=f,
            indkey int2vector, indclass oidvector, indoption int2vector, indexprs text,
            indpred text, indnullsnotdistinct bool=f, indisexclusion bool=f, indimmediate bool=t,
            indisready bool=t
            """,
            () -> {
              Map<OperatorClass, Long> classes = operatorClasses();
              return all().map(index -> index(index, classes));
            }),
        new SystemView(
            "pg_catalog",
            "pg_opclass",
            "oid oid, opcmethod oid, opcname name, opcnamespace oid=11, opcowner oid=10, opcdefault bool",
            () ->
                operatorClasses().entrySet().stream()
                    .map(
                        each ->
                            row(
                                each.getValue(),
                                METHOD_OIDS.get(each.getKey().method),
                                each.getKey().name,
                                each.getKey().isDefault))),
        new SystemView(
            "pg_catalog",
            "pg_indexes",
            "schemaname name, tablename name, indexname name, tablespace name=null, indexdef text",
            () ->
                all()
                    .map(
                        it ->
                            row(
                                it.table.schema(),
                                it.table.name(),
                                it.rule.name(),
                                it.definition()))));
  }

  /** Numbers the operator classes that some index has. */
  private Map<OperatorClass, Long> operatorClasses() {
    Map<OperatorClass, Long> oids = new LinkedHashMap<>();
    all()
        .flatMap(Listed::operatorClasses)
        .forEach(each -> oids.putIfAbsent(each, FIRST_CLASS_OID + oids.size()));
    return oids;
  }

  Stream<Listed> all() {
    return of(database.tables());
  }

  static Stream<Listed> of(List<PgRelation> tables) {
    return tables.stream()
        .flatMap(table -> table.indexRules().stream().map(rule -> new Listed(table, rule)));
  }

  private static Object[] index(Listed index, Map<OperatorClass, Long> classes) {
    PlainIndex shape = shape(index.rule);
    String expressions =
        shape.elements().stream()
            .filter(element -> index.number(element) == 0)
            .map(PgIndexes::expression)
            .collect(joining(", "));
    return row(
        index.oid(),
        index.table.oid(),
        index.allElements().size(),
        shape.elements().size(),
        index.rule instanceof TableRule.Key,
        index.rule instanceof TableRule.Key key && key.primary(),
        index.allElements().stream().map(index::number).toList(),
        index.operatorClasses().map(classes::get).toList(),
        shape.elements().stream().map(PgIndexes::orderFlags).toList(),
        expressions.isEmpty() ? null : expressions,
        shape.predicate().isEmpty() ? null : compact(shape.predicate()));
  }

  /** Returns an element of {@code indoption}: 1 for DESC, plus 2 for NULLS FIRST. */
  private static long orderFlags(PlainIndex.Element element) {
    List<Token> options = Lexer.tokens(element.options());
    Predicate<String> has = word -> options.stream().anyMatch(token -> token.is(word));
    boolean nullsFirst = has.test("nulls") ? has.test("first") : has.test("desc");
    return (has.test("desc") ? 1L : 0L) + (nullsFirst ? 2L : 0L);
  }

  /** The statement that makes the index, on the table with this name in SQL. */
  static String definition(TableRule.Indexed rule, String table) {
    PlainIndex shape = shape(rule);
    return "CREATE %sINDEX %s ON %s USING %s (%s)%s%s"
        .formatted(
            rule instanceof TableRule.Key ? "UNIQUE " : "",
            Quoting.nameIfNeeded(rule.name()),
            table,
            shape.method(),
            listed(shape.elements()),
            shape.included().isEmpty()
                ? ""
                : " INCLUDE (" + listed(elements(shape.included())) + ")",
            shape.predicate().isEmpty() ? "" : " WHERE " + compact(shape.predicate()));
  }

  /** A key has the columns and the method that this plain index would have. */
  private static PlainIndex shape(TableRule.Indexed rule) {
    return switch (rule) {
      case PlainIndex index -> index;
      case TableRule.Key key ->
          new PlainIndex(key.name(), "btree", elements(key.columns()), List.of(), "", key.oid());
    };
  }

  private static List<PlainIndex.Element> elements(List<String> columns) {
    return columns.stream().map(name -> new PlainIndex.Element(Quoting.name(name), "")).toList();
  }

  private static String listed(List<PlainIndex.Element> elements) {
    return elements.stream()
        .map(it -> expression(it) + (it.options().isEmpty() ? "" : " " + options(it)))
        .collect(joining(", "));
  }

  /** PostgreSQL writes their keywords in capitals. */
  private static String options(PlainIndex.Element element) {
    return PgConstraints.compact(
        Lexer.tokens(element.options()).stream()
            .map(
                token ->
                    OPTION_KEYWORDS.stream().anyMatch(token::is)
                        ? new Token(token.kind(), Ascii.toUpperCase(token.text()))
                        : token)
            .toList());
  }

  private static String expression(PlainIndex.Element element) {
    return IndexColumns.wholeColumn(element)
        .map(Quoting::nameIfNeeded)
        .orElseGet(() -> compact(element.expression()));
  }

  private static String compact(String sql) {
    return PgConstraints.compact(Lexer.tokens(sql));
  }
}
