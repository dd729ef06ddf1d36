package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.CrossingOverlay;
import org.geoquilt.geometry.Crossings;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.Outline;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.union.UnionStrategy;

/**
 * One step of a cascaded union of valid shapes. A polygon whose box meets none of the other area's
 * is a part of their union as it is, so only the rest are overlaid.
 */
final class SparseUnion implements UnionStrategy {
  /** The search for crossings compares all blocks of edges, which beyond this costs too much. */
  private static final long MOST_PAIRS_OF_VERTICES = 1L << 28;

  @Override
  public Geometry union(Geometry one, Geometry other) {
    if (!(one instanceof Polygonal && other instanceof Polygonal)
        || one.isEmpty()
        || other.isEmpty()) {
      return Overlays.overlay(one, other, OverlayNG.UNION);
    }
    List<Geometry> parts = new ArrayList<>();
    Geometry near = meeting(one, other, parts);
    Geometry otherNear = meeting(other, near, parts);
    if (!near.isEmpty()) {
      parts.addAll(Geodesy.simpleParts(overlay(near, otherNear)));
    }
    return one.getFactory().buildGeometry(parts);
  }

  /** Tracing gives what OverlayNG would, where it serves. */
  private static Geometry overlay(Geometry one, Geometry other) {
    boolean isSmall = (long) one.getNumPoints() * other.getNumPoints() <= MOST_PAIRS_OF_VERTICES;
    Outline first = isSmall ? Outline.ofValid(one) : null;
    Outline second = first == null ? null : Outline.ofValid(other);
    Crossings crossings = second == null ? null : Crossings.of(first, second);
    Geometry traced = crossings == null ? null : CrossingOverlay.union(crossings);
    return traced == null ? Overlays.overlay(one, other, OverlayNG.UNION) : traced;
  }

  /** The polygons of an area whose boxes meet one of another's. The rest are added to the list. */
  private static Geometry meeting(Geometry area, Geometry other, List<Geometry> apart) {
    STRtree boxes = new STRtree();
    Envelope whole = area.getEnvelopeInternal();
    for (Geometry part : Geodesy.simpleParts(other)) {
      if (whole.intersects(part.getEnvelopeInternal())) {
        boxes.insert(part.getEnvelopeInternal(), part);
      }
    }
    List<Geometry> near = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(area)) {
      if (!part.isEmpty()) {
        (boxes.query(part.getEnvelopeInternal()).isEmpty() ? apart : near).add(part);
      }
    }
    return area.getFactory().buildGeometry(near);
  }

  @Override
  public boolean isFloatingPrecision() {
    return true;
  }
}
