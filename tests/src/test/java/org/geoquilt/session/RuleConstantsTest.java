package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** A regclass constant in a table's rule should mean the table that had the name then. */
class RuleConstantsTest extends RightsFixture {
  RuleConstantsTest() {
    super(new TestCluster(1));
  }

  @Test
  @KnownBug(name = "default-regclass-follows-the-name", failsWith = "the first table")
  void testDefaultKeepsItsTableThroughARename() throws SQLException {
    ann.run(
        "CREATE TABLE plots (id int); CREATE TABLE notes (about oid DEFAULT 'plots'::regclass)");
    ann.run("ALTER TABLE plots RENAME TO old_plots; CREATE TABLE plots (id int)");

    assertThat(ann.run("INSERT INTO notes DEFAULT VALUES RETURNING about"))
        .as("the first table")
        .isEqualTo(ann.run("SELECT 'old_plots'::regclass::oid"));
  }
}
