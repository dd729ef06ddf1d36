package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble.Fault;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CatalogTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog writer = new Catalog(connection);
  private final Catalog other = new Catalog(ensemble.connect());

  public static Snapshot withPart(Snapshot base, long id) {
    Table table = base.table("t").orElse(new Table(0, "t", List.of(), List.of()));
    return base.withTable(
        table.withPending(List.of(new Part(id, false, 1, KeyRanges.ALL, GeometrySummary.NONE))));
  }

  private static LoadRecord commit(Catalog catalog, Lease lease, String label) {
    return catalog.commit(
        lease, LoadRequest.of(label), base -> new CatalogChange(withPart(base, lease.id())));
  }

  private static LoadRecord load(Catalog catalog, String label) {
    try (Lease lease = catalog.openLoad(label)) {
      return commit(catalog, lease, label);
    }
  }

  private static List<Long> partsOf(Snapshot snapshot) {
    return snapshot.listedParts().stream().map(PartRef::id).toList();
  }

  private void failWith(Fault... faults) {
    Iterator<Fault> next = List.of(faults).iterator();
    connection.setFaults(() -> next.hasNext() ? next.next() : Fault.NONE);
  }

  @Test
  void aLabelIsLoadedOnce() {
    Lease slow = writer.openLoad("a/b");
    writer.openLoad("a/b");
    assertThat(other.loads())
        .extracting(LoadRecord::state)
        .containsExactly(LoadRecord.State.RUNNING);
    LoadRecord first = load(other, "a/b");
    assertThat(other.loads()).containsExactly(first);

    assertThatThrownBy(() -> commit(writer, slow, "a/b")).hasMessageContaining("already committed");
    slow.close();
    assertThat(partsOf(writer.latest())).containsExactly(first.id());
    assertThat(writer.loads()).containsExactly(first);
  }

  @Test
  void aCommitThatLostItsAnswerLearnsThatItSucceeded() {
    Lease lease = writer.openLoad(null);
    failWith(Fault.LOSE_ANSWER);

    assertThat(commit(writer, lease, null).version()).isEqualTo(1);
    assertThat(partsOf(other.latest())).containsExactly(lease.id());
  }

  @Test
  void aCommitThatCannotFindOutSaysSo() {
    Lease lease = writer.openLoad(null);
    failWith(Fault.LOSE_ANSWER, Fault.UNREACHABLE);

    assertThatThrownBy(() -> commit(writer, lease, null))
        .extracting("state")
        .isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
  }

  @Test
  @Tag("slow")
  void underAnyFaultsAnAcknowledgedLoadIsThereOnceAndAFailedOneIsAbsent() {
    for (int seed = 0; seed < 300; seed++) {
      new CatalogTest().loadUnderFaults(seed);
    }
  }

  private void loadUnderFaults(int seed) {
    Random random = new Random(seed);
    List<Long> acknowledged = new ArrayList<>();
    List<Long> refused = new ArrayList<>();
    connection.setFaults(
        () -> {
          switch (random.nextInt(12)) {
            case 0 -> connection.expire();
            case 1, 2 -> acknowledged.add(load(other, null).id());
            case 3 -> other.trim();
            default -> {}
          }
          return random.nextInt(3) > 0 ? Fault.NONE : Fault.values()[random.nextInt(4)];
        });
    for (int attempt = 0; attempt < 20; attempt++) {
      long id = -1;
      try (Lease lease = writer.openLoad(null)) {
        id = lease.id();
        acknowledged.add(commit(writer, lease, null).id());
      } catch (SqlException e) {
        if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
          refused.add(id);
        }
      }
    }
    failWith();
    writer.maintain();
    assertThat(partsOf(other.latest()))
        .as("seed %d", seed)
        .doesNotHaveDuplicates()
        .containsAll(acknowledged)
        .noneMatch(refused::contains);
    assertThat(other.retention().firstOpenId()).as("seed %d", seed).isEqualTo(other.newId());
  }

  @Test
  void aDeposedControllerChangesNothing() {
    Lease term = writer.tryLead("one").orElseThrow();
    assertThat(other.tryLead("two")).isEmpty();
    connection.expire();
    assertThat(other.tryLead("two")).isPresent();

    assertThatThrownBy(() -> writer.update(term, base -> new CatalogChange(withPart(base, 1))))
        .hasMessageContaining("aborted");
    term.close();
    assertThat(other.latest().version()).isZero();
    assertThat(other.controller()).contains("two");
  }

  @Test
  void aChangeIsDecidedAgainIfAWorkerThatItCountsOnRestarts() {
    other.members().join(new Registration("w", Member.Role.WORKER, "a:1", "a", 1));
    List<Long> seen = new ArrayList<>();

    writer.update(
        writer.openWrite(),
        base -> {
          Member worker = writer.members().named("w").orElseThrow();
          seen.add(worker.incarnation());
          if (seen.size() == 1) {
            other.members().join(new Registration("w", Member.Role.WORKER, "a:1", "a", 2));
          }
          return new CatalogChange(withPart(base, 1), List.of(worker));
        });

    assertThat(seen).containsExactly(1L, 2L);
  }

  @Test
  void aMemberReturnsAfterItsSessionUnlessItWasReplaced() {
    Registration self = new Registration("w", Member.Role.WORKER, "a:1", "a", 1);
    writer.members().join(self);
    other.members().setDraining("w", true);
    connection.expire();
    assertThat(other.members().all()).extracting(Member::state).containsExactly("down");

    assertThat(writer.members().mayBeShownAsDown()).isTrue();
    assertThat(writer.members().rejoin(self)).isTrue();
    assertThat(other.members().all()).extracting(Member::state).containsExactly("draining");

    other.members().join(new Registration("w", Member.Role.WORKER, "b:1", "b", 2));
    assertThat(writer.members().rejoin(self)).isFalse();
  }

  @Test
  void garbageCollectionSparesPinsAndOpenWritesAndThenBoundsTheCatalog() {
    load(other, null);
    Lease open = writer.openWrite();
    SnapshotPin pin = writer.pin();
    Lease term = other.tryLead("other").orElseThrow();
    for (int i = 0; i < 4 * Catalog.SPARE_VERSIONS; i++) {
      long id = other.newId();
      other.update(term, base -> new CatalogChange(withPart(base.withoutTable(0), id)));
    }
    other.trim();
    assertThat(other.retention().snapshots()).contains(pin.snapshot());
    assertThat(other.retention().firstOpenId()).isEqualTo(open.id());

    pin.close();
    open.close();
    writer.maintain();
    other.trim();
    assertThat(other.retention().snapshots()).containsExactly(other.latest());
    assertThat(ensemble.size()).isLessThan(4 * Catalog.SPARE_VERSIONS);
    assertThat(new Catalog(ensemble.connect()).latest()).isEqualTo(other.latest());
  }

  @Test
  void oldPinsKeepTheirVersionsAndEachLayoutAndLeaveNothingBehind() {
    for (int seed = 0; seed < 10; seed++) {
      new CatalogTest().commitBesidePins(new Random(seed));
    }
  }

  private void commitBesidePins(Random random) {
    Lease term = other.tryLead("other").orElseThrow();
    List<SnapshotPin> pins = new ArrayList<>(List.of(writer.pin()));
    List<Layout> layouts = new ArrayList<>(List.of(other.latest().layout()));
    for (long id = 1; id <= 10 * Catalog.SPARE_VERSIONS; id++) {
      long part = id;
      boolean anew = random.nextInt(50) == 0;
      if (random.nextInt(100) == 0) {
        layouts.add(new Layout(List.of(new Tile(new Cell(0, 0), id, List.of("w")))));
      }
      other.update(
          term,
          base ->
              new CatalogChange(
                  withPart(anew ? base.withoutTable(0) : base, part)
                      .withLayout(layouts.getLast())));
      switch (random.nextInt(100)) {
        case 0, 1 -> pins.add(writer.pin());
        case 2 -> {
          if (pins.size() > 1) {
            pins.removeLast().close();
          }
        }
        case 3, 4, 5, 6 -> other.trim();
        default -> writer.maintain();
      }
    }
    writer.maintain();
    other.trim();
    Retention read = new Catalog(ensemble.connect()).retention();
    assertThat(read.snapshots())
        .containsAll(pins.stream().map(SnapshotPin::snapshot).toList())
        .hasSizeLessThanOrEqualTo(Catalog.SPARE_VERSIONS + 1 + pins.size() + 2 * layouts.size());
    assertThat(read.eras().reversed()).extracting(Retention.Era::layout).isEqualTo(layouts);

    pins.forEach(SnapshotPin::close);
    writer.maintain();
    other.trim();
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    VersionReader versions = new VersionReader(entries);
    Set<Long> used = new HashSet<>();
    for (long version : entries.numbers(CatalogEntries.VERSIONS)) {
      used.addAll(versions.read(version).orElseThrow().chunkIds());
    }
    assertThat(entries.numbers(CatalogEntries.CHUNKS)).hasSameElementsAs(used);
  }

  @Test
  void aPinKeepsItsOwnPartsAndNotThoseThatCameAndWentSince() {
    Lease term = other.tryLead("other").orElseThrow();
    List<SnapshotPin> pins = new ArrayList<>();
    for (long id = 1; id <= 6; id++) {
      long part = id;
      other.update(
          term,
          base ->
              new CatalogChange(
                  withPart(
                      base.table(0).map(old -> base.withTable(old.since(old))).orElse(base),
                      part)));
      if (id == 1 || id == 4) {
        pins.add(writer.pin());
      }
    }
    // Until its node says which version it got, a pin may be of any later one.
    assertThat(other.retention().superseded()).doesNotContain(1L, 4L, 5L, 6L);
    writer.maintain();
    assertThat(other.retention().superseded()).containsExactlyInAnyOrder(2L, 3L, 5L);
    assertThat(other.retention().eras().getFirst().logs().stream().flatMap(ChangeLog::listedParts))
        .extracting(PartRef::id)
        .containsExactly(6L, 4L, 1L);

    pins.getLast().close();
    writer.maintain();
    assertThat(other.retention().superseded()).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
  }

  @Test
  void whatHasNotChangedIsTheSameObject() {
    load(writer, null);
    Snapshot before = other.latest();
    writer.update(
        writer.openWrite(),
        base -> new CatalogChange(base.withTable(new Table(9, "u", List.of(), List.of()))));

    assertThat(other.latest().layout()).isSameAs(before.layout());
    assertThat(other.latest().tables().getFirst()).isSameAs(before.tables().getFirst());
  }

  @Test
  void pinsShareWritesYetEachSeesEveryEarlierCommit() {
    AtomicLong acknowledged = new AtomicLong();
    AtomicInteger writes = new AtomicInteger();
    connection.setFaults(
        () -> {
          writes.incrementAndGet();
          acknowledged.set(load(other, null).version());
          return Fault.NONE;
        });
    Runnable reader =
        () -> {
          for (int i = 0; i < 30; i++) {
            long before = acknowledged.get();
            try (SnapshotPin pin = writer.pin()) {
              assertThat(pin.snapshot().version()).isGreaterThanOrEqualTo(before);
            }
          }
        };

    IntStream.range(0, 40)
        .mapToObj(_ -> CompletableFuture.runAsync(reader, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(writes.get()).isLessThan(30 * 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testNoteWhoseAnswerIsLostIsNotRepeatedOverALaterOne(int lostWrite) {
    writer.putNote("rate", 0);
    AtomicInteger writes = new AtomicInteger();
    AtomicLong latest = new AtomicLong(1);
    connection.setFaults(
        () -> {
          if (writes.incrementAndGet() == lostWrite + 1 && other.note("rate").orElseThrow() == 1) {
            other.putNote("rate", latest.incrementAndGet());
          }
          return writes.get() == lostWrite ? Fault.LOSE_ANSWER : Fault.NONE;
        });

    writer.putNote("rate", 1);

    assertThat(other.note("rate")).contains(latest.get());
  }
}
