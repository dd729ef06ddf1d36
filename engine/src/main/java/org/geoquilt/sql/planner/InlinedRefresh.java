package org.geoquilt.sql.planner;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.ViewQuery;

/**
 * Plans the refresh of a materialised view that calls a function whose body is a query. Inlining
 * mixes the body's names with the view's, so the view's text is first written with today's names,
 * and then planned like a statement of the view's owner.
 */
public record InlinedRefresh(Table view, NameEnvironment environment) {
  private NameResolver names() {
    return new NameResolver(environment, SearchPath.PUBLIC);
  }

  boolean applies() {
    return view.kind() == RelationKind.MATERIALIZED_VIEW
        && namedBy(view).anyMatch(this::isQueryFunction);
  }

  private boolean isQueryFunction(Relation relation) {
    return relation instanceof UserFunction function
        && !new FunctionBody(function, names()).isExpression();
  }

  /** Returns the view, and each view and function whose text its refresh runs. */
  public List<Relation> texts() {
    Traverser<Relation> texts =
        Traverser.forGraph(
            user ->
                namedBy(user)
                    .filter(
                        used -> used.kind() == RelationKind.VIEW || used instanceof UserFunction)
                    .toList());
    return ImmutableList.copyOf(texts.breadthFirst(view));
  }

  private Stream<Relation> namedBy(Relation user) {
    Namespace namespace = environment.snapshot().namespace();
    return Stream.concat(
        user.dependencies().stream().flatMap(oid -> namespace.relation(oid).stream()),
        user instanceof UserFunction function
                && (function.sources().isEmpty() || isQueryFunction(function))
            ? lookedUpBy(function, names()).stream()
            : Stream.empty());
  }

  private static List<Relation> lookedUpBy(UserFunction function, NameResolver names) {
    return new FunctionBody(function, names).relations();
  }

  PlannedQuery plan(StatementBindings first) {
    List<UserFunction> functions =
        texts().stream().filter(this::isQueryFunction).map(UserFunction.class::cast).toList();
    if (first.withRows()) {
      functions.forEach(this::requireSameUnderSearchPath);
    }
    String text = ViewText.current(view.view().orElseThrow(), environment.snapshot().namespace());
    Statement.Query query =
        new Statement.Query(
            TimeLiterals.forSession(
                Lexer.tokens(text), () -> Planner.describeUnderPublicPath(text, environment)));
    return first
        .underPublicPath()
        .plan(
            bindings -> {
              bindings.access().beginRefresh(functions);
              return ownColumns(new QueryPlanner(environment, bindings).shown(query));
            });
  }

  /** Whoever refreshes the view must not choose, by a search path, what runs as its owner. */
  private void requireSameUnderSearchPath(UserFunction function) {
    if (!lookedUpBy(function, names()).equals(lookedUpBy(function, environment.names()))) {
      throw SqlException.unsupported(
          "a refresh in which " + function.name() + " finds a name by the search path",
          "Write the schemas in its body.");
    }
  }

  private PlannedQuery ownColumns(PlannedQuery all) {
    List<Integer> positions = ViewQuery.positions(namesOf(all.columns()), namesOf(view.columns()));
    List<Expr> values = positions.stream().map(PlanBuilder.columns(all.plan())::get).toList();
    return new PlannedQuery(
        PlanBuilder.project(all.plan(), ViewQuery.fitted(view.name(), values, view.columns())),
        view.columns());
  }

  private static List<String> namesOf(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
