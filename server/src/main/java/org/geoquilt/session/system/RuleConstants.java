package org.geoquilt.session.system;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.metadata.Oids;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.planner.RegclassLiterals;
import org.geoquilt.sql.tree.TableName;

/**
 * Early binding of the {@code regclass} constants in a table's defaults and checks. Such a constant
 * is stored as its table's OID, so it follows a rename and no search path changes it. The catalogs
 * and backups show the table's present name again.
 */
public final class RuleConstants {
  /** It spares the lexer nearly all rules. */
  private static final Pattern NUMBER = Pattern.compile("'\\d+'");

  private RuleConstants() {}

  /**
   * Returns the table as it is to be kept. A name stays a name if it means no table, or one that
   * ends before this one.
   *
   * @param isStated tells by its position whether the statement has written a rule. Any other was
   *     written under another session's names
   */
  public static Table bind(Table table, IntPredicate isStated, NameResolver names) {
    List<TableRule> rules = table.rules();
    return table.withRules(
        IntStream.range(0, rules.size())
            .mapToObj(at -> isStated.test(at) ? bind(rules.get(at), table, names) : rules.get(at))
            .toList());
  }

  private static TableRule bind(TableRule rule, Table table, NameResolver names) {
    Namespace namespace = names.environment().snapshot().namespace();
    TableName own = new TableName(namespace.schemaOf(table).name(), table.name());
    Function<TableName, Optional<Relation>> lookUp =
        name ->
            willMean(name, own, names)
                ? Optional.of(table)
                : names
                    .find(name)
                    .filter(Table.class::isInstance)
                    .filter(used -> namespace.isTemporary(table) || !namespace.isTemporary(used));
    return edited(
        rule,
        sql ->
            RegclassLiterals.replace(
                sql,
                literal ->
                    RegclassLiterals.parse(literal).flatMap(lookUp).map(RuleConstants::number)));
  }

  /** A table that is being made may name itself, though no search finds it yet. */
  private static boolean willMean(TableName name, TableName table, NameResolver names) {
    if (name.isQualified() || !name.name().equals(table.name())) {
      return name.equals(table);
    }
    List<String> path = names.currentSchemas(true);
    return path.contains(table.schema())
        && path.indexOf(table.schema())
            <= names.schemaHaving(name).map(path::indexOf).orElse(path.size());
  }

  /** Returns the rule with the names that the function gives its tables. */
  static TableRule shown(TableRule rule, Namespace namespace, Function<Relation, String> naming) {
    return edited(
        rule,
        sql ->
            NUMBER.matcher(sql).find()
                ? RegclassLiterals.replace(sql, literal -> tableOf(literal, namespace).map(naming))
                : sql);
  }

  /** Returns the tables and views that the rule is bound to. */
  public static List<Table> tablesOf(TableRule rule, Namespace namespace) {
    Stream<String> text =
        switch (rule) {
          case TableRule.Default given -> Stream.of(given.value());
          case TableRule.Check check -> Stream.of(check.condition());
          default -> Stream.of();
        };
    return text.filter(NUMBER.asPredicate())
        .flatMap(sql -> RegclassLiterals.in(sql).stream())
        .flatMap(literal -> tableOf(literal, namespace).stream())
        .toList();
  }

  private static Optional<Table> tableOf(String literal, Namespace namespace) {
    return namespace.tables().stream().filter(table -> number(table).equals(literal)).findAny();
  }

  private static String number(Relation table) {
    return Long.toString(Oids.shown(table.oid()));
  }

  private static TableRule edited(TableRule rule, UnaryOperator<String> edit) {
    return switch (rule) {
      case TableRule.Default(String column, String value, List<Long> sequences) ->
          new TableRule.Default(column, edit.apply(value), sequences);
      case TableRule.Check(String name, String condition) ->
          new TableRule.Check(name, edit.apply(condition));
      default -> rule;
    };
  }
}
