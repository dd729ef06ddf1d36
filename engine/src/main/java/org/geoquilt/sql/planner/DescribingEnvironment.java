package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.expression.ir.Expr;

/**
 * For finding the types of a view's or a rule's text without running it. Other sessions will, and
 * they may have parameters that this one lacks, so those read as NULL.
 */
public record DescribingEnvironment(NameEnvironment session) implements NameEnvironment {
  @Override
  public Snapshot snapshot() {
    return session.snapshot();
  }

  @Override
  public SearchPath searchPath() {
    return session.searchPath();
  }

  @Override
  public Optional<VirtualTable> virtualTable(String schema, String name) {
    return session.virtualTable(schema, name);
  }

  @Override
  public Optional<Expr> call(String function, List<Expr> arguments) {
    requireNoEffect(function);
    boolean readsParameter = function.equals("current_setting") && !arguments.isEmpty();
    return session.call(
        function, readsParameter ? List.of(arguments.getFirst(), Expr.TRUE) : arguments);
  }

  @Override
  public void requireNoEffect(String function) {
    session.requireNoEffect(function);
  }
}
