package org.geoquilt.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.geoquilt.catalog.Rule;
import org.geoquilt.data.Column;
import org.geoquilt.data.Modifiers;
import org.geoquilt.data.Type;
import org.geoquilt.sql.syntax.Tokens;
import org.geoquilt.sql.syntax.TypeName;

/** The brackets of CREATE TABLE. A constraint that would not be enforced is refused. */
final class ColumnDefinitions {
  private static final Map<String, Type> SERIALS =
      Map.of(
          "smallserial", Type.SMALLINT,
          "serial2", Type.SMALLINT,
          "serial", Type.INTEGER,
          "serial4", Type.INTEGER,
          "bigserial", Type.BIGINT,
          "serial8", Type.BIGINT);

  private final Tokens tokens;
  private final List<Column> columns = new ArrayList<>();
  private final List<Rule> rules = new ArrayList<>();
  private final String table;

  private ColumnDefinitions(Tokens tokens, String table) {
    this.tokens = tokens;
    this.table = table;
  }

  static ColumnDefinitions parse(Tokens tokens, String table) {
    ColumnDefinitions definitions = new ColumnDefinitions(tokens, table);
    return tokens.accept("(", ")") ? definitions : tokens.bracketed(definitions::all);
  }

  /** Those of the primary key are NOT NULL. */
  List<Column> columns() {
    List<Column> all = new ArrayList<>(columns);
    for (Rule rule : rules) {
      if (rule instanceof Rule.Key key) {
        for (int i : Column.positions(all, key.columns())) {
          Column c = all.get(i);
          all.set(
              i,
              new Column(
                  c.name(), c.type(), c.modifiers(), c.notNull() || key.primary(), c.serial()));
        }
      }
    }
    return all;
  }

  List<Rule> rules() {
    return rules;
  }

  private ColumnDefinitions all() {
    do {
      if (!acceptConstraint(tokens::optionalNames)) {
        columns.add(column());
      }
    } while (tokens.accept(","));
    return this;
  }

  private Column column() {
    tokens.refuse("like");
    String name = tokens.name();
    TypeName type = TypeName.parse(tokens);
    Type serial = type.array() ? null : SERIALS.get(type.name());
    boolean notNull = serial != null;
    while (!tokens.atAny(",", ")")) {
      if (acceptConstraint(() -> List.of(name))) {
        continue;
      }
      if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (!tokens.accept("default", "null")) {
        tokens.refuse("default");
        tokens.expect("null");
      }
    }
    Column column =
        new Column(
            name,
            serial == null ? type.resolve() : serial,
            type.modifiers(),
            notNull,
            serial != null);
    Modifiers.of(column);
    return column;
  }

  private boolean acceptConstraint(Supplier<List<String>> names) {
    String name = tokens.accept("constraint") ? tokens.name() : null;
    tokens.refuse("foreign", "key");
    tokens.refuse("generated", "always");
    tokens.refuse("generated", "by", "default");
    List.of("check", "references", "collate").forEach(tokens::refuse);
    boolean primary = tokens.accept("primary", "key");
    if (!primary && !tokens.accept("unique")) {
      return false;
    }
    List<String> key = names.get();
    if (key.isEmpty()) {
      throw tokens.unexpected();
    }
    String usual = table + (primary ? "_pkey" : "_" + String.join("_", key) + "_key");
    rules.add(new Rule.Key(name == null ? usual : name, key, primary));
    return true;
  }
}
