package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** A join that multiplies its rows is exported in runs, whose size no estimate foresaw. */
class ExportInRunsTest extends RightsFixture {
  private static final String PAIRS =
      "SELECT a.id, b.id FROM spots a JOIN spots b ON ST_DWithin(a.geom, b.geom, 3)";

  /** A task may then make 1,024 rows at first, and 8,192 at most. */
  private static final int FEW_ROWS = 256;

  private static final int USUAL_ROWS = 1 << 18;

  ExportInRunsTest() {
    super(new TestCluster(3));
  }

  /** The first 600 rows lie apart, and the others in one crowd. */
  @BeforeAll
  void createSpots() throws SQLException {
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run(
          """
        CREATE TABLE spots AS SELECT id, CASE WHEN id % 50 = 0 THEN NULL
          WHEN id <= 600 THEN ST_Point(id * 37 % 101, id * 53 % 83)
          ELSE ST_Point(id % 7 / 4.0, id % 11 / 8.0) END AS geom FROM generate_series(1, 900) id;
        DELETE FROM spots WHERE id % 13 = 0;
        ALTER TABLE spots ENABLE ROW LEVEL SECURITY;
        CREATE POLICY most ON spots USING (id % 5 > 0);
        GRANT SELECT ON spots TO ann""");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PAIRS,
        "SELECT a.id, b.id FROM spots a LEFT JOIN spots b ON ST_DWithin(a.geom, b.geom, 3)",
        "SELECT id, n FROM spots, generate_series(1, CASE id WHEN 7 THEN 30000 ELSE 3 END) n"
      })
  void testRunsGiveTheRowsOfOneSort(String query) throws Exception {
    assertThat(statesOfSameRows(administrator, query)).containsExactly("cancelled", "finished");
    // The runs would tell this role how many rows its policy hides.
    assertThat(statesOfSameRows(ann, query)).containsExactly("finished");
  }

  private List<String> statesOfSameRows(SqlClient client, String query) throws Exception {
    List<String> whole = copied(client, query, USUAL_ROWS);
    String mark = UUID.randomUUID().toString();

    assertThat(copied(client, "/* " + mark + " */" + query, FEW_ROWS)).isEqualTo(whole);
    assertThat(whole).hasSizeGreaterThan(30_000);
    return statesOfQueries(mark);
  }

  @Test
  void testShardsInRunsGiveTheRowsOfOneSort() throws Exception {
    List<String> whole = copied(administrator, PAIRS, USUAL_ROWS);
    List<String> shards = new ArrayList<>();
    for (int shard = 1; shard <= 3; shard++) {
      administrator.run("BEGIN; SET LOCAL geoquilt.result_shard = '" + shard + "/3'");
      shards.addAll(copied(administrator, PAIRS, FEW_ROWS));
      administrator.run("COMMIT");
    }

    assertThat(shards).isEqualTo(whole);
  }

  @Test
  void testTheFirstRowsComeBeforeTheLastAreComputed() throws SQLException {
    administrator.run("SET geoquilt.gather_rows = " + FEW_ROWS);
    CopyOut copy =
        copying(administrator)
            .copyOut(
                "COPY (SELECT a.id, 1 / (a.id + b.id - 1798) FROM spots a JOIN spots b ON ST_DWithin(a.geom, b.geom, 3) WHERE 1 / (a.id + b.id - 1798) < 2) TO STDOUT");
    long[] rows = {0};

    assertThatThrownBy(
            () -> {
              while (copy.readFromCopy() != null) {
                rows[0]++;
              }
            })
        .hasMessageContaining("division by zero");
    assertThat(rows[0]).isPositive();
  }

  private List<String> statesOfQueries(String mark) throws SQLException {
    return administrator.run(
        "SELECT DISTINCT state FROM system.queries WHERE sql LIKE 'COPY%%%s%%' ORDER BY 1"
            .formatted(mark));
  }

  private static List<String> copied(SqlClient client, String query, int gatherRows)
      throws IOException, SQLException {
    client.run("SET geoquilt.gather_rows = " + gatherRows);
    StringWriter text = new StringWriter();
    copying(client).copyOut("COPY (" + query + ") TO STDOUT", text);
    return text.toString().lines().toList();
  }

  private static CopyManager copying(SqlClient client) throws SQLException {
    return client.connection().unwrap(PGConnection.class).getCopyAPI();
  }
}
