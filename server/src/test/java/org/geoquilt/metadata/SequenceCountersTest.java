package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble.Fault;
import org.geoquilt.operator.write.GivenValues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceCountersTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog catalog = new Catalog(connection);
  private final SequenceCounters counters = catalog.sequences();
  private final Sequence sequence =
      Sequence.create(
          RelationIdentity.inPublic(catalog.newOid(), "s"),
          SequenceOptions.serial(Type.BIGINT),
          catalog.newId());

  private SequenceCounters.Draw draw(Sequence from, long count) {
    return counters.draw(from, count, GivenValues.NONE);
  }

  @Test
  void testLostRequestsAndAnswersRepeatNoNumber() {
    SplittableRandom random = new SplittableRandom(1);
    List<Fault> faults = List.of(Fault.NONE, Fault.NONE, Fault.LOSE_REQUEST, Fault.LOSE_ANSWER);
    connection.setFaults(() -> faults.get(random.nextInt(faults.size())));
    SequenceCounters other = new Catalog(ensemble.connect()).sequences();
    long last = 0;
    for (int round = 0; round < 100; round++) {
      NumberRun numbers =
          (round % 3 == 0 ? other : counters).draw(sequence, 5, GivenValues.NONE).numbers();
      assertThat(numbers.first()).isGreaterThan(last);
      last = numbers.last();
    }
    assertThat(last).as("with the gaps of lost answers").isGreaterThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testSetWhoseAnswerIsLostIsNotRepeatedOverLaterDraws(int lostWrite) {
    SequenceCounters other = new Catalog(ensemble.connect()).sequences();
    List<Long> drawn = new ArrayList<>();
    Runnable drawing = () -> drawn.add(other.draw(sequence, 1, GivenValues.NONE).numbers().first());
    AtomicInteger writes = new AtomicInteger();
    connection.setFaults(
        () -> {
          if (writes.incrementAndGet() == lostWrite + 1
              && other.positions(List.of(sequence)).getFirst().last() == 1000) {
            drawing.run();
          }
          return writes.get() == lostWrite ? Fault.LOSE_ANSWER : Fault.NONE;
        });

    counters.set(sequence, new SequencePosition(1000, true));
    drawing.run();

    assertThat(drawn).startsWith(1001L).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testSetWhoseRequestIsLostTakesEffect(int lostWrite) {
    AtomicInteger writes = new AtomicInteger();
    connection.setFaults(
        () -> writes.incrementAndGet() == lostWrite ? Fault.LOSE_REQUEST : Fault.NONE);

    counters.set(sequence, new SequencePosition(1000, true));

    assertThat(draw(sequence, 1).numbers().first()).isEqualTo(1001);
  }

  @Test
  void testNumbersAreFreshOnlyAboveTheHighWaterMark() {
    assertThat(draw(sequence, 10).fresh()).isTrue();
    counters.set(sequence, new SequencePosition(5, true));
    assertThat(draw(sequence, 5).fresh()).isFalse();
    assertThat(draw(sequence, 5).fresh()).isTrue();
    counters.raiseMark(sequence, 16);
    assertThat(draw(sequence, 1))
        .isEqualTo(new SequenceCounters.Draw(new NumberRun(16, 1, 1), false));
  }

  @Test
  void testRestartSharesTheMarkButNotThePosition() {
    Sequence restarted = sequence.withOrigin(catalog.newId(), new SequencePosition(1, false));
    assertThat(draw(restarted, 3).fresh()).isTrue();
    assertThat(draw(sequence, 2))
        .isEqualTo(new SequenceCounters.Draw(new NumberRun(1, 1, 2), false));
    assertThat(draw(restarted, 1).numbers().first()).isEqualTo(4);
  }

  @Test
  void testCounterOfAnEarlierFormatCountsOnAfterARestartIsRolledBack() {
    new CatalogEntries(connection)
        .put(
            CatalogEntries.path(CatalogEntries.SEQUENCES, sequence.counter()),
            CatalogEntries.scalar(1L << 40));
    draw(sequence.withOrigin(catalog.newId(), new SequencePosition(1, false)), 1);
    assertThat(draw(sequence, 1))
        .isEqualTo(new SequenceCounters.Draw(new NumberRun((1L << 40) + 1, 1, 1), true));
  }

  @Test
  void testDroppedSequenceKeepsItsPositionWhileASnapshotWithItIsPinned() {
    Catalog controller = new Catalog(ensemble.connect());
    change(base -> base.with(sequence));
    draw(sequence, 100);
    try (SnapshotPin _ = catalog.pin()) {
      change(base -> base.without(sequence));
      controller.trim();
      assertThat(counters.positions(List.of(sequence)))
          .containsExactly(new SequencePosition(100, true));
    }
    catalog.maintain();
    controller.trim();
    assertThat(counters.positions(List.of(sequence))).containsExactly(sequence.origin().position());
  }

  private void change(UnaryOperator<Snapshot> how) {
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, base -> new CatalogChange(how.apply(base)));
    }
  }
}
