package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Workers compute ahead for dictionaries and rollups, and swallow the errors. So these expressions
 * do not fail on a hidden value, but would take hours for them, and cost nothing for any other.
 */
class HiddenValuesTest extends RightsFixture {
  HiddenValuesTest() {
    super(new TestCluster(1));
  }

  /** It is there only so that a leak fails the test, and does not hang it. */
  @BeforeEach
  void limitTime() throws SQLException {
    ann.run("SET statement_timeout = '40s'");
  }

  private void createNestsOfManySpecies(String table) throws SQLException {
    administrator.run(
        """
        CREATE TABLE $ AS SELECT i % 50 = 0 AS rare, CASE WHEN i % 50 = 0 THEN 'eagle' || i ELSE 'crow' END AS species,
          ST_Point(i % 300, i / 300) AS geom FROM generate_series(1, 30000) i"""
            .replace("$", table));
  }

  /** The search takes seconds, and so little memory that nothing ends it early. */
  private static String dearIf(String condition) {
    return "strpos(CASE WHEN %s THEN repeat('a', 400000) ELSE '' END, repeat('a', 200000) || 'b')"
        .formatted(condition);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          guarded | $ | ALTER TABLE $ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $ USING (NOT rare)
          viewed  | $_common | CREATE VIEW $_common AS SELECT * FROM $ WHERE NOT rare
          deleted | $ | DELETE FROM $ WHERE rare
          """)
  void testConditionIsNotTriedOnHiddenValues(String table, String read, String hiding)
      throws SQLException {
    createNestsOfManySpecies(table);
    administrator.run((hiding + "; GRANT SELECT ON " + read + " TO ann").replace("$", table));
    String condition = dearIf("species > 'e'") + " = 0";

    for (String term : new String[] {condition, "coalesce(" + condition + ", false)"}) {
      assertThat(ann.run("SELECT count(*) FROM " + read.replace("$", table) + " WHERE " + term))
          .containsExactly("29400");
    }
  }

  /** The residual is dear for each pair outside the zone, which a whole first run would make. */
  @Test
  void testJoinBesideHiddenRowsIsNotRunWhole() throws SQLException {
    administrator.run(
        """
        CREATE TABLE spots AS SELECT i AS id, ST_Point(i % 200, i / 200) AS geom FROM generate_series(0, 39999) i;
        CREATE TABLE plots AS SELECT i AS id, ST_Expand(ST_Point(i % 20 * 10, i / 20 * 10), 0.5) AS geom FROM generate_series(0, 399) i;
        DELETE FROM spots WHERE id = 39999; GRANT SELECT ON spots, plots TO ann""");

    assertThat(
            ann.run(
                """
                SELECT count(*) FROM plots p JOIN spots a ON ST_Intersects(a.geom, p.geom)
                JOIN spots b ON ST_DWithin(a.geom, b.geom, 1) AND %s = 0 WHERE p.id = 0"""
                    .formatted(dearIf("a.id + b.id > 1000"))))
        .containsExactly("3");
  }

  /** The view's term is a guard to its reader, but its author may not see the removed rows. */
  @Test
  void testViewOfAGroupIsNotTriedOnRemovedValues() throws SQLException {
    createNestsOfManySpecies("thinned");
    administrator.run("CREATE ROLE team; GRANT team TO ann");
    administrator.run(
        """
        DELETE FROM thinned WHERE rare; GRANT SELECT (species, geom) ON thinned TO team;
        CREATE VIEW teams AS SELECT species, geom FROM thinned WHERE %s = 0; ALTER VIEW teams OWNER TO team"""
            .formatted(dearIf("species > 'e'")));

    assertThat(ann.run("SELECT count(*) FROM teams")).containsExactly("29400");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          patterned | $_points s JOIN $ a ON ST_Intersects(s.geom, a.geom) | GRANT SELECT ON $, $_points TO ann; ALTER TABLE $ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $ USING (kind NOT LIKE 'secret%')
          paired    | $_pairs | CREATE VIEW $_pairs AS SELECT n, code, s.geom, a.geom AS area FROM $_points s JOIN $ a ON ST_Intersects(s.geom, a.geom) WHERE kind = 'open'; GRANT SELECT ON $_pairs TO ann
          """)
  void testRollupIsNotBuiltOfHiddenShapes(String table, String pairs, String hiding)
      throws SQLException {
    administrator.run(
        """
        CREATE TABLE $_points AS SELECT i AS n, ST_Point(i % 200, i / 200) AS geom FROM generate_series(0, 39999) i;
        CREATE TABLE $ AS SELECT code, CASE WHEN code = 2 THEN 'secret' ELSE 'open' END AS kind,
          ST_MakeEnvelope(-1, -1, 200, 200) AS geom FROM generate_series(1, 2) code"""
            .replace("$", table));
    administrator.run(hiding.replace("$", table));
    String query =
        "SELECT count(*), sum(%s) FROM %s WHERE code > 0"
            .formatted(dearIf("code = 2 AND n >= 0"), pairs.replace("$", table));

    for (int run = 0; run < 12; run++) {
      assertThat(ann.run(query)).containsExactly("40000|0");
    }
  }
}
