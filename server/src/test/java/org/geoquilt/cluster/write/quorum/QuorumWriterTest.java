package org.geoquilt.cluster.write.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumWriterTest {
  @Test
  void aCatalogThatHasForgottenAWorkerIsUnavailable() {
    Catalog emptied = new Catalog(new MemoryEnsemble().connect());
    Snapshot before =
        emptied.latest().withLayout(new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("w")))));
    QuorumWriter writer = new QuorumWriter(emptied, answering());

    assertThatThrownBy(() -> writer.replicate(List.of(), () -> before, _ -> List.of(), () -> {}))
        .isInstanceOf(SqlException.class)
        .extracting(error -> ((SqlException) error).state())
        .isEqualTo(SqlState.UNAVAILABLE);
  }

  /** Worker b needs five minutes to catch up, and a third replica, if there is one, is down. */
  @ParameterizedTest
  @CsvSource({"a b, true, true", "a b, false, false", "a b c, true, false"})
  void testLoadOutwaitsACopyOnlyIfNoReplicaIsAway(String replicas, boolean copies, boolean saved) {
    Catalog catalog = new Catalog(new MemoryEnsemble().connect());
    List<String> workers = List.of(replicas.split(" "));
    workers.forEach(
        name -> catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, 1)));
    Snapshot placed =
        catalog.latest().withLayout(new Layout(List.of(new Tile(Cell.ROOT, 1, workers))));
    List<StagedPart> load =
        List.of(new StagedPart.Stored(new Part(1, false, 1, KeyRanges.ALL, GeometrySummary.NONE)));
    SlowRepair transport = new SlowRepair(copies);

    Throwable refusal =
        catchThrowable(
            () ->
                new QuorumWriter(catalog, transport)
                    .replicate(load, () -> placed, _ -> List.of(), () -> {}));

    if (saved) {
      assertThat(refusal).isNull();
      assertThat(transport.time).isGreaterThanOrEqualTo(SlowRepair.DURATION);
    } else {
      assertThat(refusal).hasMessageContaining("earlier loads have yet to reach b");
      assertThat(transport.time).isLessThan(Duration.ofSeconds(30));
    }
  }

  private static final class SlowRepair implements Transport {
    static final Duration DURATION = Duration.ofMinutes(5);

    private final boolean copies;
    private final List<ReplicaRequest> started = new ArrayList<>();
    private Duration time = Duration.ZERO;

    SlowRepair(boolean copies) {
      this.copies = copies;
    }

    @Override
    public void start(ReplicaRequest request) {
      started.add(request);
    }

    @Override
    public List<ReplicaRequest.Report> await(Duration limit) {
      time = time.plus(limit);
      List<ReplicaRequest.Report> reports = started.stream().map(this::answer).toList();
      started.clear();
      return reports;
    }

    private ReplicaRequest.Report answer(ReplicaRequest request) {
      boolean isBehind =
          request instanceof ReplicaRequest.Probe
              && request.worker().equals("b")
              && time.compareTo(DURATION) < 0;
      return request.worker().equals("c")
          ? new ReplicaRequest.Failed(request, new SqlException(SqlState.UNAVAILABLE, "c is down"))
          : new ReplicaRequest.Done(request, 1, isBehind ? KeyRanges.NONE : KeyRanges.ALL);
    }

    @Override
    public boolean hasProgressed() {
      return false;
    }

    @Override
    public boolean hasFetched(String worker) {
      return copies;
    }

    @Override
    public long nanoTime() {
      return time.toNanos();
    }

    @Override
    public void retract(String worker, Set<Long> parts) {}

    @Override
    public void close() {}
  }

  private static Transport answering() {
    List<ReplicaRequest.Report> reports = new ArrayList<>();
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "start" ->
                      reports.add(
                          new ReplicaRequest.Done((ReplicaRequest) arguments[0], 1, KeyRanges.ALL));
                  case "await" -> reports;
                  case "nanoTime" -> 0L;
                  case "patience" -> WritePatience.LOAD;
                  default -> throw new AssertionError(method);
                });
  }
}
