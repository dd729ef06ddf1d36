package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  /** Returns the keys whose bits are set. */
  private static KeyRanges ofBits(long bits) {
    long changes = bits ^ (bits << 1);
    return new KeyRanges(
        LongStream.range(0, 64).filter(key -> (changes >>> key & 1) == 1).toArray());
  }

  private static long randomBits(Random random) {
    long half = random.nextLong();
    long ends = (half & random.nextLong()) >>> random.nextInt(1, 64);
    return (random.nextBoolean() ? ends : ~ends) >>> random.nextInt(1, 64);
  }

  @Test
  void testOperationsAgreeWithThoseOnBits() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      long one = randomBits(random);
      long other = random.nextInt(20) == 0 ? one : randomBits(random);

      assertThat(ofBits(one).union(ofBits(other)).bounds()).isEqualTo(ofBits(one | other).bounds());
      assertThat(ofBits(one).intersection(ofBits(other)).bounds())
          .isEqualTo(ofBits(one & other).bounds());
      assertThat(ofBits(one).minus(ofBits(other)).bounds())
          .isEqualTo(ofBits(one & ~other).bounds());
    }
  }
}
