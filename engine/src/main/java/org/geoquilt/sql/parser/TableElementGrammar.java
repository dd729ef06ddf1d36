package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.TableDefinitionEditor;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TypeName;

/**
 * The grammar of columns, constraints and alterations, each read as calls of a {@link
 * TableDefinitionEditor}. A constraint that would not be enforced is refused.
 */
final class TableElementGrammar {
  private static final Map<String, Type> SERIALS =
      Map.of(
          "smallserial",
          Type.SMALLINT,
          "serial2",
          Type.SMALLINT,
          "serial",
          Type.INTEGER,
          "serial4",
          Type.INTEGER,
          "bigserial",
          Type.BIGINT,
          "serial8",
          Type.BIGINT);

  private static final List<String> IDENTITY_OPTIONS =
      List.of("generated", "increment", "minvalue", "maxvalue", "start", "cache", "cycle", "no");

  private final Tokens tokens;

  TableElementGrammar(Tokens tokens) {
    this.tokens = tokens;
  }

  /** The brackets of CREATE TABLE. A constraint may come before the columns that it names. */
  TableBuilder definition(String name) {
    TableBuilder editor = new TableBuilder(new Table(0, name, List.of(), List.of()));
    List<Consumer<TableDefinitionEditor>> constraints = new ArrayList<>();
    tokens.expect("(");
    for (boolean more = !tokens.at(")"); more; more = tokens.accept(",")) {
      if (beginsConstraint(tokens.peek())) {
        constraints.add(constraint(null));
      } else {
        column().accept(editor);
      }
    }
    tokens.expect(")");
    constraints.forEach(constraint -> constraint.accept(editor));
    return editor;
  }

  /** One action of ALTER TABLE. */
  Consumer<TableDefinitionEditor> alteration() {
    if (tokens.accept("add")) {
      return beginsConstraint(tokens.peek()) ? constraint(null) : addedColumn();
    }
    if (tokens.at("set", "(")) {
      tokens.next();
      return DdlGrammar.storageParameters(tokens);
    }
    if (tokens.accept("drop")) {
      return dropped();
    }
    boolean renames = tokens.accept("rename");
    if (!renames && !tokens.accept("alter")) {
      throw SqlException.unsupported("ALTER TABLE " + tokens.label().toUpperCase(Locale.ROOT));
    }
    tokens.accept("column");
    String column = tokens.name();
    if (!renames) {
      return alteredColumn(column);
    }
    tokens.expect("to");
    String name = tokens.name();
    return editor -> editor.rename(column, name);
  }

  private Consumer<TableDefinitionEditor> addedColumn() {
    tokens.accept("column");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.peek().text();
    Consumer<TableDefinitionEditor> column = column();
    return editor -> {
      if (!ifNotExists || !editor.has(name)) {
        column.accept(editor);
      }
    };
  }

  private Consumer<TableDefinitionEditor> dropped() {
    boolean constraint = !tokens.accept("column") && tokens.accept("constraint");
    boolean ifExists = tokens.accept("if", "exists");
    String name = tokens.name();
    tokens.acceptAny("cascade", "restrict");
    return editor -> {
      if (constraint) {
        editor.dropConstraint(name, ifExists);
      } else if (!ifExists || editor.has(name)) {
        editor.drop(name);
      }
    };
  }

