package org.geoquilt.geometry;

import java.util.Optional;
import org.locationtech.jts.geom.Geometry;

/** A giant that an overlay may need only in part, and that need not be at hand whole. */
public interface GiantShape {
  Box box();

  Geometry whole();

  /**
   * What {@link WindowClip} makes of it, with its SRID. Empty if it is not an area without Z and M,
   * or cannot be clipped there.
   */
  Optional<Geometry> within(Box window);

  /** Whether it has neither Z nor M. */
  boolean isFlat();

  /** Returns its {@link Outline} in a window, or null if it has none or is not an area. */
  Outline outlineIn(Box window);
}
