package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.node.Directories.contents;
import static org.geoquilt.node.Directories.copy;
import static org.geoquilt.node.Directories.list;
import static org.geoquilt.node.Directories.loseLineage;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.session.SqlClient;
import org.geoquilt.storage.PartRef;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segments with the ids of this cluster's parts, and other rows. */
@Tag("slow")
class ForeignSegmentsTest {
  private static final String WORKER = "worker-1";
  private static final String COORDINATOR = "coordinator-1";
  private static final String SUM = "SELECT sum(n) FROM t";

  @TempDir private Path saved;

  /** It makes one part, always with the same id. */
  private static void load(TestCluster cluster, int value) throws SQLException {
    Catalog catalog = cluster.node(COORDINATOR).catalog();
    try (SqlClient analyst = new SqlClient(cluster.connect())) {
      // This waits for the controller, whose term takes an id too.
      analyst.run("CALL system.rebalance()");
      while (!catalog.hasIssued(100)) {
        catalog.newId();
      }
      analyst.run("CREATE TABLE t AS SELECT " + value + " AS n");
    }
    assertThat(catalog.latest().listedParts()).extracting(PartRef::id).containsExactly(101L);
  }

  private void saveAnotherClustersWorker() throws IOException, SQLException {
    try (TestCluster other = new TestCluster(1)) {
      load(other, 666);
      other.kill(WORKER);
      copy(other.directory(WORKER), saved);
    }
    loseLineage(saved);
  }

  private static Path segments(TestCluster cluster) {
    return cluster.directory(WORKER).resolve("segments");
  }

  private static void requireMissing(TestCluster cluster) throws SQLException {
    try (SqlClient analyst = new SqlClient(cluster.connect())) {
      assertThat(analyst.failure(SUM)).isEqualTo("58000");
    }
  }

  @Test
  void anotherClustersFilesAreNeitherServedNorDeleted() throws Exception {
    saveAnotherClustersWorker();
    Map<String, HashCode> foreign = contents(saved.resolve("segments"));
    try (TestCluster cluster = TestCluster.keepingHistoryFor(Duration.ZERO, 1, 1)) {
      load(cluster, 1);
      cluster.kill(WORKER);
      Files.move(cluster.directory(WORKER), cluster.directory("own"));

      // A whole directory, without its lineage file.
      copy(saved, cluster.directory(WORKER));
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> cluster.start(WORKER)).hasMessageContaining("another cluster");
        cluster.kill(WORKER);
      }

      // One file in place of the worker's own.
      Path lineage = list(cluster.directory("own"), "lineage*").getFirst();
      Files.copy(lineage, cluster.directory(WORKER).resolve(lineage.getFileName()));
      cluster.start(WORKER);
      requireMissing(cluster);
      cluster.kill(WORKER);

      // One file beside it.
      copy(cluster.directory("own"), cluster.directory(WORKER));
      cluster.start(WORKER);
      try (SqlClient analyst = new SqlClient(cluster.connect())) {
        assertThat(analyst.run(SUM)).containsExactly("1");
        analyst.run("DROP TABLE t");
        TestCluster.await(() -> analyst.sees("SELECT bytes FROM system.workers", "0"));
      }
      assertThat(contents(segments(cluster))).containsAllEntriesOf(foreign);
    }
  }

  @Test
  void aPartWhoseIdAnOldCatalogHasGivenOutAgainIsSetAside() throws Exception {
    try (TestCluster cluster = new TestCluster(1)) {
      List.of(WORKER, COORDINATOR).forEach(cluster::kill);
      copy(cluster.directory(COORDINATOR), cluster.directory("old"));
      cluster.start(COORDINATOR, WORKER);
      load(cluster, 666);
      List.of(WORKER, COORDINATOR).forEach(cluster::kill);
      Files.move(cluster.directory(WORKER), cluster.directory("lost"));
      loseLineage(cluster.directory("lost"));

      cluster.wipe(COORDINATOR);
      Files.move(cluster.directory("old"), cluster.directory(COORDINATOR));
      cluster.start(COORDINATOR, WORKER);
      load(cluster, 1);
      cluster.kill(WORKER);
      cluster.wipe(WORKER);
      Files.move(cluster.directory("lost"), cluster.directory(WORKER));
      cluster.start(WORKER);

      requireMissing(cluster);
      assertThat(list(segments(cluster), "101-*.stray")).hasSize(1);
    }
  }

  @Test
  void aLineageFileHasAVersionAndAChecksum() throws IOException {
    Lineage lineage = new Lineage("c", 1, 2, List.of(new Lineage.Start(3, 4, 5)));
    LineageFile file = new LineageFile(saved);
    file.write(lineage);
    assertThat(file.read()).containsExactly(lineage);

    Path written = list(saved, "lineage_v2_c_1_2_3_4_5_*").getFirst();
    Files.move(written, saved.resolve(written.getFileName().toString().replace("_2_3", "_9_3")));
    assertThat(file.read()).isEmpty();
    Files.createFile(saved.resolve("lineage_v3_whatever"));
    assertThatThrownBy(file::read).hasMessageContaining("later release");
  }
}
