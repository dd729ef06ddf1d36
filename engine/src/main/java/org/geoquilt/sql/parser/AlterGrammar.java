package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.statement.TableDefinitionEditor;
import org.geoquilt.sql.tree.TableName;

/** The grammar of ALTER TABLE, and of the other ways to write it. */
final class AlterGrammar {
  private AlterGrammar() {}

  static Statement alter(Tokens tokens) {
    tokens.expect("alter");

    if (tokens.accept("schema")) {
      return SchemaGrammar.alter(tokens);
    }
    RelationKind kind = DdlGrammar.relationKind("ALTER", tokens);
    boolean ifExists = tokens.accept("if", "exists");
    TableName table = TableName.parse(tokens);
    String tag = "ALTER " + kind.keywords();
    Map<Protection.Option, Boolean> options = PolicyGrammar.optionActions(tokens);
    if (!options.isEmpty()) {
      return new Statement.ChangeRights(
          tag, new RightsChange.SetOptions(kind, table, ifExists, options));
    } else if (tokens.accept("owner", "to")) {
      String owner = PrivilegeGrammar.role(tokens);
      if (tokens.at(",")) {
        throw SqlException.unsupported("OWNER TO beside another action");
      }
      return new Statement.ChangeRights(
          tag, new RightsChange.RelationOwner(kind, table, ifExists, owner));
    } else if (tokens.accept("rename", "to")) {
      return new Statement.AlterRelation(kind, table, ifExists, tokens.name(), null);
    } else if (tokens.accept("set", "schema")) {
      return new Statement.AlterRelation(kind, table, ifExists, null, tokens.name());
    } else if (isTuning(kind, tokens)) {
      tokens.skipRest();
      return new Statement.AlterRelation(kind, table, ifExists, null, null);
    } else if (kind == RelationKind.SEQUENCE && !tokens.atEnd()) {
      return new Statement.AlterSequence(table, ifExists, SequenceGrammar.ofStatement(tokens));
    } else if (kind != RelationKind.TABLE) {
      throw SqlException.unsupported("this form of ALTER " + kind.keywords());
    }
    return new Statement.AlterTable("ALTER TABLE", table, ifExists, actions(tokens), null);
  }

  /** As in PostgreSQL, the actions run in this order, wherever they are written. */
  private enum Pass {
    DROP,
    CHANGE_TYPE,
    ADD_COLUMN,
    OTHER
  }

  private static List<Consumer<TableDefinitionEditor>> actions(Tokens tokens) {
    Map<Pass, List<Consumer<TableDefinitionEditor>>> actions = new EnumMap<>(Pass.class);
    do {
      actions
          .computeIfAbsent(passOf(tokens), _ -> new ArrayList<>())
          .add(new TableElementGrammar(tokens).alteration());
    } while (tokens.accept(","));
    return actions.values().stream().flatMap(List::stream).toList();
  }

  private static Pass passOf(Tokens tokens) {
    int verb = !tokens.at("alter") ? 0 : tokens.peek(1).is("column") ? 3 : 2;
    if (tokens.peek(verb).is("drop")) {
      return Pass.DROP;
    } else if (tokens.peek(verb).is("type")
        || (tokens.peek(verb).is("set") && tokens.peek(verb + 1).is("data"))) {
      return Pass.CHANGE_TYPE;
    }
    return tokens.at("add") && !TableElementGrammar.beginsConstraint(tokens.peek(1))
        ? Pass.ADD_COLUMN
        : Pass.OTHER;
  }

  /** One action about how PostgreSQL stores the relation, which has no effect here. */
  private static boolean isTuning(RelationKind kind, Tokens tokens) {
    // The options of a view, such as security_barrier, do more than tune it.
    return kind != RelationKind.VIEW
        && tokens.rest().stream().noneMatch(token -> token.is("tile_by"))
        && Token.written(tokens.rest())
            .matches("cluster on [^,]*|set (logged|unlogged|\\([^()]*\\))");
  }

  static boolean atPostgisProcedure(Tokens tokens) {
    Token name = tokens.peek(tokens.peek(1).is("public") ? 3 : 1);
    return tokens.at("select")
        && Stream.of(
                "addgeometrycolumn",
                "updategeometrysrid",
                "dropgeometrytable",
                "addrasterconstraints",
                "addoverviewconstraints")
            .anyMatch(name::is);
  }

