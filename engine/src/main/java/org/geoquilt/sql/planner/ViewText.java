package org.geoquilt.sql.planner;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.TableReferences;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TableReference;

/**
 * Binds the names in a view's text to relations, and writes the text again with the names that
 * those have now.
 */
public final class ViewText {
  private ViewText() {}

  /** What a new view's query reads. A name that means nothing yet is left unbound. */
  public static List<ViewSource> bind(Statement.Query query, NameEnvironment environment) {
    ChangeCalls.requireNoneIn(query.tokens());
    NameResolver names = environment.names();
    new PositionalCalls(names).requireNoneIn(query.tokens());
    List<ViewSource> sources = new ArrayList<>();
    for (TableName name : TableReferences.namesIn(query.tokens())) {
      Optional<Relation> table = names.find(name);
      table.ifPresent(used -> sources.add(source(name, used)));
      Optional<String> schema = names.schemaHaving(name);
      if (table.isEmpty()
          && schema.isPresent()
          && !schema.equals(new NameResolver(environment, SearchPath.PUBLIC).schemaHaving(name))) {
        throw SqlException.unsupported(
            "a view that finds a system table by the search path",
            "Write %s.%s.".formatted(schema.get(), name.name()));
      }
    }
    for (TableName name : SequenceLiterals.namesIn(query.tokens())) {
      names
          .find(name)
          .filter(Sequence.class::isInstance)
          .ifPresent(used -> sources.add(source(name, used)));
    }
    for (CallSite call : FunctionBody.parse(query.tokens()).calls().values()) {
      List<UserFunction> overloads = FunctionBody.overloads(call, query.tokens(), names);
      if (!overloads.equals(
          FunctionBody.overloads(
              call, query.tokens(), new NameResolver(environment, SearchPath.PUBLIC)))) {
        throw SqlException.unsupported(
            "a view that finds a function by the search path",
            "Write the schema of " + call.name() + ".");
      }
      overloads.stream().map(used -> source(call, used)).forEach(sources::add);
    }
    sources.addAll(RegclassLiterals.bind(query.tokens(), names));
    return sources.stream().distinct().toList();
  }

  /** A function's source has the schema that the call writes, and the function's signature. */
  static ViewSource source(CallSite call, UserFunction used) {
    int point = call.name().lastIndexOf('.');
    return new ViewSource(
        point < 0 ? null : call.name().substring(0, point),
        used.name(),
        used.oid(),
        List.of(),
        List.of());
  }

  /** Returns those of a view's sources that its text still names. */
  public static List<ViewSource> sourcesNamedBy(TableRule.View view) {
    List<Token> text = Lexer.tokens(view.query());
    List<TableName> names =
        PlanBuilder.concat(TableReferences.namesIn(text), RegclassLiterals.sourceNames(text));
    Collection<CallSite> calls = FunctionBody.parse(text).calls().values();
    return view.sources().stream()
        .filter(
            source ->
                names.contains(new TableName(source.schema(), source.name()))
                    || calls.stream()
                        .anyMatch(
                            call ->
                                source
                                    .name()
                                    .startsWith(
                                        call.name().substring(call.name().lastIndexOf('.') + 1)
                                            + "(")))
        .toList();
  }

  /** Fails if the relation is gone, since its name must not come to mean another. */
  static Relation relationOf(ViewSource source, Namespace namespace) {
    return namespace
        .relation(source.oid())
        .orElseThrow(() -> SqlException.noSuchTable(source.name()));
  }

  private static ViewSource source(TableName name, Relation used) {
    return used instanceof Sequence
        ? new ViewSource(name.schema(), name.name(), used.oid(), List.of(), List.of())
        : ViewSource.of(name.schema(), name.name(), NameResolver.asTable(used));
  }

  /** The view's query, with the present full name of each relation that a literal names. */
  static List<Token> tokens(TableRule.View view, Namespace namespace) {
    List<Token> query = ShadowedCalls.bound(Lexer.tokens(view.query()), view.sources(), namespace);
    return SequenceLiterals.replace(
        RegclassLiterals.qualified(query, view.sources(), namespace),
        name ->
            sourceOf(name, view.sources())
                .flatMap(source -> namespace.sequence(source.oid()))
                .map(
                    used ->
                        List.of(new Token(Token.Kind.STRING, fullName(used, namespace).sql()))));
  }

