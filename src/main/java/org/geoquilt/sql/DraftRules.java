package org.geoquilt.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Rule;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/** The rules of a {@link TableDraft}, which follow its columns and have distinct names. */
final class DraftRules {
  private final List<Rule> rules;

  DraftRules(List<Rule> rules) {
    this.rules = new ArrayList<>(rules);
  }

  List<Rule> all() {
    return List.copyOf(rules);
  }

  void add(Rule rule) {
    rules.add(rule);
  }

  Optional<Rule.Key> primaryKey() {
    return rules.stream()
        .filter(Rule.Key.class::isInstance)
        .map(Rule.Key.class::cast)
        .filter(Rule.Key::primary)
        .findAny();
  }

  void dropDefault(String column) {
    rules.removeIf(rule -> rule instanceof Rule.Default && goesWith(rule, column));
  }

  void dropColumn(String column) {
    requireNoFormulaReads(column, SqlState.DEPENDENT_OBJECTS);
    rules.removeIf(rule -> goesWith(rule, column));
  }

  /** Whether the column has a rule whose meaning depends on its type. */
  boolean anyIsTyped(String column) {
    return rules.stream().anyMatch(rule -> !(rule instanceof Rule.Key) && goesWith(rule, column));
  }

  private static boolean goesWith(Rule rule, String column) {
    return switch (rule) {
      case Rule.Key key -> key.columns().contains(column);
      case Rule.Check check -> ColumnMentions.reads(check.condition(), column);
      case Rule.Default preset -> preset.column().equals(column);
      case Rule.Generated generated -> generated.column().equals(column);
      case Rule.Identity identity -> identity.column().equals(column);
      case Rule.View _ -> false;
    };
  }

  void requireNoFormulaReads(String column, SqlState otherwise) {
    if (rules.stream()
        .anyMatch(
            rule ->
                rule instanceof Rule.Generated how && ColumnMentions.reads(how.value(), column))) {
      throw new SqlException(otherwise, "a generated column depends on \"" + column + "\"");
    }
  }

  void renameColumn(String column, String other) {
    UnaryOperator<String> renamed = each -> each.equals(column) ? other : each;
    rules.replaceAll(
        rule ->
            switch (rule) {
              case Rule.Key key ->
                  new Rule.Key(
                      key.name(), key.columns().stream().map(renamed).toList(), key.primary());
              case Rule.Check check ->
                  new Rule.Check(
                      check.name(), ColumnMentions.renamed(check.condition(), column, other));
              case Rule.Default preset ->
                  new Rule.Default(renamed.apply(preset.column()), preset.value());
              case Rule.Generated how ->
                  new Rule.Generated(
                      renamed.apply(how.column()),
                      ColumnMentions.renamed(how.value(), column, other));
              case Rule.Identity identity -> new Rule.Identity(renamed.apply(identity.column()));
              case Rule.View view -> view;
            });
  }

  /** The given name, or else one that ends as usual, and then in a number if that is taken. */
  String freeName(String table, String given, String usual) {
    if (given != null && hasConstraint(given)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists".formatted(given, table));
    }
    String free = given == null ? table + "_" + usual : given;
    for (int number = 1; hasConstraint(free); number++) {
      free = table + "_" + usual + number;
    }
    return free;
  }

  boolean hasConstraint(String constraint) {
    return rules.stream().anyMatch(rule -> isNamed(rule, constraint));
  }

  private static boolean isNamed(Rule rule, String constraint) {
    return (rule instanceof Rule.Key key && key.name().equals(constraint))
        || (rule instanceof Rule.Check check && check.name().equals(constraint));
  }

  void dropConstraint(String table, String constraint, boolean ifExists) {
    if (!rules.removeIf(rule -> isNamed(rule, constraint)) && !ifExists) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist".formatted(constraint, table));
    }
  }
}
