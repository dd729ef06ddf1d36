package org.geoquilt.join.halo;

import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.locationtech.jts.geom.Geometry;

/** The shape of one row of a side, which is read and indexed only when that is needed. */
public final class Neighbour {
  /** Holds the shape as the join's metric sees it. */
  public final Box box;

  /** Whether {@link #shape} is only as much of a giant as lies in the neighbourhood. */
  final boolean isPartial;

  /** Whether only its box is known, until {@link Surroundings#load} has been called. */
  boolean isAbsent;

  private final Supplier<Geometry> whole;
  private final Supplier<IndexedShape> index;
  private IndexedShape shape;

  private final Function<Metric, IndexedShape> wholeIndex;
  private IndexedShape wholeShape;
  private boolean wholeIsOnGlobe;

  /** For a shape that is at hand whole, in a search by this metric. */
  public Neighbour(
      Box box, Metric metric, Supplier<Geometry> whole, Function<Metric, IndexedShape> wholeIndex) {
    this(box, false, whole, () -> wholeIndex.apply(metric), wholeIndex);
  }

  Neighbour(
      Box box,
      boolean isPartial,
      Supplier<Geometry> whole,
      Supplier<IndexedShape> index,
      Function<Metric, IndexedShape> wholeIndex) {
    this.box = box;
    this.isPartial = isPartial;
    this.whole = whole;
    this.index = index;
    this.wholeIndex = wholeIndex;
  }

  public boolean isAbsent() {
    return isAbsent;
  }

  /** Whether its box says all about where it lies. */
  public boolean isPoint() {
    return box.minX() == box.maxX() && box.minY() == box.maxY();
  }

  /** Null if only SQL's functions can measure it. */
  public IndexedShape shape() {
    shape = shape == null ? index.get() : shape;
    return shape;
  }

  /** The same for all of it and any metric that suits its box. A giant may have to be fetched. */
  IndexedShape wholeShape(Metric metric) {
    if (wholeShape == null || wholeIsOnGlobe != metric.isGeodesic()) {
      wholeShape = wholeIndex.apply(metric);
      wholeIsOnGlobe = metric.isGeodesic();
    }
    return wholeShape;
  }

  /** For a giant of which more has become known. */
  void forgetShape() {
    shape = null;
  }

  /** A giant's may have to be fetched. */
  public Geometry geometry() {
    return whole.get();
  }
}
