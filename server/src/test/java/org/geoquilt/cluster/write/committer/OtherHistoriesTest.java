package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.Committers;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.LoneCommitter;
import org.geoquilt.cluster.write.load.SimulatedTransport;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.Turn;
import org.geoquilt.cluster.write.quorum.RpcTransport;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.rpc.RpcClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads that meet commits of which their committer knows nothing, or a forced recovery. */
class OtherHistoriesTest {
  private static final List<Column> COLUMNS = List.of(new Column("id", Type.BIGINT));
  private static final CommitVerdict COMMITTED = new CommitVerdict.Committed(0, Map.of());

  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Catalog gateway = new Catalog(ensemble.connect());
  private final RpcClient client = new RpcClient(_ -> Optional.empty(), Optional.empty());
  private final long table = createTable(gateway);

  @AfterEach
  void close() {
    client.close();
  }

  private static long createTable(Catalog catalog) {
    long id = catalog.newId();
    Table created = new Table(id, "t" + id, COLUMNS, List.of());
    catalog.commit(
        catalog.openWrite(),
        LoadRequest.UNLABELLED,
        head -> new CatalogChange(head.withTable(created)));
    return id;
  }

  private Load begin(Snapshot base, Committers committers) {
    return new Load(
        gateway,
        base,
        null,
        new ControlClient(gateway, client),
        new RpcTransport(client),
        SimulatedTransport.ROOM,
        committers);
  }

  /** Returns a small load as it arrives at the committer. */
  private SmallLoad send() {
    List<SmallLoad> sent = new ArrayList<>();
    send(
        (load, _) -> {
          sent.add(load);
          return COMMITTED;
        });
    return sent.getFirst();
  }

  private void send(BiFunction<SmallLoad, Boolean, CommitVerdict> verdicts) {
    Committers scripted =
        new Committers() {
          @Override
          public CommitVerdict submit(SmallLoad load, boolean shunsCommitter) {
            return verdicts.apply(load, shunsCommitter);
          }

          @Override
          public Runnable awaitTurn(Turn turn) {
            throw new AssertionError("a small load took a turn");
          }
        };
    try (Load load = begin(gateway.latest(), scripted)) {
      load.append(table, Batch.ofRows(List.of(Type.BIGINT), List.<Object[]>of(new Object[] {1L})));
      load.commit(null);
    }
  }

  /** Returns the committer's objection to the load, if it has one. */
  private Optional<CommitVerdict> objection(Catalog catalog, SmallLoad load) {
    Submission waiting = new Submission(load, 0);
    EpochRound round =
        new EpochCommitter(
                catalog,
                new ControlClient(catalog, client),
                () -> new RpcTransport(client),
                SimulatedTransport.ROOM,
                System::nanoTime,
                Runnable::run)
            .begin(List.of(waiting));
    assertThat(round.admitted().isEmpty()).isEqualTo(waiting.verdict.isDone());
    return Optional.ofNullable(waiting.verdict.getNow(null));
  }

  /** The servers take clients for a moment before the recovery is recorded. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "3, false", "0, true", "1, true", "3, true"})
  void testWaitingLoadThatHasReadALostCommitIsRefused(int laterCommits, boolean isRecorded) {
    Catalog recovered = new Catalog(new MemoryEnsemble(ensemble.entries()).connect());
    createTable(gateway);
    SmallLoad load = send();
    if (isRecorded) {
      recovered.acceptLoss();
    }
    for (int commit = 0; commit < laterCommits; commit++) {
      createTable(recovered);
    }

    assertThat(objection(recovered, load)).containsInstanceOf(CommitVerdict.Refused.class);
    assertThat(objection(gateway, load)).isEmpty();
  }

  @Test
  void testOnlyLoadsThatBeginAfterARecoveryAreAdmitted() {
    SmallLoad earlier = send();
    gateway.acceptLoss();
    gateway.invalidateCaches();
    SmallLoad later = send();
    createTable(gateway);

    assertThat(objection(gateway, earlier)).containsInstanceOf(CommitVerdict.Refused.class);
    assertThat(objection(gateway, later)).isEmpty();
  }

  /** A transaction under REPEATABLE READ may write first long after it has read. */
  @Test
  void testLoadOnASnapshotFromBeforeARecoveryFails() {
    Snapshot read = gateway.latest();
    gateway.acceptLoss();
    gateway.invalidateCaches();

    try (Load load = begin(read, new LoneCommitter())) {
      load.ddl().create("copy", COLUMNS);
      assertThatThrownBy(() -> load.commit(null)).hasMessageContaining("the catalog went back");
    }
    assertThat(gateway.latest().tables()).hasSize(1);
  }

  /** The rival stands for the epochs of a second committer, which yield only to a claim. */
  @Test
  void testSlowCommitWinsAgainstASecondCommitter() {
    Catalog rival = new Catalog(ensemble.connect());
    AtomicInteger attempts = new AtomicInteger();
    try (Load load = begin(gateway.latest(), new LoneCommitter())) {
      load.ddl().create("slow", COLUMNS);
      load.checkInCommit(
          (_, _) -> {
            assertThat(attempts.incrementAndGet()).isLessThan(20);
            if (!isClaimed(rival)) {
              createTable(rival);
            }
          });
      load.commit(null);
    }
    assertThat(rival.latest().table("slow")).isPresent();
    assertThat(isClaimed(rival)).isFalse();
  }

  @Test
  void testLoadTriesTheCommitterAgainAfterOneBrokenCall() {
    List<Boolean> shunned = new ArrayList<>();
    send(
        (_, shunsCommitter) -> {
          shunned.add(shunsCommitter);
          return shunsCommitter ? COMMITTED : new CommitVerdict.InDoubt();
        });
    assertThat(shunned).containsExactly(false, false, true);
  }

  private static boolean isClaimed(Catalog catalog) {
    return catalog.commitState(List.of(), List.of()).isPriorityClaimed();
  }
}
