package org.geoquilt.cluster.dispatch;

import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.Quota;

/** On whose behalf a query runs. It goes with every task, delegated ones included. */
public record Principal(String user, Quota quota) {
  public Principal(String user) {
    this(user, Quota.UNLIMITED);
  }

  /** The budget of one of the user's queries, within a node's. */
  public MemoryBudget budgetOn(MemoryBudget node) {
    return node.forQuery(user, quota);
  }
}
