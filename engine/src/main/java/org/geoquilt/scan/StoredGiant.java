package org.geoquilt.scan;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.WindowClip;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * A stored giant as one task's overlays see it. It is clipped from the fragments that are held
 * here. A window beyond those is clipped at the giant's home, so the whole seldom travels.
 */
final class StoredGiant implements GiantShape {
  /** After so many windows that lie elsewhere, fetching the whole is cheaper than asking on. */
  private static final int MOST_REMOTE_WINDOWS = 256;

  private static final Expr SHAPE = new Expr.Input(0, Type.GEOMETRY);

  /** What the fragments do not tell. */
  record Header(boolean isFlatArea, int srid) {}

  private final StoredTable table;
  private final Segment segment;
  private final int row;
  private final Box box;
  private Header header;
  private int remoteWindows;

  StoredGiant(StoredTable table, Segment segment, int row) {
    this.table = table;
    this.segment = segment;
    this.row = row;
    this.box = SegmentIndex.box(segment, row);
  }

  @Override
  public Box box() {
    return box;
  }

  @Override
  public Geometry whole() {
    return table.whole(segment, row);
  }

  @Override
  public Optional<Geometry> within(Box window) {
    if (header == null) {
      header = table.giant(segment, row, Header.class, this::readHeader, _ -> 32);
    }
    if (!header.isFlatArea) {
      return Optional.empty();
    }
    if (holds(window)) {
      WindowClip clip = new WindowClip(table.shape(segment, row, box), window);
      if (holds(clip.frame())) {
        return clip.clipped(Geometries.factory(header.srid));
      }
    }
    if (isAtHome() || ++remoteWindows > MOST_REMOTE_WINDOWS) {
      PreparedShape all = table.wholeShape(segment, row);
      return new WindowClip(all, window).clipped(Geometries.factory(header.srid));
    }
    Expr clip = Expressions.call("window_clip", SHAPE, new Expr.Constant(window, Type.BOX2D));
    return Optional.ofNullable((Geometry) table.atHome(segment, row, List.of(clip)).getFirst());
  }

  private boolean holds(Box window) {
    Box needed = window.intersection(box);
    return needed.isEmpty() || table.view.held().contains(needed);
  }

  private boolean isAtHome() {
    return segment.coverage().contains(segment.homeKey(row));
  }

  private Header readHeader() {
    List<Expr> questions =
        List.of("st_dimension", "st_ndims", "st_srid").stream()
            .map(function -> Expressions.call(function, SHAPE))
            .toList();
    List<Object> facts = table.atHome(segment, row, questions);
    return new Header(
        facts.subList(0, 2).equals(List.of(2L, 2L)), ((Long) facts.getLast()).intValue());
  }
}
