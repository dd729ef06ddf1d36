package org.geoquilt.cluster.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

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
