package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.session.system.SystemView.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.session.system.PgRelation.Attribute;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.TypeName;

/**
 * The tables' keys, checks and defaults, as {@code pg_constraint} and {@code pg_attrdef} show them.
 * Tools act on these: GDAL sends NULL for a column that it is told has no default.
 */
record PgConstraints(SystemCatalog database) {

  /**
   * Its OID holds for one version of the catalog. The kind is its {@code contype}, and the index is
   * 0 for a check.
   */
  record Listed(
      long oid,
      PgRelation table,
      String name,
      String kind,
      List<String> columns,
      String definition,
      long index) {}

  List<SystemView> views() {
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_constraint",
            """
            oid oid, conname name, connamespace oid, contype char, condeferrable bool=f,
            condeferred bool=f, convalidated bool=t, conrelid oid, contypid oid=0, conindid oid,
            conparentid oid=0, confrelid oid=0, confupdtype char=null, confdeltype char=null,
            conkey _int2, confkey _int2=null, conbin text, conislocal bool=t, coninhcount int4=0,
            connoinherit bool=f, confmatchtype char=null
            """,
            () -> all().stream().map(this::constraint)),
        new SystemView(
            "pg_catalog",
            "pg_attrdef",
            "oid oid, adrelid oid, adnum int2, adbin text",
            () ->
                CatalogOids.numbered(
                    CatalogOids.DEFAULT,
                    withDefaults()
                        .map(
                            each -> row(each.relation().oid(), each.number(), expression(each))))));
  }

  /** Returns the columns that have a default or a formula, in the order of {@code pg_attrdef}. */
  Stream<Attribute> withDefaults() {
    return database.tablesAsDefined().stream()
        .flatMap(PgRelation::attributes)
        .filter(each -> expression(each) != null);
  }

  List<Listed> all() {
    List<Listed> all = new ArrayList<>();
    for (PgRelation table : database.tablesAsDefined()) {
      for (TableRule rule : table.rules()) {
        long oid = CatalogOids.ofRow(CatalogOids.CONSTRAINT, all.size());
        if (rule
                instanceof
                TableRule.Key(
                    String name,
                    List<String> columns,
                    boolean primary,
                    boolean constraint,
                    long index)
            && constraint) {
          String names =
              columns.stream().map(Quoting::nameIfNeeded).collect(joining(", ", " (", ")"));
          all.add(
              new Listed(
                  oid,
                  table,
                  name,
                  primary ? "p" : "u",
                  columns,
                  (primary ? "PRIMARY KEY" : "UNIQUE") + names,
                  Oids.shown(index)));
        } else if (rule instanceof TableRule.Check(String name, String condition)) {
          List<Token> tokens = Lexer.tokens(condition);
          List<String> named =
              table.columns().stream()
                  .map(Column::name)
                  .filter(column -> tokens.stream().anyMatch(token -> token.names(column)))
                  .toList();
          all.add(new Listed(oid, table, name, "c", named, "CHECK (" + compact(tokens) + ")", 0));
        }
      }
    }
    return all;
  }

  private Object[] constraint(Listed listed) {
    return row(
        listed.oid(),
        listed.name(),
        database.oidOfSchema(listed.table().schema()),
        listed.kind(),
        listed.table().oid(),
        listed.index(),
        listed.table().numbers(listed.columns()),
        listed.kind().equals("c") ? listed.definition().substring("CHECK ".length()) : null);
  }

  /** The SQL of a column's default or formula, or null. */
  static String expression(Attribute attribute) {
    Column column = attribute.column();
    PgRelation table = attribute.relation();
    for (TableRule rule : table.rules()) {
      if (rule instanceof TableRule.Default(String name, String sql, List<Long> _)
          && name.equals(column.name())) {
        return shown(Lexer.tokens(sql), column);
      } else if (rule instanceof TableRule.Generated(String name, String sql)
          && name.equals(column.name())) {
        return shown(Lexer.tokens(sql), column);
      }
    }
    return null;
  }

  /** As PostgreSQL would, since tools tell a literal from an expression by its form. */
  static String shown(List<Token> tokens, Column column) {
    Token first = tokens.getFirst();
    if (tokens.size() == 1 && first.kind() == Token.Kind.STRING) {
      return Quoting.literal(first.text())
          + "::"
          + CatalogType.format(new Column("", column.type()));
    }
    if (tokens.size() == 1
        && first.kind() == Token.Kind.WORD
        && first.text().matches("current_(date|time|timestamp|user|role|schema|catalog)")) {
      return first.text().toUpperCase(Locale.ROOT);
    }
    if (tokens.size() == 2 && first.is("-")) {
      return "-" + Token.written(tokens.subList(1, 2));
    }
    return isOneOperand(tokens) ? compact(tokens) : "(" + compact(tokens) + ")";
  }

  /**
   * Whether it is a literal, a name, a call or something in brackets, with no operator but casts.
   * Only those are sure to need no brackets in a CREATE TABLE, whose DEFAULT has a narrower
   * grammar.
   */
  private static boolean isOneOperand(List<Token> expression) {
    Tokens tokens = new Tokens(expression);
    if (tokens.at("not")
        || expression.stream()
            .anyMatch(each -> each.kind() == Token.Kind.OPERATOR && !each.is("::"))) {
      return false;
    }
    do {
      tokens.skip();
    } while (tokens.accept(".") || tokens.at("(") || tokens.peek().kind() == Token.Kind.STRING);
    while (tokens.at("[")) {
      while (!tokens.atEnd() && !tokens.accept("]")) {
        tokens.skip();
      }
    }
    while (tokens.accept("::")) {
      TypeName.parse(tokens);
    }
    return tokens.atEnd();
  }

  static String compact(List<Token> tokens) {
    StringBuilder out = new StringBuilder();
    Token before = null;
    for (Token token : tokens) {
      boolean joined =
          before == null
              || Stream.of("(", "[", "::", ".").anyMatch(before::is)
              || (before.is(":") && token.is("="))
              || Stream.of(")", "[", "]", ",", "::", ".").anyMatch(token::is)
              || (token.is("(")
                  && before.kind() == Token.Kind.WORD
                  && Quoting.nameIfNeeded(before.text()).equals(before.text()));
      out.append(joined ? "" : " ").append(Token.written(List.of(token)));
      before = token;
    }
    return out.toString();
  }
}
