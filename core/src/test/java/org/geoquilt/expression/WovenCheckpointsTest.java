package org.geoquilt.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import net.sf.geographiclib.Geodesic;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.runtime.InterruptibleText;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.algorithm.distance.DiscreteHausdorffDistance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** Tests are not woven, so whatever stops here was stopped by a poll in the code that it calls. */
class WovenCheckpointsTest {
  private final SqlException stop = new SqlException(SqlState.QUERY_CANCELED, "stop");

  private final AtomicInteger passed = new AtomicInteger();

  @Test
  void librariesCanBeStopped() {
    Geometry tangle = tangle(200_000);
    assertStops(() -> DiscreteHausdorffDistance.distance(tangle, tangle));
    assertStops(
        () -> {
          while (true) {
            Geodesic.WGS84.Inverse(10, 10, -10.1, -170.2);
          }
        });
  }

  @Test
  void aLibraryDoesNotTakeAStopForAFailureAndTryAnotherWay() {
    Geometry tangle = tangle(20_000);
    assertStops(() -> OverlayNGRobust.overlay(tangle, tangle.reverse(), OverlayNG.UNION));
  }

  @Test
  void searchesOfTextCanBeStopped() {
    String text = "a".repeat(20_000_000);
    assertStops(() -> InterruptibleText.indexOf(text, "a".repeat(10_000_000) + "b"));
    assertStops(() -> InterruptibleText.matcher(Pattern.compile("a*a*b"), text).find());
  }

  @Test
  void aTextThatWouldNotFitIsRefusedBeforeItIsMade() {
    long heap = Runtime.getRuntime().maxMemory();
    StringJoiner copies = new StringJoiner("");
    Collections.nCopies((int) ((heap / 5 * 2) >> 20), "a".repeat(1 << 20)).forEach(copies::add);
    try (HeapGuard others = new HeapGuard()) {
      others.expect(heap / 2);
      assertThatThrownBy(() -> InterruptibleText.toString(copies))
          .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    }
  }

  @Test
  void theStandInsAgreeWithTheJdk() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String text = mostlyOneLetter(random, 300);
      String sought = mostlyOneLetter(random, 60);
      int from = random.nextInt(-5, 310);
      assertThat(InterruptibleText.indexOf(text, sought, from))
          .isEqualTo(text.indexOf(sought, from));
      assertThat(InterruptibleText.replace(text, sought, "x")).isEqualTo(text.replace(sought, "x"));
    }
  }

  @Test
  void nothingIsInterruptedUnderALockOrWhileItWaitsOrClosesOrInitialises() {
    Checkpoint.during(
        passed::incrementAndGet,
        () -> {
          synchronized (this) {
            pollForSomeTicks();
          }
          pollInSynchronizedMethod();
          new ConcurrentHashMap<Integer, Boolean>().computeIfAbsent(1, _ -> pollForSomeTicks());
          Checkpoint.suspended(WovenCheckpointsTest::pollForSomeTicks);
          close();
          assertThat(Slow.MADE).isTrue();
          assertThat(passed).hasValue(0);
          while (passed.get() == 0) {
            Checkpoint.poll();
          }
          return null;
        });
  }

  private static final class Slow {
    static final boolean MADE = pollForSomeTicks();
  }

  private synchronized void pollInSynchronizedMethod() {
    pollForSomeTicks();
  }

  private static void close() {
    pollForSomeTicks();
  }

  private static boolean pollForSomeTicks() {
    for (long start = System.nanoTime(); System.nanoTime() - start < 100_000_000; ) {
      Checkpoint.poll();
    }
    return true;
  }

  /** The checkpoint throws only once, so a stop that is swallowed is missed. */
  private void assertStops(Supplier<?> endless) {
    passed.set(0);
    Runnable checkpoint =
        () -> {
          if (passed.incrementAndGet() == 2) {
            throw stop;
          }
        };
    assertThatThrownBy(() -> Checkpoint.during(checkpoint, endless)).isSameAs(stop);
  }

  private static String mostlyOneLetter(Random random, int longest) {
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(longest); left > 0; left--) {
      text.append(random.nextInt(40) == 0 ? 'b' : 'a');
    }
    return text.toString();
  }

  private static Geometry tangle(int vertices) {
    Random random = new Random(1);
    Coordinate[] path = new Coordinate[vertices];
    for (int at = 0; at < vertices; at++) {
      path[at] = new Coordinate(random.nextDouble(), random.nextDouble());
    }
    return new GeometryFactory().createLineString(path);
  }
}
