package org.geoquilt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Optional;
import java.util.SplittableRandom;
import org.geoquilt.data.type.Type;
import org.junit.jupiter.api.Test;

class SequenceOptionsTest {
  private static final long[] EDGES = {Long.MIN_VALUE, -1000, 0, 1000, Long.MAX_VALUE};

  @Test
  void testRunsEqualCountingOneByOneWithoutOverflow() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100_000; round++) {
      long min = nearEdge(random);
      long max = nearEdge(random);
      long last = nearEdge(random);
      long increment = nearEdge(random);
      if (min < max && increment != 0 && last >= min && last <= max) {
        SequenceOptions options =
            new SequenceOptions(Type.BIGINT, min, increment, min, max, random.nextBoolean(), 1);
        SequencePosition position = new SequencePosition(last, random.nextBoolean());
        assertThat(options.after(position, 5))
            .as("%s after %s", options, position)
            .isEqualTo(counted(options, position, 5));
      }
    }
  }

  private static long nearEdge(SplittableRandom random) {
    return EDGES[random.nextInt(EDGES.length)] + random.nextLong(-3, 4);
  }

  private static Optional<NumberRun> counted(
      SequenceOptions options, SequencePosition position, int wanted) {
    Long first = position.called() ? step(options, position.last()) : (Long) position.last();
    if (first == null && !options.cycle()) {
      return Optional.empty();
    } else if (first == null) {
      first = options.increment() > 0 ? options.min() : options.max();
    }
    int count = 0;
    for (Long value = first; value != null && count < wanted; value = step(options, value)) {
      count++;
    }
    return Optional.of(new NumberRun(first, options.increment(), count));
  }

  /** Returns null beyond the bounds. */
  private static Long step(SequenceOptions options, long value) {
    BigInteger next = BigInteger.valueOf(value).add(BigInteger.valueOf(options.increment()));
    boolean inside =
        next.bitLength() < Long.SIZE
            && next.longValue() >= options.min()
            && next.longValue() <= options.max();
    return inside ? next.longValue() : null;
  }
}
