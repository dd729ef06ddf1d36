package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real coordinators whose copies of the catalog come from different histories. */
@Tag("slow")
class CatalogForksTest {
  private final TestCluster cluster = new TestCluster(3, 0);
  private final CatalogCopies copies = new CatalogCopies(cluster);

  @AfterEach
  void close() {
    cluster.close();
  }

  /** Two stopped servers hold elections, which puts them ahead in every later one. */
  private void raiseEpochs(int one, int other) {
    for (int election = 0; election < 4; election++) {
      try (EmbeddedZooKeeper _ = copies.withoutRule(one);
          EmbeddedZooKeeper _ = copies.withoutRule(other)) {
        copies.commit(one);
      }
    }
  }

  @Test
  void anotherClustersCopyStaysOutAndTheOthersServe() throws IOException {
    copies.commit(3, "theirs");
    copies.kill(1, 2, 3);
    raiseEpochs(2, 3);
    copies.keep("foreign", 3);
    copies.wipe(1, 2, 3);
    copies.start(1, 2, 3);
    copies.commit(1, "ours");
    copies.kill(1, 2, 3);
    copies.restore("foreign", 3);

    CompletableFuture<Void> foreign = copies.begin(3);
    copies.start(1, 2);

    assertThat(copies.tables(1)).containsExactly("ours");
    await(foreign::isDone);
    assertThatThrownBy(foreign::join).hasMessageContaining("another cluster");
    assertThat(copies.disk(3).directory().toFile().list())
        .containsExactlyInAnyOrder("myid", "version-2");
  }

  /** The third is given up, with commits and elections that the others never saw. */
  private void recoverWithoutTheThird() {
    copies.kill(1);
    copies.commit(3, "given_up", "too");
    copies.kill(2, 3);
    raiseEpochs(2, 3);
    copies.wipe(2);
    copies.force(1, 2);
    copies.commit(1, "later");
  }

  @Test
  void aGivenUpServerThatNeverStoppedVotingWinsButIsNotFollowed() {
    recoverWithoutTheThird();
    copies.kill(2);

    try (EmbeddedZooKeeper _ = copies.withoutRule(3);
        ZooKeeperStore store =
            new ZooKeeperStore(
                cluster.ensemble().server(3), Duration.ofSeconds(8), Optional.empty())) {
      assertThat(store.canCommit()).isFalse();
    }

    copies.start(2, 3);
    assertThat(copies.tables(3)).containsExactly("later");
  }

  @Test
  void aGivenUpCopyThatReturnsIsKeptAsideAndUndoesNothing() throws IOException {
    recoverWithoutTheThird();
    copies.kill(1, 2);
    Directories.loseLineage(copies.directory(1));
    Directories.loseLineage(copies.directory(2));

    copies.start(1, 2, 3);

    assertThat(copies.tables(3)).containsExactly("later");
    assertThat(Directories.list(copies.disk(3).directory(), "superseded*")).hasSize(1);
  }

  @Test
  void restoredDirectoriesWinOverAnOldOneThatHasSeenMoreElections() throws IOException {
    copies.kill(1, 2, 3);
    copies.keep("old", 2, 3);
    copies.start(1, 2, 3);
    copies.kill(1);
    copies.commit(2, "saved");
    copies.kill(2, 3);
    copies.keep("newest", 2, 3);
    copies.restore("old", 2, 3);
    copies.start(1, 2, 3);
    copies.kill(1, 2, 3);
    raiseEpochs(1, 2);
    copies.restore("newest", 2, 3);
    // It would stop once, and a test's cluster does not start it again.
    Directories.loseLineage(copies.directory(1).resolve(GatewayProcess.DIRECTORY));

    copies.start(1, 2, 3);

    assertThat(copies.tables(1)).containsExactly("saved");
  }

  /** Leaves all stopped, with other tables in the directory "newest3" than in their own. */
  private void goBackAndCommit(String... tables) throws IOException {
    copies.kill(1, 2, 3);
    copies.keep("old", 1, 2, 3);
    copies.start(1, 2, 3);
    copies.commit(3, "saved", "too");
    copies.kill(1, 2, 3);
    copies.keep("newest", 3);
    copies.restore("old", 1, 2, 3);
    raiseEpochs(1, 2);
    copies.start(1, 2, 3);
    copies.commit(1, tables);
  }

  @Test
  void aRestoredDirectoryIsNotOverwrittenByAQuorumThatRunsOnOldOnes() throws IOException {
    goBackAndCommit();
    copies.kill(3);
    copies.restore("newest", 3);

    assertThatThrownBy(() -> copies.start(3)).hasMessageContaining("lacks commits");

    copies.kill(1, 2, 3);
    copies.wipe(1, 2);
    copies.start(1, 2, 3);
    assertThat(copies.tables(1)).containsExactlyInAnyOrder("saved", "too");
  }

  @Test
  void betweenTwoHistoriesWithCommitsOnlyAnOperatorChooses() throws IOException {
    goBackAndCommit("other", "tables", "meanwhile");
    copies.kill(1, 2, 3);
    copies.restore("newest", 3);

    List<CompletableFuture<Void>> starts =
        List.of(copies.begin(1), copies.begin(2), copies.begin(3));
    await(() -> starts.stream().anyMatch(CompletableFuture::isDone));
    assertThatThrownBy(starts.stream().filter(CompletableFuture::isDone).findAny().get()::join)
        .hasMessageContaining("different histories");

    copies.kill(1, 2, 3);
    copies.wipe(1, 2);
    copies.start(1, 2, 3);
    assertThat(copies.tables(1)).containsExactlyInAnyOrder("saved", "too");
  }
}
