package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's session outlives an outage, after which the servers run on an older copy. */
class ForkGuardTest {
  private final MemoryEnsemble original = new MemoryEnsemble();
  private final MemoryEnsemble olderCopy = new MemoryEnsemble(original.entries());
  private MetadataStore server = original.connect();
  private long transaction;

  private final Catalog gateway =
      new Catalog(
          Reflection.newProxy(
              MetadataStore.class,
              (_, method, arguments) ->
                  method.getName().equals("position")
                      ? Optional.of(new MetadataStore.Position(1, transaction++))
                      : method.invoke(server, arguments)));

  private void reconnectTo(MemoryEnsemble ensemble) {
    server = ensemble.connect();
    transaction += 1L << Integer.SIZE;
  }

  private static void createTable(Catalog catalog, long id) {
    Table table = new Table(id, "t" + id, List.of(), List.of());
    catalog.commit(
        catalog.openWrite(),
        LoadRequest.UNLABELLED,
        head -> new CatalogChange(head.withTable(table)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void testReaderOfLostCommitCommitsNothingUntilItLearnsOfTheRecovery(int laterCommits) {
    createTable(gateway, 1);
    Catalog other = new Catalog(olderCopy.connect());
    for (int commit = 0; commit < laterCommits; commit++) {
      createTable(other, 10 + commit);
    }
    reconnectTo(olderCopy);

    assertThatThrownBy(gateway::pin).hasMessageContaining("the catalog went back");
    assertThatThrownBy(() -> createTable(gateway, 2)).hasMessageContaining("the catalog went back");

    other.acceptLoss();
    gateway.invalidateCaches();
    createTable(gateway, 2);
    assertThat(other.latest().tables()).hasSize(laterCommits + 1);
  }

  @Test
  void testAnotherLeaderOfTheSameHistoryStopsNothing() {
    createTable(gateway, 1);
    createTable(new Catalog(original.connect()), 2);
    reconnectTo(original);
    assertThat(gateway.pin().snapshot().tables()).hasSize(2);
  }
}
