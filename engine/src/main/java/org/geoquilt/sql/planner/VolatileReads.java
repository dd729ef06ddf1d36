package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableReference;

/**
 * Finds the calls in a change that would see its own writes in PostgreSQL. There a volatile
 * function takes a new snapshot at each call, whereas an inlined body reads its statement's. That
 * shows only if the body reads what the statement writes. The search goes by names, so it may find
 * too many calls, but never too few.
 */
public final class VolatileReads {
  /** When PostgreSQL evaluates a call. */
  public enum Timing {
    /** It is evaluated once, when the first row is computed. */
    ONCE,
    /** It is evaluated for each row that the query gives. */
    FOR_EACH_RESULT,
    /** It may be evaluated for other rows too, since it helps to choose them. */
    FOR_EACH_CANDIDATE
  }

  /** A call that leads to a volatile function, which reads what is written. */
  public record Read(String function, Timing timing) {}

  private final NameResolver names;
  private final Table target;

  /** The columns that can change. It is empty if rows may come or go. */
  private final Optional<List<String>> written;

  /** The parts are the INSERT, UPDATE and DELETE statements of which the change consists. */
  public VolatileReads(List<Statement.Change> parts, Table target, NameResolver names) {
    this.names = names;
    this.target = target;
    Stream<String> generated =
        target.columns().stream().map(Column::name).filter(target::generates);
    Stream<String> assigned =
        parts.stream().flatMap(part -> ((Statement.Update) part).columns().stream());
    written =
        parts.stream().allMatch(Statement.Update.class::isInstance)
            ? Optional.of(Stream.concat(assigned, generated).toList())
            : Optional.empty();
  }

  /** Returns those of one query, which must have been planned without an error. */
  public List<Read> in(Statement.Query query) {
    List<Token> text = query.tokens();
    if (!mayCallFunction(text, names)) {
      return List.of();
    }
    NodeFactory nodes = FunctionBody.parse(text);
    List<Read> reads = new ArrayList<>();
    for (CallSite call : nodes.calls().values()) {
      FunctionBody.reachedBy(List.of(call), names).stream()
          .filter(body -> body.definition.isVolatile() && seesWrites(body))
          .findFirst()
          .ifPresent(body -> reads.add(new Read(body.function.name(), timing(call, text, nodes))));
    }
    return reads;
  }

  /** Whether a query calls a volatile function that reads any table, and so sees later commits. */
  private static boolean readsLatestRows(Statement.Query query, NameResolver names) {
    return mayCallFunction(query.tokens(), names)
        && FunctionBody.reachedBy(FunctionBody.parse(query.tokens()).calls().values(), names)
            .stream()
            .anyMatch(body -> body.definition.isVolatile() && !body.isExpression());
  }

  /** Whether a query may have a call that helps to choose its rows. */
  public static boolean mayChooseRows(Statement.Query query, NameResolver names) {
    return query.tokens().stream().anyMatch(token -> token.is("select"))
        && readsLatestRows(query, names);
  }

  /** It spares most statements a further parse. */
  private static boolean mayCallFunction(List<Token> text, NameResolver names) {
    return IntStream.range(1, text.size() - 1)
        .filter(at -> text.get(at + 1).is("("))
        .mapToObj(
            at ->
                (text.get(at - 1).is(".") ? text.get(at - 2).text() + "." : "")
                    + text.get(at).text())
        .distinct()
        .anyMatch(
            name ->
                !CallSite.isBuiltIn(SessionCalls.withoutPublic(name))
                    && !names.functions(name).isEmpty());
  }

  /** The functions that a volatile one calls share its snapshot, whatever their own volatility. */
  private boolean seesWrites(FunctionBody body) {
    return Stream.concat(Stream.of(body), FunctionBody.reachedBy(body.calls(), names).stream())
        .anyMatch(each -> readsWritten(each.definition.body()));
  }

  private boolean readsWritten(List<Token> text) {
    NodeFactory nodes = FunctionBody.parse(text);
    for (TableReference table : nodes.references()) {
      Relation read = names.find(table.name()).orElse(null);
      if (read != null
          && (dependsOnTarget(read, new HashSet<>())
              || (read.oid() == target.oid() && readsWrittenColumn(table, text, nodes)))) {
        return true;
      }
    }
    return false;
  }

  /** A view reads its sources, and a table those of its policies. */
  private boolean dependsOnTarget(Relation relation, Set<Long> visited) {
    Namespace namespace = names.environment().snapshot().namespace();
    return relation.dependencies().stream()
        .filter(visited::add)
        .flatMap(oid -> namespace.relation(oid).stream())
        .filter(Table.class::isInstance)
        .anyMatch(used -> used.oid() == target.oid() || dependsOnTarget(used, visited));
  }

  private boolean readsWrittenColumn(TableReference table, List<Token> text, NodeFactory nodes) {
    return written.isEmpty()
        || nodes.takesAllColumns()
        || table.renamesColumns()
        || nodes.columnPositions().stream().anyMatch(at -> text.get(at).names(table.label()))
        || written.get().stream().anyMatch(new Tokens(text)::mentions);
  }

  private static Timing timing(CallSite call, List<Token> text, NodeFactory nodes) {
    if (firstOutsideBrackets(text, "union") < text.size()) {
      return Timing.FOR_EACH_CANDIDATE;
    }
    boolean isWholeSubquery =
        new Tokens(text.subList(Math.max(0, call.start() - 2), call.start())).at("(", "select")
            && text.get(call.end()).is(")");
    // PostgreSQL evaluates a subquery when it first needs it, which may be for a later row.
    boolean mayBeDeferred =
        text.stream()
            .anyMatch(token -> Stream.of("values", "case", "coalesce", "or").anyMatch(token::is));
    if ((call.inFrom() || isWholeSubquery)
        && !mayBeDeferred
        && IntStream.range(call.start(), call.end()).noneMatch(nodes.columnPositions()::contains)) {
      return Timing.ONCE;
    }
    return firstOutsideBrackets(text, "select", "values") < call.start()
            && call.start() < firstOutsideBrackets(text, "from")
        ? Timing.FOR_EACH_RESULT
        : Timing.FOR_EACH_CANDIDATE;
  }

  /** Returns the length of the text if it has none of the words outside all brackets. */
  private static int firstOutsideBrackets(List<Token> text, String... words) {
    Tokens tokens = new Tokens(text);
    while (!tokens.atEnd() && !tokens.atAny(words)) {
      tokens.skip();
    }
    return tokens.position();
  }
}
