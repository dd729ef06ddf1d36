package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.parser.WithItem;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.ColumnModifiers;
import org.geoquilt.sql.tree.TableName;

/**
 * Iteration with a working table, for WITH RECURSIVE at the start of a statement. Each step is a
 * query of its own, on the statement's snapshot, and the rows that they find are held at the
 * gateway as a table of values. So are the rows of a volatile item that several steps read, or
 * several parts of a change; see {@link SharedWithQueries}. A long walk over small tables goes on
 * as a {@link ResidentStep}.
 */
final class RecursiveQuery {
  private static final int MAX_STEPS = 10_000;
  private static final long MAX_BYTES = 16 << 20;

  /** So many queries take about as long as reading all that a {@link ResidentStep} may hold. */
  private static final int STEPS_BEFORE_RESIDENCE = 32;

  private final QueryPlanner queries;
  private final SharedWithQueries shared;

  /** The items of WITH so far that are not recursive, each after a comma. */
  private final List<Token> ordinary = new ArrayList<>();

  /** It counts all that grows with the rows, until they are bound. */
  private final MemoryReservation memory;

  private long bytes;

  /** False for an item that nothing reads. That is checked, but must have no effect. */
  private boolean runs;

  private RecursiveQuery(QueryPlanner queries, MemoryReservation memory) {
    this.memory = memory;
    // An item is planned behind a WITH of the items before it, which must not be resolved again.
    this.queries = new QueryPlanner(queries.environment(), queries.bindings());
    shared = queries.shared();
  }

  /** The query without its recursive items, whose names are bound to their rows. */
  static Statement.Query resolve(Statement.Query query, QueryPlanner queries) {
    Tokens tokens = new Tokens(query.tokens());
    boolean mayRecurse = tokens.accept("with", "recursive");
    if (!mayRecurse && (queries.shared().names().isEmpty() || !tokens.accept("with"))) {
      return query;
    }
    return queries
        .environment()
        .withMemory(
            "a WITH query",
            memory -> new RecursiveQuery(queries, memory).resolve(tokens, mayRecurse));
  }

  private Statement.Query resolve(Tokens tokens, boolean mayRecurse) {
    List<WithItem> items = mayRecurse ? WithItem.parseAll(tokens) : WithItem.parseInOrder(tokens);
    Set<String> repeated = new HashSet<>(shared.names());
    Set<String> mentioned = new HashSet<>(tokens.rest().stream().map(Token::text).toList());
    for (WithItem item : items.reversed()) {
      if (mentioned.contains(item.name())) {
        mentioned.addAll(item.reads());
      }
      if ((mayRecurse && item.isRecursive()) || repeated.contains(item.name())) {
        repeated.addAll(item.reads());
      }
    }
    if (!repeated.isEmpty()) {
      queries.bindings().noteIteration();
    }
    Set<String> readEarlier = new HashSet<>();
    for (WithItem item : items) {
      runs = queries.bindings().withRows() && mentioned.contains(item.name());
      Optional<SharedWithQueries.Rows> rows = shared.find(item.name());
      if (rows.isEmpty() && mayRecurse && item.isRecursive()) {
        rows = Optional.of(evaluate(item.name(), item.columns(), item.body()));
      } else if (rows.isEmpty() && repeated.contains(item.name())) {
        rows = drawOnce(item);
      }
      if (rows.isEmpty()) {
        ordinary.addAll(afterComma(item));
        readEarlier.addAll(item.reads());
      } else if (readEarlier.contains(item.name())) {
        throw SqlException.unsupported(
            "a volatile WITH query with the name of a table that an earlier one reads",
            "Give that query another name.");
      } else {
        bind(item.name(), rows.get());
      }
    }
    return inScope(tokens.rest());
  }

  private void bind(String name, SharedWithQueries.Rows rows) {
    queries.bindings().bind(name, rows.columns(), rows.batches());
    if (runs) {
      shared.keep(name, rows);
    }
  }

  private static List<Token> afterComma(WithItem item) {
    return PlanBuilder.concat(Lexer.tokens(","), item.text());
  }

  /**
   * Returns the rows of an item that each reader would draw anew, or nothing if chance has no part
   * in it.
   */
  private Optional<SharedWithQueries.Rows> drawOnce(WithItem item) {
    int before = ordinary.size();
    ordinary.addAll(afterComma(item));
    PlannedQuery rows = queries.shown(inScope(Lexer.tokens("TABLE " + Quoting.name(item.name()))));
    ordinary.subList(before, ordinary.size()).clear();
    if (Determinism.isDeterministic(rows.plan())) {
      return Optional.empty();
    }
    return Optional.of(
        new SharedWithQueries.Rows(
            QueryPlanner.renamed(rows, List.of()).columns(), newRows(rows.plan(), null)));
  }

  private Statement.Query inScope(List<Token> query) {
    return new Statement.Query(
        ordinary.isEmpty()
            ? query
            : PlanBuilder.concat(
                PlanBuilder.concat(Lexer.tokens("WITH"), ordinary.subList(1, ordinary.size())),
                query));
  }

