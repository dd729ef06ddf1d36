package org.geoquilt.operator.memory;

import java.util.function.Supplier;

/** What any long computation of a query needs from its node. */
public interface OperatorContext {
  /** What the query may hold on this node, in all its tasks together. */
  MemoryBudget memory();

  /** Called about every millisecond of work: gives way to other tasks, or throws if cancelled. */
  void checkpoint();

  /** Runs something that blocks, and lets other tasks have the core meanwhile. */
  default <T> T idle(Supplier<T> wait) {
    return wait.get();
  }

  /** The same for all tasks of one query. */
  default long queryId() {
    return 0;
  }
}
