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
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Plan;

/** What the names in one statement can mean. */
public interface NameEnvironment {
  /** The stored schemas and relations. It is asked for only if the statement may name one. */
  Snapshot snapshot();

  /** The earlier version that {@link #snapshot} shows, if the statement reads one. */
  default Optional<PastSnapshot> past() {
    return Optional.empty();
  }

  /** Returns the environment in which names mean today's tables. */
  default NameEnvironment present() {
    return past()
        .<NameEnvironment>map(past -> new SnapshotEnvironment(this, past.present()))
        .orElse(this);
  }

  /** Is empty where the changes between versions cannot be read. */
  default Optional<TableVersions> versions() {
    return Optional.empty();
  }

  default SearchPath searchPath() {
    return SearchPath.PUBLIC;
  }

  /** Returns the statement's rights, to which planning adds each privilege that it needs. */
  default StatementRights rights() {
    return StatementRights.unrestricted();
  }

  /** Resolves names among the relations of another snapshot. */
  default NameResolver namesIn(Snapshot other) {
    return new SnapshotEnvironment(this, other).names();
  }

  default NameResolver names() {
    return new NameResolver(this, searchPath());
  }

  /** A table that is not stored. A stored relation of the same schema and name hides it. */
  Optional<VirtualTable> virtualTable(String schema, String name);

  /**
   * A function that depends on the session, such as {@code now} or {@code current_setting}. This is
   * asked first, for every function. Keywords such as {@code current_user} and {@code current_date}
   * arrive as calls without arguments, and a cast to {@code regclass} or its like as a call of that
   * name.
   */
  Optional<Expr> call(String function, List<Expr> arguments);

  /**
   * Throws if the function changes or signals a session. It is asked of every call in a view or a
   * table's rule, which somebody else may have written.
   */
  default void requireNoEffect(String function) {}

  /** Whether the session has standard_conforming_strings on. */
  default boolean hasConformingStrings() {
    return true;
  }

  /** Whether the statement's result goes into a file, from which a table may be loaded. */
  default boolean exportsRows() {
    return false;
  }

  /** Whether the statement is a query whose rows go to a client, or explains one. */
  default boolean sendsRows() {
    return false;
  }

  /** Whether grouping by a primary key makes the table's other columns available. */
  default boolean usesKeys() {
    return true;
  }

  /** Where a sequence stands now, whatever the snapshot is. */
  default SequencePosition positionOf(Sequence sequence) {
    throw SqlException.unsupported("reading a sequence here");
  }

  /** Whether making one of its volatile calls twice is the same as making it once. */
  default boolean isIdempotent(Expr.Call call) {
    return false;
  }

  /** Tells of the type of one of the statement's expressions, which may depend on a setting. */
  default void noteType(Type type) {}

  /**
   * Runs a plan at {@link #snapshot}. A recursive query needs the rows of each step for the next.
   */
  default BatchSource run(Plan plan) {
    throw SqlException.unsupported("running a query here");
  }

  /**
   * Does work that holds the rows of {@link #run}, and charges them to the statement's user until
   * it ends. Where no query can run, nothing can be reserved.
   */
  default <T> T withMemory(String purpose, Function<MemoryReservation, T> work) {
    return work.apply(MemoryBudget.NONE.reserve(purpose));
  }
}
