package org.geoquilt.scan;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Outline;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.WindowClip;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * A stored giant as one task's overlays and predicates see it. It is clipped from the fragments
 * that are held here or next door, so the whole seldom travels.
 */
final class StoredGiant implements GiantShape {
  private static final Expr SHAPE = new Expr.Input(0, Type.GEOMETRY);

  /** What the fragments do not tell. */
  record Header(boolean isArea, boolean isFlat, int srid) {}

  private final StoredTable table;
  private final int column;
  private final GiantName name;

  /** Null if no segment here has the giant. */
  private final Segment segment;

  private final int row;
  private final TaskContext context;
  private Header header;
  private GiantFragments fragments;

  /** The column is the table's tiled one. */
  StoredGiant(
      StoredTable table,
      int column,
      GiantName name,
      Segment segment,
      int row,
      TaskContext context) {
    this.context = context;
    this.table = table;
    this.segment = segment;
    this.row = row;
    this.column = column;
    this.name = name;
  }

  @Override
  public Box box() {
    return name.box();
  }

  @Override
  public Geometry whole() {
    return segment == null
        ? table.whole(column, name.home(), name.rowId())
        : table.whole(segment, row);
  }

  @Override
  public Optional<Geometry> within(Box window) {
    if (!header().isArea || !isFlat()) {
      return Optional.empty();
    }
    Box frame = new WindowClip(around(window), window).frame();
    return new WindowClip(around(frame), window).clipped(Geometries.factory(header.srid));
  }

  @Override
  public Outline outlineIn(Box window) {
    return header().isArea
        ? Outline.of(around(window), window, Geometries.factory(header.srid))
        : null;
  }

  @Override
  public boolean isFlat() {
    return header().isFlat;
  }

  @Override
  public int srid() {
    return header().srid;
  }

  private Header header() {
    if (header == null) {
      header =
          segment == null
              ? readHeader()
              : table.giant(segment, row, Header.class, this::readHeader, _ -> 32);
    }
    return header;
  }

  /** Returns at least the fragments that meet the window. */
  private PreparedShape around(Box window) {
    if (fragments == null) {
      fragments =
          segment == null
              ? new GiantFragments(
                  table, name, KeyRanges.ALL, new PreparedShape(List.of()), context)
              : new GiantFragments(
                  table, name, segment.footprint(row), table.shape(segment, row, box()), context);
    }
    if (cover(window)) {
      return fragments.known();
    }
    return segment == null
        ? table.whileUsed(name.rowId(), PreparedShape.class, () -> PreparedShape.ofStored(whole()))
        : table.wholeShape(segment, row);
  }

  /** Gets the fragments in the window, or returns false if the whole giant is the better source. */
  private boolean cover(Box window) {
    return fragments.covers(window) || (!isAtHome() && fragments.pull(window));
  }

  private boolean isAtHome() {
    return segment != null && segment.coverage().contains(name.home());
  }

  private Header readHeader() {
    List<Expr> questions =
        List.of("st_dimension", "st_ndims", "st_srid").stream()
            .map(function -> Expressions.call(function, SHAPE))
            .toList();
    List<Object> facts = table.atHome(column, name.home(), name.rowId(), questions);
    return new Header(
        facts.get(0).equals(2L), facts.get(1).equals(2L), ((Long) facts.getLast()).intValue());
  }
}
