package org.geoquilt.sql.tree;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.util.Litmus;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.Test;

class OpaqueOperatorTest {
  /** Calcite compares every key with every expression, and its loops have no polls. */
  @Test
  void comparingExpressionsCanBeStopped() {
    SqlNode call =
        new OpaqueOperator.Scalar("pi", new CallMeaning.Function("pi"))
            .createCall(NodeFactory.NOWHERE);
    SqlNode same = call.clone(NodeFactory.NOWHERE);
    SqlException stop = new SqlException(SqlState.QUERY_CANCELED, "stop");
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    assertThatThrownBy(
            () ->
                Checkpoint.during(
                    () -> {
                      throw stop;
                    },
                    () -> {
                      boolean equal = true;
                      while (equal && System.nanoTime() - end < 0) {
                        equal = call.equalsDeep(same, Litmus.IGNORE);
                      }
                      return equal;
                    }))
        .isSameAs(stop);
  }
}