  /** {@code SELECT AddGeometryColumn(...)} and its like, with literals. */
  static Statement postgisProcedure(Tokens tokens) {
    tokens.expect("select");
    String function = tokens.dottedName().getLast();
    if (function.equals("dropgeometrytable")) {
      return dropGeometryTable(function, tokens);
    } else if (function.endsWith("constraints")) {
      return rasterConstraints(function, tokens);
    }
    List<String> given = new ArrayList<>(tokens.bracketed(() -> tokens.list(tokens::setting)));
    given.removeIf(argument -> argument.equals("true"));
    boolean adds = function.equals("addgeometrycolumn");
    int first = given.size() - (adds ? 5 : 3);
    if (first < 0) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, function + " needs more arguments");
    }
    String schema = first == 0 || given.get(first - 1).isEmpty() ? null : given.get(first - 1);
    TableName table = new TableName(schema, given.get(first));
    String column = given.get(first + 1);
    String srid = "" + Math.max(0, (Long) TextFormat.parse(Type.INTEGER, given.get(first + 2)));
    String place =
        "%s.%s.%s SRID".formatted(schema == null ? TableName.PUBLIC : schema, table.name(), column);
    Consumer<TableDefinitionEditor> change =
        adds ? add(column, given.get(first + 3), given.getLast(), srid) : relabel(column, srid);
    String answer =
        adds
            ? "%s:%s TYPE:%s DIMS:%s ".formatted(place, srid, given.get(first + 3), given.getLast())
            : place + " changed to " + srid;
    return new Statement.AlterTable(
        "SELECT 1", table, false, List.of(change), new Statement.Answer(function, answer));
  }

  /**
   * A script of raster2pgsql must get past these calls. They add no constraint, and so warn and
   * answer false. Their names come first: those of one column or of two, each perhaps with a
   * schema.
   */
  private static Statement rasterConstraints(String function, Tokens tokens) {
    List<String> names =
        tokens.bracketed(() -> tokens.list(tokens::setting)).stream()
            .takeWhile(argument -> !argument.matches("true|false|[0-9]+"))
            .toList();
    if (names.size() < 2) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, function + " needs more arguments");
    }
    boolean hasSchema = names.size() % 3 == 0;
    String schema = hasSchema && !names.getFirst().isEmpty() ? names.getFirst() : null;
    return new Statement.AlterTable(
        "SELECT 1",
        new TableName(schema, names.get(hasSchema ? 1 : 0)),
        false,
        List.of(editor -> editor.column(names.get(hasSchema ? 2 : 1))),
        new Statement.Answer(
            function,
            "f",
            function
                + " added no constraint, so tiles of any system, size and bands can be stored"));
  }

  /** QGIS calls it with a FROM clause that has a row if the table exists. */
  private static Statement dropGeometryTable(String function, Tokens tokens) {
    List<String> given = tokens.bracketed(() -> tokens.list(() -> literal(function, tokens)));
    if (given.size() > 3) {
      throw new SqlException(SqlState.UNDEFINED_FUNCTION, function + " needs fewer arguments");
    } else if (!tokens.atEnd() && !tokens.at("from")) {
      throw SqlException.unsupported("anything but a FROM clause after " + function);
    }
    String schema = given.size() == 1 ? "" : given.get(given.size() - 2);
    TableName table = new TableName(schema.isEmpty() ? null : schema, given.getLast());
    String calls = "SELECT count(*) FROM (SELECT 1 %s) AS calls";
    String answer = (schema.isEmpty() ? TableName.PUBLIC : schema) + "." + table.name();
    return new Statement.DropGeometryTable(
        new Statement.Drop(RelationKind.TABLE, List.of(table), true, false),
        (Statement.Query)
            StatementParser.parse(
                    calls.formatted(Token.written(tokens.consumedBy(tokens::skipRest))))
                .getFirst(),
        new Statement.Answer(function, answer + " dropped."));
  }

  private static String literal(String function, Tokens tokens) {
    if (tokens.peek().kind() != Token.Kind.STRING) {
      throw SqlException.unsupported(function + " of anything but string literals");
    }
    return tokens.next().text();
  }

  private static Consumer<TableDefinitionEditor> add(
      String column, String kind, String dimensions, String srid) {
    boolean measured = kind.toUpperCase(Locale.ROOT).endsWith("M");
    String suffix = dimensions.equals("4") ? "ZM" : dimensions.equals("3") && !measured ? "Z" : "";
    return editor ->
        editor.add(new Column(column, Type.GEOMETRY, List.of(kind + suffix, srid), false));
  }

  private static Consumer<TableDefinitionEditor> relabel(String column, String srid) {
    return editor -> {
      if (!srid.equals("0")) {
        CrsTables.requireListed(Integer.parseInt(srid));
      }
      List<String> old = editor.column(column).modifiers();
      editor.retype(
          column,
          editor.column(column).type(),
          List.of(old.isEmpty() ? "geometry" : old.getFirst(), srid),
          "ST_SetSRID(%s, %s)".formatted(Quoting.name(column), srid));
    };
  }
}
