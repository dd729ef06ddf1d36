package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.SpatialSignature;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.SweepCall.Literal;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * A differential test: every spatial function, operator and aggregate beside PostGIS, on the shapes
 * of {@code odd_shapes.txt} and on all pairs of them. An answer must agree within the tolerances of
 * docs/sql.md, or be one of the {@link KnownDifferences}, each of which must still occur.
 */
@Tag("peers")
class ShapeSweepTest {
  private static final int SHOWN_DIFFERENCES = 5;

  /** Each with a 1 for its further arguments, and whether it is a window function. */
  private static final String AGGREGATES_OF_POSTGIS =
      """
      SELECT proname || '(g' || repeat(', 1', min(pronargs) - 1), bool_and(prokind = 'w')
      FROM pg_proc WHERE prokind IN ('a', 'w') AND proname LIKE 'st\\_%' AND proargtypes[0] = 'geometry'::regtype
      GROUP BY proname ORDER BY 1
      """;

  private static Postgis postgis;
  private static Connection theirs;

  private static TestCluster cluster;
  private static Connection ours;

  private final Set<String> reasonsSeen = new HashSet<>();

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    theirs = postgis.connect();

    cluster = new TestCluster(3);
    ours = cluster.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    ours.close();
    theirs.close();
    postgis.close();
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> sweep() throws IOException {
    SweepArguments arguments = SweepArguments.odd();
    return Stream.of(
            DynamicTest.stream(
                SpatialSignature.all().stream(),
                SpatialSignature::toString,
                signature -> compare(arguments.calls(signature), SweepCall::evaluate)),
            DynamicTest.stream(
                aggregates(),
                aggregate -> "aggregate " + aggregate,
                aggregate ->
                    compare(
                        arguments.groups().stream()
                            .map(rows -> aggregated(aggregate, rows))
                            .toList(),
                        ShapeSweepTest::query)),
            Stream.of(
                DynamicTest.dynamicTest(
                    "no known difference is stale",
                    () -> assertThat(KnownDifferences.reasons()).isSubsetOf(reasonsSeen))))
        .flatMap(tests -> tests);
  }

  /** Those of PostGIS's that are not refused. */
  private static Stream<String> aggregates() {
    Literal rows = Literal.array(Literal.of(Type.GEOMETRY, "POINT(1 1)"));
    return Answer.of(theirs, AGGREGATES_OF_POSTGIS)
        .text()
        .lines()
        .filter(aggregate -> !"0A000".equals(query(aggregated(aggregate, rows)).state()));
  }

  /** Of a window function, whose numbers are arbitrary, the counts of values are compared. */
  private static SweepCall aggregated(String aggregate, Literal rows) {
    String start = aggregate.substring(0, aggregate.indexOf('|'));
    String from = " FROM unnest(" + rows.sql() + ") WITH ORDINALITY AS t(g, i)";
    return new SweepCall(
        start.substring(0, start.indexOf('(')),
        List.of(rows),
        aggregate.endsWith("|t")
            ? "(SELECT concat(count(c), ' ', count(DISTINCT c)) FROM (SELECT "
                + start
                + ") OVER () AS c"
                + from
                + ") AS w)"
            : "(SELECT " + start + " ORDER BY i)" + from + ")");
  }

  private static Answer query(SweepCall call) {
    Answer answer = Answer.of(ours, "SELECT " + call.sql());
    return new Answer(answer.state(), "", answer.text().strip().replace("\\N", "NULL"));
  }

  private void compare(List<SweepCall> all, Function<SweepCall, Answer> geoquilt)
      throws SQLException {
    List<SweepCall> calls =
        all.stream().filter(call -> !KnownDifferences.crashesPostgis(call)).toList();
    CompletableFuture<List<Answer>> actual =
        CompletableFuture.supplyAsync(
            () -> calls.stream().map(geoquilt).toList(), Thread::startVirtualThread);
    List<Answer> expected =
        PostgisOracle.answers(theirs, calls.stream().map(SweepCall::sql).toList());
    List<SweepResult> unexplained = new ArrayList<>();
    for (int i = 0; i < calls.size(); i++) {
      SweepResult result = new SweepResult(calls.get(i), actual.join().get(i), expected.get(i));
      if (!result.agrees()) {
        KnownDifferences.reasonFor(result)
            .ifPresentOrElse(reasonsSeen::add, () -> unexplained.add(result));
      }
    }
    if (!unexplained.isEmpty()) {
      throw new AssertionError(
          "%d of %d differ:%n%s"
              .formatted(
                  unexplained.size(),
                  calls.size(),
                  unexplained.stream()
                      .limit(SHOWN_DIFFERENCES)
                      .map(SweepResult::toString)
                      .collect(Collectors.joining("\n"))));
    }
  }
}
