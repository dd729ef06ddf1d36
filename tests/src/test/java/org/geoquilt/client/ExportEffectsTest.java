package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export changes no table, and one that fails changes no file. */
@Tag("slow")
class ExportEffectsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  @TempDir Path directory;

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void nothingButOneQueryIsSent() throws Exception {
    Workspace workspace = new Workspace(CLUSTER, directory);
    try (SqlClient analyst = new SqlClient(CLUSTER.connect())) {
      analyst.run("CREATE TABLE kept AS SELECT 1 AS n");
      for (String text :
          List.of(
              "COMMIT; DELETE FROM kept",
              "SELECT 1 /* ; */; END; DROP TABLE kept; -- x",
              "CALL system.rebalance()",
              "-- select")) {
        assertThatThrownBy(() -> workspace.csv(text)).isInstanceOf(IllegalArgumentException.class);
      }
      for (String text : List.of("SELECT 1 INTO made", "WITH one AS (SELECT 1) DELETE FROM kept")) {
        assertThatThrownBy(() -> workspace.csv(text)).hasMessageContaining("read-only");
      }
      assertThat(analyst.run("TABLE kept")).containsExactly("1");
    }
    assertThat(workspace.csv("/* a; /* b */ */ (SELECT $$;$$ || ';?'); -- c;\n;"))
        .containsExactly(";;?");
  }

  @Test
  void valuesThatNoClientCouldSendAreWrittenAsTheyAre() throws Exception {
    Workspace workspace = new Workspace(CLUSTER, directory);
    assertThat(workspace.csv("SELECT to_json(1e1001)")).containsExactly("1" + "0".repeat(1001));
    assertThat(workspace.csv("SELECT json_build_object(repeat('k', 60000), 1)"))
        .singleElement()
        .asString()
        .contains("k".repeat(60000));
    String nested = "ST_Collect(ARRAY[".repeat(70) + "ST_Point(1, 2)" + "])".repeat(70);
    assertThat(workspace.csv("SELECT " + nested)).singleElement().asString().contains("1 2");
  }

  @Test
  void ifOneFileCannotTakeItsPlaceNoneDoes() throws Exception {
    Path name = directory.resolve("rows.csv");
    Path first = Files.writeString(Export.numbered(name, 1, 3), "before");
    Path third = Export.numbered(name, 3, 3);
    RowCounter obstructing =
        new RowCounter() {
          @Override
          public void begin(String task, long rows) {
            File obstacle = third.resolve("in the way").toFile();
            assertThat(obstacle.exists() || obstacle.mkdirs()).isTrue();
          }

          @Override
          public void row() {}
        };
    try (Connection reader = CLUSTER.connect()) {
      Export export = new Export("SELECT 1", ExportFormat.CSV);
      assertThatThrownBy(() -> export.toFiles(reader, name, 3, obstructing))
          .isInstanceOf(IOException.class);
    }
    assertThat(first).hasContent("before");
    assertThat(directory.toFile().listFiles())
        .containsExactlyInAnyOrder(first.toFile(), third.toFile());
  }
}
