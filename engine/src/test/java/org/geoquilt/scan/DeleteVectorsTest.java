package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;

class DeleteVectorsTest {
  private static final int DELETIONS = 20;

  private final Random random = new Random(3);
  private final RandomRows rows = RandomRows.of(random, 4000, 0, false);
  private final Segment segment = rows.part(1).covering(KeyRanges.ALL);
  private final DerivedDataCache noRoom = new DerivedDataCache(0, 0, Duration.ZERO);
  private final List<Split> tombstones =
      IntStream.range(0, DELETIONS).mapToObj(this::deletion).toList();
  private Runnable onRead = () -> {};
  private int reads;

  private Split deletion(int number) {
    RandomRows deleted = rows.only(row -> row % (DELETIONS + 1) == number);
    Segment names =
        TestSegments.tombstones(2 + number, deleted.ids(), deleted.presences())
            .covering(KeyRanges.ALL);
    Segment watched =
        Reflection.newProxy(
            Segment.class,
            (_, method, arguments) -> {
              if (method.getName().equals("homeKey")) {
                reads++;
                onRead.run();
              }
              return method.invoke(names, arguments);
            });
    return new Split(watched, KeyRanges.ALL);
  }

  @Test
  void anyTombstonesInAnyOrderGiveTheirRowsInASegmentOfAnySize() {
    Segment tiny = rows.only(row -> row < 30).part(1).covering(KeyRanges.ALL);
    for (int round = 0; round < 60; round++) {
      int count = random.nextInt(DELETIONS);
      List<Split> some =
          tombstones.subList(0, count).stream().filter(_ -> random.nextInt(9) > 0).toList();
      Set<Long> ids =
          some.stream()
              .map(Split::segment)
              .flatMap(names -> IntStream.range(0, names.rows()).mapToObj(names::rowId))
              .collect(Collectors.toSet());
      for (Segment each : List.of(segment, tiny)) {
        assertThat(new DeleteVectors(some, noRoom).of(each).rowsIn(0, each.rows()))
            .isEqualTo(
                IntStream.range(0, each.rows())
                    .filter(row -> ids.contains(each.rowId(row)))
                    .toArray());
      }
    }
  }

  @Test
  void noTombstoneIsReadTwiceThoughTheCacheHasNoRoom() {
    for (int count = 1; count <= DELETIONS; count++) {
      for (int task = 0; task < 3; task++) {
        new DeleteVectors(tombstones.subList(0, count), noRoom).of(segment);
      }
    }
    assertThat(reads).isLessThan(segment.rows());
  }

  @Test
  void testVectorIsSharedUntilItsSegmentLosesAnotherRow() {
    Segment some = rows.only(row -> row % (DELETIONS + 1) < 2).part(1).covering(KeyRanges.ALL);
    DeletedRows vector = new DeleteVectors(tombstones.subList(0, 2), noRoom).of(some);
    assertThat(new DeleteVectors(tombstones, noRoom).of(some)).isSameAs(vector);
    List<Split> rewritten = List.of(deletion(0), deletion(1), deletion(7));
    assertThat(new DeleteVectors(rewritten, noRoom).of(some)).isSameAs(vector);
    assertThat(new DeleteVectors(rewritten.subList(1, 3), noRoom).of(some))
        .matches(other -> !other.hasSameRows(vector));
  }

  @Test
  void theWorkCanBeStopped() {
    // The watchdog counts only the time in which a thread runs, so a read must not merely sleep.
    onRead =
        () -> {
          long end = System.nanoTime() + Duration.ofMillis(5).toNanos();
          while (System.nanoTime() - end < 0) {
            Thread.onSpinWait();
          }
        };
    Runnable cancelled =
        () -> {
          throw new CancellationException();
        };
    assertThatThrownBy(
            () ->
                Checkpoint.during(
                    cancelled, () -> new DeleteVectors(tombstones, noRoom).of(segment)))
        .isInstanceOf(CancellationException.class);
  }
}
