package org.geoquilt.crs;

import com.google.common.base.Splitter;
import org.geoquilt.crs.datum.Geocentric;
import org.geoquilt.crs.datum.GeographicOffset;
import org.geoquilt.crs.datum.GridShift;
import org.geoquilt.crs.datum.Helmert;
import org.geoquilt.crs.operation.AxisChange;
import org.geoquilt.crs.operation.ConcatenatedOperation;
import org.geoquilt.crs.operation.CoordinateOperation;
import org.geoquilt.crs.operation.Ellipsoid;
import org.geoquilt.crs.operation.ProjParameters;
import org.geoquilt.crs.projection.MapProjection;

/** Reads PROJ's pipelines. This is the list of the operations that a step may name. */
final class PipelineParser {
  private PipelineParser() {}

  /** From PROJ strings with the word "step" between them. */
  static CoordinateOperation parse(String text) {
    return ConcatenatedOperation.of(
        Splitter.on(" step ")
            .omitEmptyStrings()
            .splitToStream(text)
            .map(PipelineParser::parseStep)
            .toArray(CoordinateOperation[]::new));
  }

  private static CoordinateOperation parseStep(String text) {
    ProjParameters parameters = new ProjParameters(text);
    CoordinateOperation step =
        switch (parameters.text("proj", "")) {
          case "unitconvert" ->
              AxisChange.scale(parameters.unit("xy_in") / parameters.unit("xy_out"));
          case "axisswap" -> AxisChange.order(parameters);
          case "longlat" -> {
            Ellipsoid.of(parameters);
            yield GeographicOffset.rotation(-parameters.meridian());
          }
          case "geogoffset" -> GeographicOffset.of(parameters);
          case "cart" -> new Geocentric(Ellipsoid.of(parameters));
          case "helmert", "molobadekas" -> Helmert.of(parameters);
          case "hgridshift" -> GridShift.named(parameters.text("grids", ""));
          // A shift sets heights aside. Transformation does that for all of them at once.
          case "push", "pop" -> parameters.has("v_3") ? ConcatenatedOperation.IDENTITY : null;
          default ->
              ConcatenatedOperation.of(
                  MapProjection.of(parameters), AxisChange.directions(parameters));
        };
    if (step == null) {
      throw parameters.refusal("proj");
    }
    boolean inverted = parameters.has("inv");
    parameters.refuseUnread();
    return inverted ? step.inverted() : step;
  }
}
