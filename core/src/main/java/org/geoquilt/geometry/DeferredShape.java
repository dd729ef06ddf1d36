package org.geoquilt.geometry;

import org.locationtech.jts.geom.Geometry;

/** A shape with a place, that predicates and overlays can most often work on without reading it. */
public sealed interface DeferredShape permits GiantShape, OutlinedShape {
  Box box();

  Geometry whole();

  /** Whether it has neither Z nor M. */
  boolean isFlat();

  int srid();
}
