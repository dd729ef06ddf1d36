package org.geoquilt.sql.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.WithItem;
import org.geoquilt.sql.statement.Statement;

/**
 * The materialised queries of one change's WITH clause. Each part of an upsert, a MERGE or a change
 * with RETURNING has a copy of that clause, and may be planned many times. A query that is volatile
 * or recursive runs only the first time, which is before the statement writes, and its rows are
 * kept here for all other plans. One object serves one execution of the statement.
 */
public final class SharedWithQueries {
  /** The result of one query of the clause. */
  record Rows(List<Column> columns, List<Batch> batches) {}

  private final Set<String> names;
  private final Map<String, Rows> results = new HashMap<>();
  private final StatementClock clock = new StatementClock();

  private SharedWithQueries(Set<String> names) {
    this.names = names;
  }

  static SharedWithQueries none() {
    return new SharedWithQueries(Set.of());
  }

  public static SharedWithQueries of(Statement statement) {
    return new SharedWithQueries(
        laterParts(statement).flatMap(SharedWithQueries::namesRead).collect(Collectors.toSet()));
  }

  private static Stream<? extends Statement.Plannable> laterParts(Statement statement) {
    return switch (statement) {
      case Statement.Returning returning ->
          Stream.concat(Stream.of(returning.outputs()), laterParts(returning.change()));
      case Statement.Upsert upsert when upsert.updates() ->
          Stream.of(upsert.update().apply(List.of()));
      case Statement.Merge merge -> merge.actions().stream();
      case null, default -> Stream.of();
    };
  }

  private static Stream<String> namesRead(Statement.Plannable part) {
    Tokens tokens = new Tokens(part.query().tokens());
    if (!tokens.accept("with")) {
      return Stream.of();
    }
    tokens.accept("recursive");
    List<WithItem> items = WithItem.parseInOrder(tokens);
    return items.stream().map(WithItem::name).filter(WithItem.readBy(tokens.rest())::contains);
  }

  /** Returns the names of the queries that more than one plan may read directly. */
  Set<String> names() {
    return names;
  }

  /** Once the clock stands still for one part, all later parts must read that time too. */
  StatementClock clock() {
    return clock;
  }

  Optional<Rows> find(String name) {
    return Optional.ofNullable(results.get(name));
  }

  void keep(String name, Rows rows) {
    if (!names.isEmpty()) {
      results.put(name, rows);
    }
  }
}
