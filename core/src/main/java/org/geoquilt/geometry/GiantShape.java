package org.geoquilt.geometry;

import java.util.Optional;
import org.locationtech.jts.geom.Geometry;

/** A giant that an overlay may need only in part, and that need not be at hand whole. */
public non-sealed interface GiantShape extends DeferredShape {
  /**
   * What {@link WindowClip} makes of it, with its SRID. Empty if it is not an area without Z and M,
   * or cannot be clipped there.
   */
  Optional<Geometry> within(Box window);

  /** Returns its {@link Outline} in a window, or null if it has none or is not an area. */
  Outline outlineIn(Box window);
}
