package org.geoquilt.session.system;

import java.util.ArrayList;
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
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.version.Oids;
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
   * Returns the table as it is to be kept. A name stays a name if it means no table. Fails with
   * 0A000 if a lasting table's rule names a temporary one.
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
    TableRule bound =
        bind(rule, name -> willMean(name, own, names) ? Optional.of(table) : names.find(name));
    if (!namespace.isTemporary(table)
        && tablesOf(bound, namespace).stream().anyMatch(namespace::isTemporary)) {
      throw SqlException.unsupported(
          "a temporary table in a default or check of a lasting table",
          "Cast the name to text before regclass, to have it looked up for each row.");
    }
    return bound;
  }

  private static TableRule bind(TableRule rule, Function<TableName, Optional<Relation>> lookUp) {
    return edited(
        rule,
        sql ->
            RegclassLiterals.replace(
                sql,
                literal ->
                    RegclassLiterals.parse(literal)
                        .flatMap(lookUp)
                        .filter(Table.class::isInstance)
                        .map(RuleConstants::number)));
  }

  /**
   * Binds the names that release 0.3 stored. Their authors' search paths are not known, so a name
   * without a schema is looked for in its table's schema and in public, and then in all others. It
   * stays a name if that finds two relations.
   */
  public static Namespace bindStoredNames(Namespace namespace) {
    List<Table> changed = new ArrayList<>();
    for (Table table : namespace.tables()) {
      List<TableRule> rules =
          table.rules().stream().map(rule -> bindStoredNames(rule, table, namespace)).toList();
      if (!rules.equals(table.rules()) && !namespace.isTemporary(table)) {
        changed.add(table.withRules(rules));
      }
    }
    return changed.isEmpty() ? namespace : namespace.replace(List.of(), changed);
  }

  private static TableRule bindStoredNames(TableRule rule, Table table, Namespace namespace) {
    return SchemaDump.orStored(() -> bind(rule, name -> onlyMeaning(name, table, namespace)), rule);
  }

  private static Optional<Relation> onlyMeaning(TableName name, Table user, Namespace namespace) {
    List<Relation> all =
        namespace.schemas().stream()
            .filter(schema -> !schema.isTemporary())
            .filter(
                schema ->
                    name.isQualified()
                        ? schema.name().equals(name.schema())
                        : !name.name().startsWith("pg_"))
            .flatMap(schema -> namespace.relation(schema.oid(), name.name()).stream())
            .toList();
    List<Relation> near =
        all.stream()
            .filter(each -> each.schema() == user.schema() || each.schema() == Schema.PUBLIC.oid())
            .toList();
    return Optional.of(near.isEmpty() ? all : near)
        .filter(found -> found.size() == 1)
        .map(List::getFirst);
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
