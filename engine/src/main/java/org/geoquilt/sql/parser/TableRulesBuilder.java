package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The rules of a {@link TableBuilder}, which follow its columns and have distinct names. */
final class TableRulesBuilder {
  private final List<TableRule> rules;

  TableRulesBuilder(List<TableRule> rules) {
    this.rules = new ArrayList<>(rules);
  }

  List<TableRule> all() {
    return List.copyOf(rules);
  }

  void add(TableRule rule) {
    rules.add(rule);
  }

  Optional<TableRule.Key> primaryKey() {
    return rules.stream()
        .filter(TableRule.Key.class::isInstance)
        .map(TableRule.Key.class::cast)
        .filter(TableRule.Key::primary)
        .findAny();
  }

  void dropDefault(String column) {
    rules.removeIf(
        rule ->
            (rule instanceof TableRule.Default || rule instanceof TableRule.Identity)
                && goesWith(rule, column));
  }

  void setIdentity(String column, boolean always) {
    rules.replaceAll(
        rule ->
            rule.equals(new TableRule.Identity(column, !always))
                ? new TableRule.Identity(column, always)
                : rule);
  }

  void dropColumn(String column) {
    requireNoGeneratedColumnReads(column, SqlState.DEPENDENT_OBJECTS);
    rules.removeIf(rule -> goesWith(rule, column));
  }

  /** Whether the column has a rule whose meaning depends on its type. */
  boolean anyIsTyped(String column) {
    return rules.stream()
        .anyMatch(
            rule ->
                !(rule instanceof TableRule.Indexed || rule instanceof TableRule.Comment)
                    && goesWith(rule, column));
  }

  private static boolean goesWith(TableRule rule, String column) {
    return switch (rule) {
      case TableRule.Key key -> key.columns().contains(column);
      case TableRule.PlainIndex index -> IndexColumns.reads(index, column);
      case TableRule.Check check -> ColumnReferences.reads(check.condition(), column);
      case TableRule.Default columnDefault -> columnDefault.column().equals(column);
      case TableRule.Generated generated -> generated.column().equals(column);
      case TableRule.Identity identity -> identity.column().equals(column);
      case TableRule.Comment comment -> comment.column().equals(column);
      case TableRule.View _, TableRule.EarlierSerial _ -> false;
    };
  }

  void requireNoGeneratedColumnReads(String column, SqlState otherwise) {
    if (rules.stream()
        .anyMatch(
            rule ->
                rule instanceof TableRule.Generated how
                    && ColumnReferences.reads(how.value(), column))) {
      throw new SqlException(otherwise, "a generated column depends on \"" + column + "\"");
    }
  }

  void renameColumn(String column, String other) {
    UnaryOperator<String> renamed = each -> each.equals(column) ? other : each;
    rules.replaceAll(
        rule ->
            switch (rule) {
              case TableRule.Key key -> key.on(key.columns().stream().map(renamed).toList());
              case TableRule.PlainIndex index -> IndexColumns.renamed(index, column, other);
              case TableRule.Check check ->
                  new TableRule.Check(
                      check.name(), ColumnReferences.renamed(check.condition(), column, other));
              case TableRule.Default columnDefault ->
                  new TableRule.Default(
                      renamed.apply(columnDefault.column()),
                      columnDefault.value(),
                      columnDefault.sequences());
              case TableRule.Generated how ->
                  new TableRule.Generated(
                      renamed.apply(how.column()),
                      ColumnReferences.renamed(how.value(), column, other));
              case TableRule.Identity identity ->
                  new TableRule.Identity(renamed.apply(identity.column()), identity.always());
              case TableRule.Comment comment ->
                  new TableRule.Comment(renamed.apply(comment.column()), comment.text());
              case TableRule.View _, TableRule.EarlierSerial _ -> rule;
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

  private boolean hasConstraint(String constraint) {
    return rules.stream().anyMatch(rule -> isNamed(rule, constraint));
  }

  private static boolean isNamed(TableRule rule, String constraint) {
    return (rule instanceof TableRule.Key key && key.name().equals(constraint))
        || (rule instanceof TableRule.Check check && check.name().equals(constraint));
  }

  void dropConstraint(String table, String constraint, boolean ifExists) {
    if (!rules.removeIf(rule -> isNamed(rule, constraint)) && !ifExists) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist".formatted(constraint, table));
    }
  }
}
