package org.geoquilt.geometry;

import java.util.function.Supplier;
import org.locationtech.jts.geom.Geometry;

/**
 * A stored line or polygon without Z and M, whose outline is kept with its segment.
 *
 * @param reader reads the shape itself
 */
public record OutlinedShape(Outline outline, Supplier<Geometry> reader) implements DeferredShape {
  @Override
  public Box box() {
    return outline.chains.box;
  }

  @Override
  public Geometry whole() {
    return reader.get();
  }

  @Override
  public boolean isFlat() {
    return true;
  }

  @Override
  public int srid() {
    return outline.srid();
  }
}