  private Consumer<TableDefinitionEditor> alteredColumn(String column) {
    if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
      TypeName type = TypeName.parse(tokens);
      String source = tokens.accept("using") ? expression() : null;
      return editor -> editor.retype(column, type.resolveStored(), type.modifiers(), source);
    }
    if (tokens.accept("add", "generated")) {
      return identity(column);
    }
    if (tokens.accept("drop", "identity")) {
      boolean ifExists = tokens.accept("if", "exists");
      return editor -> editor.dropIdentity(column, ifExists);
    }
    if (tokens.at("restart")
        || IDENTITY_OPTIONS.stream().anyMatch(option -> tokens.at("set", option))) {
      return alteredIdentity(column);
    }
    boolean sets = !tokens.accept("drop") && tokens.accept("set");
    if (tokens.accept("not", "null")) {
      return editor -> editor.setNotNull(column, sets);
    }
    if (!tokens.accept("default")) {
      throw SqlException.unsupported("this alteration of a column");
    }
    return sets ? defaultClause(column, false) : editor -> editor.setDefault(column, null);
  }

  private Consumer<TableDefinitionEditor> column() {
    tokens.refuse("like");
    String name = tokens.name();
    TypeName type = TypeName.parse(tokens);
    Type serial = type.array() ? null : SERIALS.get(type.name());
    Column column =
        new Column(
            name,
            serial == null ? type.resolveStored() : serial,
            type.modifiers(),
            serial != null,
            serial != null);
    List<Consumer<TableDefinitionEditor>> changes = new ArrayList<>();
    for (int sources = 0; !tokens.atEnd() && !tokens.atAny(",", ")"); ) {
      if (tokens.atAny("default", "generated") && ++sources > 1) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "column \"%s\" has more than one default, identity or generation expression"
                .formatted(name));
      }
      changes.add(qualifier(name));
    }
    return editor -> {
      editor.add(column);
      changes.forEach(change -> change.accept(editor));
    };
  }

  private Consumer<TableDefinitionEditor> qualifier(String column) {
    if (tokens.accept("not", "null")) {
      return editor -> editor.setNotNull(column, true);
    }
    if (tokens.accept("null")) {
      return _ -> {};
    }
    if (tokens.accept("default")) {
      return defaultClause(column, true);
    }
    if (tokens.accept("generated", "always", "as", "(")) {
      String value = expression();
      tokens.expect(")", "stored");
      return editor -> editor.generate(column, value);
    }
    return tokens.accept("generated") ? identity(column) : constraint(column);
  }

  private Consumer<TableDefinitionEditor> defaultClause(String column, boolean isNew) {
    String value =
        Token.written(tokens.consumedBy(new QueryGrammar(tokens, new NodeFactory())::term));
    Consumer<TableDefinitionEditor> set = editor -> editor.setDefault(column, value);
    return isNew ? set.andThen(editor -> editor.fill(column, value)) : set;
  }

  private Consumer<TableDefinitionEditor> identity(String column) {
    boolean always = isAlways();
    tokens.expect("as", "identity");
    SequenceClauses clauses = SequenceGrammar.ofIdentity(tokens);
    return editor -> editor.makeIdentity(column, always, clauses);
  }

  private boolean isAlways() {
    boolean always = tokens.accept("always");
    if (!always) {
      tokens.expect("by", "default");
    }
    return always;
  }

  private Consumer<TableDefinitionEditor> alteredIdentity(String column) {
    SequenceGrammar options = new SequenceGrammar(tokens);
    Optional<Boolean> always = Optional.empty();
    while (tokens.at("restart") || tokens.accept("set")) {
      if (tokens.accept("generated")) {
        always = Optional.of(isAlways());
      } else {
        options.option();
      }
    }
    Optional<Boolean> chosen = always;
    return editor -> editor.alterIdentity(column, chosen, options.clauses());
  }

  static boolean beginsConstraint(Token token) {
    return Stream.of("constraint", "primary", "unique", "check", "foreign").anyMatch(token::is);
  }

  /** Of one column, or with null of the table. */
  private Consumer<TableDefinitionEditor> constraint(String column) {
    String name = tokens.accept("constraint") ? tokens.name() : null;
    tokens.refuse("foreign", "key");
    List.of("references", "collate").forEach(tokens::refuse);
    if (tokens.accept("check")) {
      String condition = tokens.bracketed(this::expression);
      return editor -> editor.addCheck(name, condition);
    }
    boolean primary = tokens.accept("primary", "key");
    if (!primary) {
      tokens.expect("unique");
    }
    List<String> key =
        column != null ? List.of(column) : tokens.bracketed(() -> tokens.list(tokens::name));
    return editor -> editor.addKey(name, key, primary);
  }

  private String expression() {
    return Token.written(DmlGrammar.expression(tokens));
  }
}
