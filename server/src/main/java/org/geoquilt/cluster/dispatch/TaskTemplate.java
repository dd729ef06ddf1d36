package org.geoquilt.cluster.dispatch;

import java.util.Map;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;

/** What all tasks of one dispatch have in common, encoded as in a {@link Task}. */
record TaskTemplate(
    byte[] plan, Map<Long, byte[]> tables, boolean narrow, long queryCpuNanos, Delivery delivery) {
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

  boolean streams() {
    return delivery != Delivery.WHEN_COMPLETE;
  }
}
