package org.geoquilt.sql.planner;

import com.google.common.collect.Maps;
import java.time.ZoneOffset;
import java.util.Collections;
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
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.InZone;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * Fixes the dates and instants that a definition names. PostgreSQL reads {@code '01/02/2020'} once,
 * with the zone and the date order of the session that defines a view or a rule. Here a definition
 * is kept as text, whose literals are read with the default settings, so a session with others
 * writes them in ISO's form, with its offset.
 */
public final class TimeLiterals {
  /** Of the types that a literal is read as, the first in this list keeps most of its text. */
  private static final List<Type> TIMES =
      List.of(
          Type.TIMESTAMPTZ,
          Type.TIMESTAMPTZ_ARRAY,
          Type.TIMESTAMP,
          Type.TIMESTAMP_ARRAY,
          Type.DATE,
          Type.DATE_ARRAY,
          Type.TIME);

  private TimeLiterals() {}

  /** The text to keep for the query of a view that this session defines. */
  public static String ofView(Statement.Query query, NameEnvironment environment) {
    return Token.written(
        unambiguous(
            query.tokens(),
            SessionZone.settings(),
            TimeSettings.DEFAULT,
            () -> Planner.describe(query, environment, List.of())));
  }

  /** The table as it is to be kept, if this session has stated these of its rules. */
  public static Table ofRules(Table table, List<TableRule> stated, NameEnvironment environment) {
    if (SessionZone.settings().isDefault()) {
      return table;
    }
    return table.withRules(
        table.rules().stream()
            .map(rule -> stated.contains(rule) ? ofRule(rule, table, environment) : rule)
            .toList());
  }

  private static TableRule ofRule(TableRule rule, Table table, NameEnvironment environment) {
    if (rule instanceof TableRule.Default(String column, String sql, List<Long> _)) {
      Supplier<Expr> value = () -> value(table, column, sql, environment);
      return new TableRule.Default(column, written(sql, value));
    } else if (rule instanceof TableRule.Check(String name, String sql)) {
      Supplier<Expr> condition = () -> QueryPlanner.expression(sql, table.columns(), environment);
      return new TableRule.Check(name, written(sql, condition));
    } else if (rule instanceof TableRule.Generated(String column, String sql)) {
      Supplier<Expr> formula = () -> value(table, column, sql, environment);
      if (InZone.occursIn(formula.get())) {
        throw RowRules.notImmutable();
      }
      return new TableRule.Generated(column, written(sql, formula));
    }
    return rule;
  }

  /** A default that is kept, as it may be put among the tokens of this session's statement. */
  static List<Token> ofDefault(Table table, TableRule.Default rule, NameEnvironment environment) {
    String sql = SequenceLiterals.sql(rule, environment);
    return forSession(Lexer.tokens(sql), () -> value(table, rule.column(), sql, environment));
  }

  /** Returns stored text as it may be put among the tokens of this session's statement. */
  static List<Token> forSession(List<Token> stored, Supplier<?> planning) {
    return unambiguous(stored, TimeSettings.DEFAULT, SessionZone.ofLiterals(), planning);
  }

  /** Returns a function's body as it may be put among the tokens of a prepared statement. */
  static List<Token> ofBody(FunctionBody body, NameEnvironment environment) {
    return unambiguous(
        body.definition.body(),
        SessionZone.ofBodies(),
        SessionZone.ofLiterals(),
        () -> FunctionCheck.columnsOf(body, environment));
  }

  /** Returns an author's text as it may be put among the tokens of any session's statement. */
  static List<Token> forAnySession(List<Token> written, TimeSettings author, Supplier<?> planning) {
    List<Token> fixed = written;
    for (DateOrder order : DateOrder.values()) {
      // No session has this zone, so a literal that means the same in it does so in all.
      TimeSettings reader = new TimeSettings(ZoneOffset.ofTotalSeconds(1), order);
      fixed = unambiguous(fixed, author, reader, planning);
    }
    return fixed;
  }

  private static Expr value(Table table, String column, String sql, NameEnvironment environment) {
    List<Column> columns = table.columns();
    return Expressions.assign(
        QueryPlanner.expression(sql, columns, new RowRules.RuleEnvironment(environment, false)),
        columns.get(Column.positions(columns, List.of(column)).getFirst()));
  }

  private static String written(String sql, Supplier<?> planning) {
    List<Token> tokens = Lexer.tokens(sql);
    List<Token> fixed = unambiguous(tokens, SessionZone.settings(), TimeSettings.DEFAULT, planning);
    return fixed.equals(tokens) ? sql : Token.written(fixed);
  }

  /**
   * Rewrites the literals that their reader would take for other times than their author meant.
   * Only planning can tell which literals are times.
   */
  private static List<Token> unambiguous(
      List<Token> tokens, TimeSettings author, TimeSettings reader, Supplier<?> planning) {
    if (author.equals(reader) || tokens.stream().noneMatch(TimeLiterals::mayBeTime)) {
      return tokens;
    }
    Map<String, Set<Type>> uses = usesOfLiterals(author, planning);
    return tokens.stream()
        .map(
            token ->
                token.kind() == Token.Kind.STRING && uses.containsKey(token.text())
                    ? new Token(
                        token.kind(),
                        unambiguous(token.text(), uses.get(token.text()), author, reader))
                    : token)
        .toList();
  }

  private static Map<String, Set<Type>> usesOfLiterals(TimeSettings author, Supplier<?> planning) {
    Map<String, Set<Type>> uses = new HashMap<>();
    SessionZone.withLiterals(
        author,
        (text, type) -> uses.computeIfAbsent(text, _ -> EnumSet.noneOf(Type.class)).add(type),
        planning);
    return uses;
  }

  /** Returns the literals of a stored text that it reads both as a time and as another type. */
  static Set<String> withSeveralTypes(Supplier<?> planning) {
    return Maps.filterValues(
            usesOfLiterals(TimeSettings.DEFAULT, planning),
            types -> types.size() > 1 && !Collections.disjoint(types, TIMES))
        .keySet();
  }

  private static boolean mayBeTime(Token token) {
    return token.kind() == Token.Kind.STRING && token.text().chars().anyMatch(Character::isDigit);
  }

  private static String unambiguous(
      String literal, Set<Type> uses, TimeSettings author, TimeSettings reader) {
    List<Type> times = TIMES.stream().filter(uses::contains).toList();
    if (times.stream().allMatch(type -> meanSame(type, literal, author, literal, reader))) {
      return literal;
    }
    Type widest = times.getFirst();
    String fixed =
        SessionZone.during(
            author, () -> TextFormat.print(widest, TextFormat.parse(widest, literal)));
    for (Type type : uses) {
      if (!meanSame(type, literal, author, fixed, reader)) {
        throw SqlException.unsupported(
            "a definition in which '%s' is both of type %s and of type %s"
                .formatted(literal, widest.sqlName(), type.sqlName()),
            "Write the former as '" + fixed + "'.");
      }
    }
    return fixed;
  }

  private static boolean meanSame(
      Type type, String written, TimeSettings author, String read, TimeSettings reader) {
    try {
      return Objects.deepEquals(
          SessionZone.during(author, () -> TextFormat.parse(type, written)),
          SessionZone.during(reader, () -> TextFormat.parse(type, read)));
    } catch (SqlException unreadable) {
      unreadable.rethrowIfOfTheMoment();
      return false;
    }
  }
}
