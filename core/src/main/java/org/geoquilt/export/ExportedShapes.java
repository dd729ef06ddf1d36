package org.geoquilt.export;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/**
 * What the shapes of an export in longitude and latitude have shown so far. All files of one export
 * share it, each from its own thread, so that they describe their columns alike.
 *
 * <p>A shape without an SRID cannot be moved into degrees. So either all shapes of a column have a
 * system, or none has. Empty shapes have no place, and fit both.
 */
public final class ExportedShapes {
  private final Map<String, Boolean> hasSystem = new ConcurrentHashMap<>();
  private volatile boolean hasMeasures;

  /** Throws SqlException if the column would then mix degrees with unknown units. */
  public void add(String column, Geometry shape) {
    if (!hasMeasures && Dimensions.of(shape).hasM()) {
      hasMeasures = true;
    }
    if (!shape.isEmpty()) {
      addPlaced(column, shape.getSRID());
    }
  }

  /** The same for a shape that is not empty, and has no M. */
  public void addPlaced(String column, int srid) {
    boolean isKnown = srid != 0;
    if (hasSystem.computeIfAbsent(column, _ -> isKnown) != isKnown) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "some shapes of %s have an SRID and others have none, so they cannot be written in one system"
              .formatted(column),
          "Give the others theirs with ST_SetSRID, or write CSV.",
          null);
    }
  }

  public boolean lacksSystem(String column) {
    return !hasSystem.getOrDefault(column, true);
  }

  /** Whether a shape of any column has M. */
  public boolean hasMeasures() {
    return hasMeasures;
  }
}