  static TableName fullName(Relation relation, Namespace namespace) {
    return new TableName(namespace.schemaOf(relation).name(), relation.name());
  }

  static Optional<ViewSource> sourceOf(TableName name, List<ViewSource> sources) {
    return sources.stream()
        .filter(source -> name.equals(new TableName(source.schema(), source.name())))
        .findAny();
  }

  /**
   * A query that means now, under {@link SearchPath#PUBLIC}, what the view's does. It is the stored
   * text as long as nothing that the view reads has been renamed or moved.
   */
  public static String current(TableRule.View view, Namespace namespace) {
    return current(view, namespace, false);
  }

  /** Returns such a query, in which every table has its schema. */
  static String qualified(TableRule.View view, Namespace namespace) {
    return current(view, namespace, true);
  }

  private static String current(TableRule.View view, Namespace namespace, boolean qualifies) {
    if (view.sources().isEmpty()) {
      return view.query();
    }
    List<Token> stored = tokens(view, namespace);
    TableReferences references = new TableReferences(stored);
    List<Token> query = new ArrayList<>(stored);
    for (TableReference reference : references.all().reversed()) {
      Optional<String> now =
          sourceOf(reference.name(), view.sources())
              .flatMap(source -> rewritten(reference, source, references, namespace, qualifies));
      if (now.isPresent()) {
        boolean afterKeyword = stored.get(reference.start() - 1).is("table");
        List<Token> place =
            query.subList(reference.start() - (afterKeyword ? 1 : 0), reference.end());
        place.clear();
        place.addAll(Lexer.tokens((afterKeyword ? "SELECT * FROM " : "") + now.get()));
      }
    }
    return query.equals(Lexer.tokens(view.query())) ? view.query() : Token.written(query);
  }

  /** Nothing if the reference can stay as it is. */
  private static Optional<String> rewritten(
      TableReference reference,
      ViewSource source,
      TableReferences query,
      Namespace namespace,
      boolean qualifies) {
    Relation used = relationOf(source, namespace);
    TableName name = fullName(used, namespace);
    String alias = reference.alias() == null ? " AS " + Quoting.name(source.name()) : "";
    if (!(used instanceof Table table)) {
      return Optional.of(name.sql() + alias);
    }
    BoundTable bound = BoundTable.of(source, table);
    if (query.mayUse(changedNames(source, table))) {
      return Optional.of("(SELECT %s FROM %s)%s".formatted(items(bound, query), name.sql(), alias));
    } else if (!table.name().equals(source.name())) {
      return Optional.of(name.sql() + alias);
    }
    // A name that starts so might be that of a system table, which would be found first.
    boolean foundAsWritten =
        source.schema() == null
            ? !qualifies && table.schema() == Schema.PUBLIC.oid() && !table.name().startsWith("pg_")
            : source.schema().equals(name.schema());
    return foundAsWritten ? Optional.empty() : Optional.of(name.sql());
  }

  /** The names that mean another column than when the view was made, or meant none then. */
  public static Set<String> changedNames(ViewSource source, Table table) {
    BoundTable bound = BoundTable.of(source, table);
    List<String> now = table.columns().stream().map(Column::name).toList();
    Set<String> changed = new HashSet<>(now);
    changed.addAll(bound.names());
    for (int at = 0; at < bound.names().size(); at++) {
      if (bound.names().get(at).equals(now.get(bound.positions().get(at)))) {
        changed.remove(bound.names().get(at));
      }
    }
    return changed;
  }

  /** Lists only the columns that the query may use, since its owner may not read the others. */
  private static String items(BoundTable bound, TableReferences query) {
    return IntStream.range(0, bound.names().size())
        .filter(at -> !bound.names().get(at).isEmpty())
        .filter(at -> query.mayUse(List.of(bound.names().get(at))))
        .mapToObj(
            at -> {
              String now = bound.table().columns().get(bound.positions().get(at)).name();
              String then = bound.names().get(at);
              return Quoting.name(now) + (now.equals(then) ? "" : " AS " + Quoting.name(then));
            })
        .collect(joining(", "));
  }
}
