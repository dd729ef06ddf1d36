package org.geoquilt.optimizer;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.CommittedRows;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;

/**
 * Hides from the optimiser where the rows of tables lie that {@linkplain Scan#hidesRows hide some}.
 * A reader can tell plans apart: a condition that always fails shows whether any task ran. If a
 * window were pruned by a table's extent, that would locate its hidden rows.
 */
final class Concealment {
  private static final Box LON_LAT = new Box(-180, -90, 180, 90);

  /** It reaches past any map in metres. */
  private static final Box PROJECTED = new Box(-0x1p26, -0x1p26, 0x1p26, 0x1p26);

  private static final int ROWS_A_CATEGORY = 100;

  private Concealment() {}

  /** Returns a snapshot in which the concealed tables of a plan may have rows anywhere. */
  static Snapshot forPlanning(Plan plan, Snapshot snapshot) {
    Snapshot blind = snapshot;
    List<Scan> hiding = Scan.allIn(plan).filter(Scan::hidesRows).toList();
    for (long id : hiding.stream().map(Scan::table).distinct().toList()) {
      Table table = snapshot.table(id).orElseThrow();
      CommittedRows rows = anywhere(table.committed());
      boolean hidesCount =
          hiding.stream()
              .anyMatch(scan -> scan.table() == id && scan.name().equals(Scan.CONCEALED));
      blind =
          blind.withTable(
              table
                  .withCommitted(hidesCount ? rows.withCount(roughly(rows.count())) : rows)
                  .withPending(table.pending().stream().map(Concealment::anywhere).toList())
                  .withStatistics(ofCategories(table)));
    }
    return blind;
  }

  /** A nearest search takes its radii from the count, and a failing condition can measure those. */
  private static long roughly(long count) {
    return Long.highestOneBit(count + count / 2);
  }

  private static CommittedRows anywhere(CommittedRows rows) {
    return new CommittedRows(
        rows.log().anywhere(), rows.count(), rows.everAdded(), widened(rows.geometry()));
  }

  /**
   * Keeps the statistics of the columns whose values many rows share. Others may be coordinates.
   */
  private static TableStatistics ofCategories(Table table) {
    TableStatistics all = table.statistics();
    return new TableStatistics(
        all.rows(),
        all.columns().stream()
            .filter(
                column ->
                    all.distribution(column.column(), table.rows())
                        .filter(values -> values.distinct() * ROWS_A_CATEGORY <= all.rows())
                        .isPresent())
            .toList());
  }

  private static Part anywhere(Part part) {
    return new Part(
        part.id(),
        part.nonce(),
        part.tombstones(),
        part.rows(),
        KeyRanges.ALL,
        widened(part.geometry()));
  }

  private static GeometrySummary widened(GeometrySummary known) {
    return new GeometrySummary(
        widened(known.extent()),
        known.points(),
        widened(known.pointKeys()),
        known.hasEmpties(),
        known.shapes(),
        widened(known.shapeKeys()),
        known.giants(),
        known.area(),
        roundedUp(known.span()),
        Math.min(roundedUp(known.bulge()), Geodesy.UNBOUNDED),
        Map.copyOf(Maps.transformValues(known.extents(), Concealment::widened)),
        known.widest());
  }

  /** Windows are widened by these lengths, so a reader can measure them, up to a power of two. */
  private static double roundedUp(double length) {
    return length == 0 ? 0 : Math.scalb(1.0, Math.getExponent(length) + 1);
  }

  private static Box widened(Box extent) {
    return extent.isEmpty()
        ? extent
        : LON_LAT.union(extent).equals(LON_LAT) ? LON_LAT : PROJECTED.union(extent);
  }

  private static KeyRanges widened(KeyRanges keys) {
    return keys.equals(KeyRanges.NONE) ? keys : KeyRanges.ALL;
  }
}