  /** The step follows the last UNION. */
  private SharedWithQueries.Rows evaluate(String name, List<String> names, List<Token> body) {
    Tokens tokens = new Tokens(body);
    int union = 0;
    while (!tokens.atEnd()) {
      if (tokens.acceptAny("as", ".")) {
        // What follows is a label, whatever word it is.
        tokens.skip();
        continue;
      } else if (tokens.atAny("order", "limit", "offset", "fetch")) {
        throw SqlException.unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
      }
      union =
          tokens.at("union") ? body.size() - tokens.rest().size() : tokens.at("except") ? 0 : union;
      tokens.skip();
    }
    if (union == 0 || WithItem.readBy(body.subList(0, union)).contains(name)) {
      throw new SqlException(
          SqlState.INVALID_RECURSION,
          "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term"
              .formatted(name));
    }
    Tokens step = new Tokens(body.subList(union + 1, body.size()));
    boolean keepsAll = !step.accept("distinct") && step.accept("all");
    // A step sees only the rows of the one before, so two readings of them would miss pairs.
    if (new TableReferences(step.rest())
            .all().stream().filter(each -> each.name().equals(new TableName(null, name))).count()
        > 1) {
      throw new SqlException(
          SqlState.INVALID_RECURSION,
          "recursive reference to query \"" + name + "\" must not appear more than once");
    }

    // The step is planned by itself, where such a name would mean a table.
    if (!Collections.disjoint(WithItem.definedBy(body), WithItem.readBy(step.rest()))) {
      throw SqlException.unsupported(
          "a recursive term that reads a WITH query from inside its own brackets",
          "Define that query beside the recursive one.");
    }
    PlannedQuery first =
        QueryPlanner.renamed(queries.shown(inScope(body.subList(0, union))), names);
    List<Column> columns = first.columns();
    SeenRows seen = keepsAll ? null : new SeenRows(first.plan().types(), memory);
    List<Batch> all = new ArrayList<>();
    List<Batch> latest = newRows(first.plan(), seen);
    // The algebra knows only the working table's columns, so it serves every step.
    queries.bindings().bind(name, columns, latest);
    RelationalAlgebra algebra = queries.algebra(inScope(step.rest()));
    Supplier<Plan> planOfStep =
        () ->
            queries.converted(
                algebra,
                columns,
                (value, column) -> queries.bindings().coerce(value, column.type()));
    Optional<ResidentStep> resident = Optional.empty();
    for (int steps = 0; steps == 0 || !latest.isEmpty(); steps++) {
      if (steps == MAX_STEPS) {
        throw tooLarge();
      }
      all.addAll(latest);
      if (steps == STEPS_BEFORE_RESIDENCE) {
        // With two rows, the translator cannot take the working table for a single row.
        Plan working =
            queries.bindings().bind(name, columns, List.of(latest.getFirst().take(new int[2])));
        resident = ResidentStep.of(planOfStep.get(), working, queries.environment(), memory);
      }
      Plan working = queries.bindings().bind(name, columns, latest);
      Optional<Batch> found = resident.flatMap(own -> own.apply(((Values) working).rows()));
      latest =
          found.isPresent()
              ? newRows(BatchSource.of(List.of(found.get())), seen)
              : newRows(planOfStep.get(), seen);
    }
    return new SharedWithQueries.Rows(described(columns, inScope(step.rest())), all);
  }

  /** The first term's modifiers hold for all rows only if the step keeps each of them. */
  private List<Column> described(List<Column> first, Statement.Query step) {
    if (first.stream().allMatch(column -> column.modifiers().isEmpty())) {
      return first;
    }
    RelNode root = queries.algebra(step).root();
    ColumnModifiers modifiers = new ColumnModifiers(queries.bindings());
    boolean kept =
        IntStream.range(0, first.size())
            .allMatch(
                i ->
                    first.get(i).modifiers().isEmpty()
                        || first
                            .get(i)
                            .modifiers()
                            .equals(modifiers.of(root, i, first.get(i).type())));
    return kept
        ? first
        : first.stream()
            .map(each -> new Column(each.name(), each.type()).withCollation(each.collated()))
            .toList();
  }

  /** With no set of the rows seen before, all of them. No batch is empty. */
  private List<Batch> newRows(Plan plan, SeenRows seen) {
    if (!queries.bindings().withRows()) {
      ExpressionExtractor.expressions(plan).forEach(queries.bindings()::note);
    }
    return runs ? newRows(queries.environment().run(plan), seen) : List.of();
  }

  private List<Batch> newRows(BatchSource source, SeenRows seen) {
    List<Batch> kept = new ArrayList<>();
    try (source) {
      for (Batch rows = source.next(); rows != null; rows = source.next()) {
        Batch fresh = seen == null ? rows.flat() : seen.add(rows.flat()).flat();
        if (fresh.size() > 0) {
          count(HeapSize.of(fresh));
          kept.add(fresh);
        }
      }
    }
    return kept;
  }

  /** The table of values that the rows become is a copy of them. */
  private void count(long rowBytes) {
    bytes += rowBytes;
    if (bytes > MAX_BYTES) {
      throw tooLarge();
    }
    memory.add(2 * rowBytes);
  }

  private static SqlException tooLarge() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a recursive query, or a volatile one that is read twice, is limited to %d steps and %d MiB of rows"
            .formatted(MAX_STEPS, MAX_BYTES >> 20),
        "Give it a condition that ends it, and carry ids rather than shapes.",
        null);
  }
}
