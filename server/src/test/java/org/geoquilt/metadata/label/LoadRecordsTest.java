package org.geoquilt.metadata.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CommitFence;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble.Fault;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.junit.jupiter.api.Test;

class LoadRecordsTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final MemoryEnsemble.Client connection = ensemble.connect();
  private final Catalog writer = new Catalog(ensemble.connect());
  private final LoadRecords records = new Catalog(connection).loadRecords();

  private LoadRecord load(String label) {
    try (Lease lease = writer.openLoad(label)) {
      return writer.commit(lease, LoadRequest.of(label), CatalogChange::new);
    }
  }

  private static List<LoadRecord> saved(List<String> labels) {
    return labels.stream()
        .map(
            label ->
                new LoadRecord(0, label, LoadRecord.State.COMMITTED, 0, 5, "ann", "d", List.of()))
        .toList();
  }

  private long commitRestore(Lease lease) {
    return writer
        .commit(lease, LoadRequest.UNLABELLED, base -> new CatalogChange(base, List.of(), true))
        .version();
  }

  private void assertRefused(String label, SqlState state) {
    assertThatThrownBy(() -> load(label))
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  @Test
  void testLabelsOutliveRecentLoads() {
    for (String label : Arrays.asList("may", null, "june", "july", null, "now", null, null)) {
      load(label);
      records.keepLast(2);
      writer.loads();
    }
    assertThat(writer.loads())
        .extracting(LoadRecord::label)
        .containsExactly("may", "june", "july", "now", null, null);
    assertThat(ensemble.connect().list(CatalogEntries.LOADS)).hasSize(2);
    assertRefused("may", SqlState.LOAD_ALREADY_COMMITTED);
  }

  @Test
  void testNoLabelIsLostWhenArchivingLosesAnswers() {
    Random random = new Random(1);
    Fault[] faults = Fault.values();
    connection.setFaults(
        () -> random.nextBoolean() ? Fault.NONE : faults[random.nextInt(faults.length)]);
    List<LoadRecord> committed = new ArrayList<>();
    for (int number = 0; number < 300; number++) {
      committed.add(load("label " + number));
      try {
        records.keepLast(3);
      } catch (SqlException unreachable) {
        assertThat(unreachable.state()).isEqualTo(SqlState.UNAVAILABLE);
      }
      assertThat(writer.loads()).isEqualTo(committed);
    }
    committed.forEach(load -> assertThat(writer.load(load.label())).contains(load));
  }

  @Test
  void testForgetRemovesOnlyEarlierLabels() {
    List<LoadRecord> loads = IntStream.range(0, 6).mapToObj(n -> load("label " + n)).toList();
    records.keepLast(3);
    for (int first : new int[] {2, 4}) {
      records.forgetLabelsBefore(loads.get(first).version());
      assertThat(writer.loads()).isEqualTo(loads.subList(first, 6));
    }
    assertThat(load("label 0").label()).isEqualTo("label 0");
  }

  @Test
  void testRestoredLabelsCountFromCommitOfRestore() {
    LoadRecord own = load("own");
    records.keepLast(1);
    try (Lease failed = writer.openLoad(null)) {
      records.restore(failed.id(), saved(List.of("kept", "lost")));
    }
    try (Lease restore = writer.openLoad(null)) {
      records.restore(restore.id(), saved(List.of("kept", "own")));
      records.forgetLabelsBefore(0);
      assertThat(writer.load("kept")).isEmpty();
      long version = commitRestore(restore);
      assertThat(writer.load("kept").orElseThrow().version()).isEqualTo(version);
    }
    assertThat(writer.loads()).extracting(LoadRecord::label).containsExactly("own", null, "kept");
    assertThat(writer.load("own")).contains(own);
    assertRefused("kept", SqlState.LOAD_ALREADY_COMMITTED);
    assertThat(load("lost").label()).isEqualTo("lost");
  }

  @Test
  void testProducerLeavesOneEntry() {
    for (int number = 1; number <= 50; number++) {
      load("producer:feed:" + number);
      load(null);
      records.keepLast(1);
    }
    assertThat(ensemble.connect().list(CatalogEntries.LABELS)).isEmpty();
    assertThat(ensemble.connect().list(CatalogEntries.LOADS)).hasSize(1);
    assertRefused("producer:feed:7", SqlState.LOAD_ALREADY_COMMITTED);
    assertThatThrownBy(() -> records.producers().numbersAt(3))
        .hasMessageContaining("no longer known");
  }

  @Test
  void testRestoredProducerCountsFromCommitOfRestore() {
    try (Lease failed = writer.openLoad(null)) {
      records.restore(failed.id(), saved(List.of("producer:kept:90", "producer:lost:5")));
    }
    try (Lease restore = writer.openLoad(null)) {
      records.restore(restore.id(), saved(List.of("producer:kept:8", "producer:kept:9")));
      records.restore(restore.id(), saved(List.of("producer:kept:7")));
      assertThat(writer.load("producer:kept:9")).isEmpty();
      long version = commitRestore(restore);
      assertThat(records.producers().numbersAt(version - 1)).isEmpty();
      assertThat(records.producers().numbersAt(version)).isEqualTo(Map.of("kept", 9L));
    }
    assertRefused("producer:kept:9", SqlState.LOAD_ALREADY_COMMITTED);
    load("producer:kept:10");
    load("producer:lost:1");
  }

  @Test
  void testLabelsOfEpochsAreArchivedAndForgotten() {
    for (long epoch = 0; epoch < 10; epoch++) {
      Map<Long, LoadRequest> loads =
          Map.of(
              -3 * epoch - 1,
              LoadRequest.of("a" + epoch),
              -3 * epoch - 2,
              LoadRequest.of("b" + epoch),
              -3 * epoch - 3,
              LoadRequest.UNLABELLED);
      commitEpoch(loads);
      records.keepLast(4);
    }
    assertThat(ensemble.connect().list(CatalogEntries.LOADS)).hasSize(2);
    assertThat(writer.loads()).filteredOn(load -> load.label() != null).hasSize(20);
    assertRefused("b0", SqlState.LOAD_ALREADY_COMMITTED);
    records.forgetLabelsBefore(Long.MAX_VALUE);
    assertThat(writer.load("b0")).isEmpty();
    assertThat(writer.load("a9")).isEmpty();
  }

  private void commitEpoch(Map<Long, LoadRequest> loads) {
    writer.commitAll(
        writer.openWrite(),
        loads,
        () ->
            writer.commitState(
                loads.values().stream().flatMap(load -> Stream.ofNullable(load.label())).toList(),
                List.of()),
        _ -> 0,
        state -> new CatalogChange(state.snapshot()));
  }

  @Test
  void testOutcomeIsUnknownOnceItsRecordIsTrimmed() {
    CommitFence.Ticket ticket = writer.fence().newTicket(0);
    commitEpoch(Map.of(ticket.id(), LoadRequest.UNLABELLED));
    load(null);
    assertThat(writer.fence().resolve(ticket)).isPresent();
    records.keepLast(1);
    assertThatThrownBy(() -> writer.fence().resolve(ticket))
        .hasMessageContaining("may have succeeded");
  }

  private void loadAs(String user, String label) {
    try (Lease lease = writer.openLoad(label)) {
      writer.commit(
          lease,
          new LoadRequest(label, true, user, null, List.of(), 0, List.of()),
          CatalogChange::new);
    }
  }

  private void assertOnlyOthersHaveRoom(List<String> labelsOfAnn, String next) {
    try (Lease restore = writer.openLoad(null)) {
      records.restore(restore.id(), saved(labelsOfAnn));
      commitRestore(restore);
    }
    assertThatThrownBy(() -> loadAs("ann", next)).hasMessageContaining("no room");
    loadAs("bob", next);
    assertThat(writer.load(next).orElseThrow().user()).isEqualTo("bob");
  }

  @Test
  void testOneUserCannotUseUpEverybodysLabels() {
    String padding = "x".repeat(190);
    int count = (int) (LabelArchive.QUOTA_BYTES / padding.length());
    assertOnlyOthersHaveRoom(IntStream.range(0, count).mapToObj(n -> padding + n).toList(), "new");
  }

  @Test
  void testOneUserCannotUseUpEverybodysProducers() {
    assertOnlyOthersHaveRoom(
        IntStream.range(0, ProducerRecords.MAX_PRODUCERS)
            .mapToObj(n -> "producer:" + n + ":1")
            .toList(),
        "producer:new:1");
  }

  @Test
  void testForgettingWhoseAnswerIsLostSparesTheProducersNewStart() {
    load("producer:feed:1");
    AtomicInteger writes = new AtomicInteger();
    MetadataStore racing =
        Reflection.newProxy(
            MetadataStore.class,
            (_, method, arguments) -> {
              Object result = method.invoke(connection, arguments);
              if (!method.getName().equals("apply") || writes.incrementAndGet() != 2) {
                return result;
              }
              // The first write catches up, and the second deletes.
              load("producer:feed:1");
              return MetadataStore.Outcome.UNKNOWN;
            });

    new Catalog(racing).loadRecords().producers().forget("feed");

    assertThat(writer.load("producer:feed:1").map(LoadRecord::version))
        .contains(writer.latest().version());
  }

  @Test
  void testLaggingReadDoesNotCallAForgottenLabelStored() {
    String label = "producer:feed:1";
    load(label);
    Map<Object, Object> stale = new HashMap<>();
    AtomicBoolean lags = new AtomicBoolean(true);
    MetadataStore follower =
        Reflection.newProxy(
            MetadataStore.class,
            (_, method, arguments) -> {
              Object result = method.invoke(connection, arguments);
              if (method.getName().matches("apply|tryCatchUp")) {
                lags.set(stale.isEmpty());
              }
              return lags.get() && method.getName().equals("readAll")
                  ? stale.computeIfAbsent(arguments[0], _ -> result)
                  : result;
            });
    LoadRecords lagging = new Catalog(follower).loadRecords();
    assertThat(lagging.lookUp(List.of(label)).committed(label)).isPresent();

    records.producers().forget("feed");

    assertThat(lagging.lookUp(List.of(label)).committed(label)).isPresent();
    assertThat(lagging.lookUpWithoutPin(label, "ann").committed(label)).isEmpty();
  }

  @Test
  void testQuotaRefusesOnlyNewLabels() {
    String padding = "x".repeat(190);
    int count = (int) (LabelArchive.QUOTA_BYTES / padding.length());
    long version;
    try (Lease restore = writer.openLoad(null)) {
      records.restore(
          restore.id(), saved(IntStream.range(0, count).mapToObj(n -> padding + n).toList()));
      version = commitRestore(restore);
    }
    assertRefused("new", SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    assertRefused(padding + 1, SqlState.LOAD_ALREADY_COMMITTED);
    assertThat(load(null).version()).isEqualTo(version + 1);

    records.forgetLabelsBefore(version + 1);
    assertThat(load("new").label()).isEqualTo("new");
  }

  @Test
  void testRecordOfEarlierReleaseOpens() throws InvalidProtocolBufferException {
    // Label "a", version 9 and 3 rows; the user "ann" with a table and a hash; and a table's id.
    String stored = "0807120161180920032a110a03616e6e120174190100000000000000320105";
    CatalogProto.Load load = CatalogProto.Load.parseFrom(HexFormat.of().parseHex(stored));
    CatalogEntries entries = new CatalogEntries(connection);
    entries.put(CatalogEntries.path(CatalogEntries.LOADS, 9), load);
    entries.put(CatalogEntries.escapedPath(CatalogEntries.LABELS, "a"), load);
    assertThat(records.all())
        .containsExactly(
            new LoadRecord(7, "a", LoadRecord.State.COMMITTED, 9, 3, "ann", null, List.of()));
    assertRefused("a", SqlState.LOAD_ALREADY_COMMITTED);
  }

  @Test
  void testBucketOfLabelNeverChanges() {
    assertThat(LabelArchive.bucketOf("hello")).isEqualTo(0x248bfa47 % 256);
  }
}
