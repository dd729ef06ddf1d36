package org.geoquilt.sql.planner;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.InZone;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * Fixes the instants that a definition names. PostgreSQL reads {@code '2020-01-01'} once, in the
 * zone of the session that defines a view or a rule. Here a definition is kept as text, whose
 * literals are read in UTC, so a session in another zone writes its offset into them.
 */
public final class TimeLiterals {
  private static final List<Type> INSTANTS = List.of(Type.TIMESTAMPTZ, Type.TIMESTAMPTZ_ARRAY);

  private TimeLiterals() {}

  /** The text to keep for the query of a view that this session defines. */
  public static String ofView(Statement.Query query, NameEnvironment environment) {
    return Token.written(
        withOffsets(
            query.tokens(),
            SessionZone.current(),
            () -> Planner.describe(query, environment, List.of())));
  }

  /** The table as it is to be kept, if this session has stated these of its rules. */
  public static Table ofRules(Table table, List<TableRule> stated, NameEnvironment environment) {
    if (SessionZone.isUtc()) {
      return table;
    }
    return table.withRules(
        table.rules().stream()
            .map(rule -> stated.contains(rule) ? ofRule(rule, table, environment) : rule)
            .toList());
  }

  private static TableRule ofRule(TableRule rule, Table table, NameEnvironment environment) {
    ZoneId zone = SessionZone.current();
    if (rule instanceof TableRule.Default(String column, String sql)) {
      Supplier<Expr> value = () -> value(table, column, sql, environment);
      return new TableRule.Default(column, written(sql, zone, value));
    } else if (rule instanceof TableRule.Check(String name, String sql)) {
      Supplier<Expr> condition = () -> QueryPlanner.expression(sql, table.columns(), environment);
      return new TableRule.Check(name, written(sql, zone, condition));
    } else if (rule instanceof TableRule.Generated(String column, String sql)) {
      Supplier<Expr> formula = () -> value(table, column, sql, environment);
      if (InZone.occursIn(formula.get())) {
        throw RowRules.notImmutable();
      }
      return new TableRule.Generated(column, written(sql, zone, formula));
    }
    return rule;
  }

  /** A default that is kept, as it may be put among the tokens of this session's statement. */
  static List<Token> ofDefault(Table table, TableRule.Default rule, NameEnvironment environment) {
    return withOffsets(
        Lexer.tokens(rule.value()),
        ZoneOffset.UTC,
        () -> value(table, rule.column(), rule.value(), environment));
  }

  private static Expr value(Table table, String column, String sql, NameEnvironment environment) {
    List<Column> columns = table.columns();
    return Expressions.assign(
        QueryPlanner.expression(sql, columns, new RowRules.RuleEnvironment(environment, false)),
        columns.get(Column.positions(columns, List.of(column)).getFirst()));
  }

  private static String written(String sql, ZoneId zone, Supplier<?> planning) {
    List<Token> tokens = Lexer.tokens(sql);
    List<Token> fixed = withOffsets(tokens, zone, planning);
    return fixed.equals(tokens) ? sql : Token.written(fixed);
  }

  /** Only planning can tell which literals are instants. They are meant in the given zone. */
  private static List<Token> withOffsets(List<Token> tokens, ZoneId zone, Supplier<?> planning) {
    if (SessionZone.isUtc() || tokens.stream().noneMatch(TimeLiterals::mayBeInstant)) {
      return tokens;
    }
    Map<String, Set<Type>> uses = new HashMap<>();
    SessionZone.withLiterals(
        zone,
        (text, type) -> uses.computeIfAbsent(text, _ -> EnumSet.noneOf(Type.class)).add(type),
        planning);
    return tokens.stream()
        .map(
            token ->
                token.kind() == Token.Kind.STRING && uses.containsKey(token.text())
                    ? new Token(
                        token.kind(),
                        SessionZone.during(
                            zone, () -> withOffset(token.text(), uses.get(token.text()))))
                    : token)
        .toList();
  }

  private static boolean mayBeInstant(Token token) {
    return token.kind() == Token.Kind.STRING && token.text().chars().anyMatch(Character::isDigit);
  }

  private static String withOffset(String literal, Set<Type> uses) {
    Type instant = INSTANTS.stream().filter(uses::contains).findFirst().orElse(null);
    if (instant == null) {
      return literal;
    }
    String fixed = TextFormat.print(instant, TextFormat.parse(instant, literal));
    for (Type type : uses) {
      if (!Objects.deepEquals(TextFormat.parse(type, fixed), TextFormat.parse(type, literal))) {
        throw SqlException.unsupported(
            "a definition in which '%s' is both an instant and of type %s"
                .formatted(literal, type.sqlName()),
            "Write the instant as '" + fixed + "'.");
      }
    }
    return fixed;
  }
}
