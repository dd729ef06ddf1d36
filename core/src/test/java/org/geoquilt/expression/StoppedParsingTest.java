package org.geoquilt.expression;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.RepeatedTest;

class StoppedParsingTest {
  /** Nearly all the time goes into the loops over a number's digits. */
  private static final String SHAPE = "POINT(0.%1$s 0.%1$s)".formatted("0".repeat(300));

  private static Object parseUntilStopped() {
    for (int round = 0; round < 20_000_000; round++) {
      var _ = TextFormat.parse(Type.GEOMETRY, SHAPE);
    }
    return null;
  }

  @RepeatedTest(20)
  void testStopInsideANumberIsNotBlamedOnTheShape() {
    SqlException stop = new SqlException(SqlState.QUERY_CANCELED, "stopped");
    Runnable checkpoint =
        () -> {
          throw stop;
        };
    assertThatThrownBy(() -> Checkpoint.during(checkpoint, StoppedParsingTest::parseUntilStopped))
        .isSameAs(stop);
  }
}
