package org.geoquilt.cluster.dispatch;

import java.util.Map;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;

/** What all tasks of one dispatch have in common, encoded as in a {@link Task}. */
record TaskTemplate(
    byte[] plan, Map<Long, byte[]> tables, boolean narrow, long queryCpuNanos, Delivery delivery) {
  /** A smaller plan is not worth counting. */
  private static final int LARGE_PLAN_BYTES = 64 << 10;

  /** When an attempt's rows may be handed on. */
  enum Delivery {
    WHEN_COMPLETE,
    AT_ONCE,
    /** The task gives any so many of its rows, so another attempt need not give the same. */
    AT_ONCE_UP_TO_A_LIMIT;

    static Delivery of(Plan task) {
      if (task instanceof Limit limit && limit.offset() == 0) {
        return Determinism.isRowWise(limit.input()) ? AT_ONCE_UP_TO_A_LIMIT : WHEN_COMPLETE;
      }
      return Determinism.isRowWise(task) ? AT_ONCE : WHEN_COMPLETE;
    }
  }

  /** For the plan's bytes, and the copy of them that waits to be sent. It may fail with 53200. */
  MemoryReservation reserve(MemoryBudget memory) {
    MemoryReservation reservation = memory.reserve("a plan for the workers");
    reservation.resize(plan.length < LARGE_PLAN_BYTES ? 0 : 2L * plan.length);
    return reservation;
  }

  boolean streams() {
    return delivery != Delivery.WHEN_COMPLETE;
  }
}
