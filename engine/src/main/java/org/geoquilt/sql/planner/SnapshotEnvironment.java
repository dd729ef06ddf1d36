package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Plan;

/** A statement's environment with another snapshot, such as today's for a query of the past. */
record SnapshotEnvironment(
    NameEnvironment statement, Snapshot snapshot, Optional<PastSnapshot> past)
    implements NameEnvironment {
  SnapshotEnvironment(NameEnvironment statement, Snapshot snapshot) {
    this(statement, snapshot, Optional.empty());
  }

  @Override
  public SearchPath searchPath() {
    return statement.searchPath();
  }

  @Override
  public StatementRights rights() {
    return statement.rights();
  }

  @Override
  public Optional<VirtualTable> virtualTable(String schema, String name) {
    return statement.virtualTable(schema, name);
  }

  @Override
  public Optional<Expr> call(String function, List<Expr> arguments) {
    return statement.call(function, arguments);
  }

  @Override
  public void requireNoEffect(String function) {
    statement.requireNoEffect(function);
  }

  @Override
  public SequencePosition positionOf(Sequence sequence) {
    return statement.positionOf(sequence);
  }

  @Override
  public void noteType(Type type) {
    statement.noteType(type);
  }

  @Override
  public BatchSource run(Plan plan) {
    return statement.run(plan);
  }

  @Override
  public <T> T withMemory(String purpose, Function<MemoryReservation, T> work) {
    return statement.withMemory(purpose, work);
  }
}
