package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Refinement;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.SpatialPredicate;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/** Every strategy gives the same pairs, so only this notices if a dearer one is chosen. */
class ProbeStrategyTest {
  private static final Expr PROBE = new Expr.Input(SpatialPredicate.PROBE, Type.GEOMETRY);
  private static final Expr SIDE = new Expr.Input(SpatialPredicate.SIDE, Type.GEOMETRY);

  private final Random random = new Random(1);
  private final GeometryFactory factory = new GeometryFactory();
  private final RandomTable points =
      new RandomTable(1, random, () -> factory.createPoint(new Coordinate(1, 1)), 100);
  private final RandomTable areas =
      new RandomTable(2, random, () -> factory.toGeometry(new Envelope(0, 2, 0, 2)), 100);

  @Test
  void joinIndexesServeEveryPredicateThatImpliesIntersection() {
    assertThat(choose(points, "st_within", indexed(areas))).isEqualTo(ProbeStrategy.JOIN_INDEX);
    assertThat(choose(points, "st_equals", indexed(areas))).isEqualTo(ProbeStrategy.POINT_SEARCH);
    assertThat(choose(areas, "st_intersects", indexed(areas))).isEqualTo(ProbeStrategy.JOIN_INDEX);
    assertThat(choose(areas, "st_within", indexed(areas))).isEqualTo(ProbeStrategy.JOIN_INDEX);
  }

  @Test
  void aSideOfPointsHasNoJoinIndex() {
    assertThat(choose(areas, "st_intersects", indexed(points)))
        .isEqualTo(ProbeStrategy.TREE_SEARCH);
  }

  @Test
  void aBroadcastSideNeedsNoRemoteProbe() {
    JoinSide side =
        new JoinSide.BroadcastSide(areas.scan(), new JoinOperand(SIDE, null), List.of());
    assertThat(choose(points, "st_intersects", side)).isEqualTo(ProbeStrategy.POINT_SEARCH);
    assertThat(choose(areas, "st_intersects", side)).isEqualTo(ProbeStrategy.TREE_SEARCH);
  }

  @Test
  void pointsOutsideWhatIsHeldProbeRemotely() {
    assertThat(
            choose(
                points,
                edge("st_intersects", indexed(areas), JoinStrategy.COLOCATED),
                KeyRanges.of(0, 1)))
        .isEqualTo(ProbeStrategy.TREE_SEARCH);
  }

  private static ProbeStrategy choose(RandomTable probes, String function, JoinSide side) {
    JoinStrategy planned =
        side instanceof JoinSide.BroadcastSide ? JoinStrategy.BROADCAST : JoinStrategy.REMOTE_PROBE;
    return choose(probes, edge(function, side, planned), KeyRanges.ALL);
  }

  private static ProbeStrategy choose(RandomTable probes, JoinEdge edge, KeyRanges held) {
    Segment segment = probes.parts.getFirst().covering(KeyRanges.ALL);
    StoredColumn column =
        new StoredColumn(null, segment, segment.tiledColumn(), RowNumbers.range(0, segment.rows()));
    SridCheck srids = new SridCheck(Reach.INTERSECTION, segment.srids());
    Refinement refinement = new Refinement(edge.predicate());
    LookupSource side =
        new LookupSource(
            List.of(),
            SidePages.NONE,
            refinement,
            false,
            srids,
            Box.EVERYWHERE,
            held,
            held,
            () -> {});
    return ProbeStrategy.choose(edge, side, column, held);
  }

  private static JoinEdge edge(String function, JoinSide side, JoinStrategy planned) {
    Expr.Call test = new Expr.Call(function, List.of(PROBE, SIDE), Type.BOOLEAN);
    return new JoinEdge(
        JoinKind.INNER,
        new JoinOperand(PROBE, null),
        new SpatialPredicate(test, Reach.INTERSECTION),
        side,
        Expr.TRUE,
        planned);
  }

  private static JoinSide indexed(RandomTable table) {
    GeometrySummary geometry = table.record().geometry();
    return new JoinSide.IndexedSide(
        table.scan(),
        geometry,
        List.of(),
        Expr.TRUE,
        List.of(),
        JoinSide.MaterializedSubjoin.NONE,
        JoinSide.LongEdgedRows.UNKNOWN);
  }
}
