package org.geoquilt.expression.function.spatial.algorithm;

import java.util.Optional;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GiantShape;
import org.geoquilt.geometry.Outline;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.WindowClip;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/** A giant that is at hand whole. It is cut into fragments once it has been clipped a few times. */
public final class IndexedGiant implements GiantShape {
  private static final int CLIPS_BEFORE_INDEXING = 8;

  private final Geometry whole;
  private PreparedShape edges;
  private int clips;

  public IndexedGiant(Geometry whole) {
    this.whole = whole;
  }

  @Override
  public Box box() {
    return Box.of(whole);
  }

  @Override
  public Geometry whole() {
    return whole;
  }

  @Override
  public Optional<Geometry> within(Box window) {
    return whole instanceof Polygonal && isFlat()
        ? new WindowClip(edges(), window).clipped(whole.getFactory())
        : Optional.empty();
  }

  @Override
  public Outline outlineIn(Box window) {
    return whole instanceof Polygonal
        ? Outline.of(edges(), window, Geometries.factory(whole.getSRID()))
        : null;
  }

  @Override
  public boolean isFlat() {
    return Dimensions.of(whole) == Dimensions.XY;
  }

  @Override
  public int srid() {
    return whole.getSRID();
  }

  private PreparedShape edges() {
    if (edges == null) {
      edges = PreparedShape.uncut(whole);
    } else if (++clips == CLIPS_BEFORE_INDEXING) {
      edges = PreparedShape.ofValid(whole);
    }
    return edges;
  }
}
