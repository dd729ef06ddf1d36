package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** REFRESH hands none of its caller's parameters to the author of another view. */
class RefreshSettingsTest extends RightsFixture {
  RefreshSettingsTest() {
    super(new TestCluster(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          named    | SELECT current_setting('app.key', true)
          computed | SELECT current_setting(concat('app.', 'KEY'), true)
          padded   | SELECT current_setting('app.key'::char(9), true)
          known    | SELECT current_setting('application_name')
          listed   | SELECT setting FROM pg_settings WHERE name = 'application_name'
          """)
  void testAnothersViewStoresNoParameter(String view, String query) throws SQLException {
    ann.run("CREATE VIEW %s (v) AS SELECT 'a'".formatted(view));
    administrator.run("CREATE MATERIALIZED VIEW %1$s AS TABLE ann.%1$s".formatted(view));
    ann.run("CREATE OR REPLACE VIEW %s (v) AS %s".formatted(view, query));
    administrator.run("SET app.key = 'salt'; SET application_name = 'salt'");

    assertDenied(administrator, "REFRESH MATERIALIZED VIEW " + view);
  }

  @Test
  void testAnothersMaterializedViewStoresNoParameterOfItsRefresher() throws SQLException {
    ann.run("CREATE MATERIALIZED VIEW trap AS SELECT current_setting('app.key', true) AS v");
    administrator.run("REFRESH MATERIALIZED VIEW ann.trap");
    administrator.run("SET app.key = 'salt'");

    assertDenied(administrator, "REFRESH MATERIALIZED VIEW ann.trap");

    ann.run("SET app.key = 'mine'; REFRESH MATERIALIZED VIEW trap");
    assertThat(ann.run("TABLE trap")).containsExactly("mine");
  }

  @Test
  void testOwnTextReadsAParameterBesideAnothersView() throws SQLException {
    ann.run("CREATE VIEW zones AS SELECT current_setting('TimeZone') AS zone");
    administrator.run(
        "CREATE MATERIALIZED VIEW yearly AS SELECT current_setting('app.year', true) AS y FROM ann.zones");

    administrator.run("SET app.year = '2026'; REFRESH MATERIALIZED VIEW yearly");

    assertThat(administrator.run("TABLE yearly")).containsExactly("2026");
  }

  @Test
  void testRefreshUsesSequencesAsTheViewsOwner() throws SQLException {
    administrator.run("CREATE SEQUENCE rings; SELECT nextval('rings')");
    ann.run("CREATE MATERIALIZED VIEW moved AS SELECT setval('public.rings', 7) WITH NO DATA");
    ann.run("CREATE MATERIALIZED VIEW peeked AS SELECT lastval() WITH NO DATA");

    assertDenied(administrator, "REFRESH MATERIALIZED VIEW ann.moved");
    assertDenied(administrator, "REFRESH MATERIALIZED VIEW ann.peeked");

    administrator.run("GRANT UPDATE ON rings TO ann; REFRESH MATERIALIZED VIEW ann.moved");
    assertThat(ann.run("TABLE moved")).containsExactly("7");
  }
}
