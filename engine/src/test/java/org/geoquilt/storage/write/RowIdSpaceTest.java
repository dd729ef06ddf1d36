package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RowIdSpaceTest {
  @Test
  void testEarlyIdsKeepTheBlocksOfEarlierReleases() {
    assertThat(RowIdSpace.first(12_345)).isEqualTo(12_345L << 28);
  }

  @Test
  void testBlocksAdjoinAcrossTheBorder() {
    for (long id = RowIdSpace.BORDER - 3; id < RowIdSpace.BORDER + 3; id++) {
      assertThat(RowIdSpace.first(id) + RowIdSpace.size(id)).isEqualTo(RowIdSpace.first(id + 1));
    }
  }

  @Test
  void testReservedRowIdsEndBeforeThoseOfTheNextId() {
    for (long start = RowIdSpace.BORDER - 20; start < RowIdSpace.BORDER + 2; start++) {
      for (long rowIds : new long[] {1, (1 << 22) + 1, 1 << 28, 3L << 30}) {
        AtomicLong next = new AtomicLong(start);
        long id = RowIdSpace.reserve(3, rowIds, next::getAndAdd);
        assertThat(RowIdSpace.first(id + 3) + rowIds)
            .isLessThanOrEqualTo(RowIdSpace.first(next.get()));
      }
    }
  }

  @Test
  void testTenYearsOfFiveIdsEachMillisecondFit() {
    assertThat(RowIdSpace.first(5 * Duration.ofDays(3653).toMillis())).isPositive();
  }

  @Test
  void testEndOfTheRowIdsIsAnError() {
    assertThatThrownBy(() -> RowIdSpace.first(1L << 41)).hasMessageContaining("used up");
  }
}
