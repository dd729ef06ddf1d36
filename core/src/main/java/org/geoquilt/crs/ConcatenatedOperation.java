package org.geoquilt.crs;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/** Operations in a row, as in a pipeline of PROJ. One that follows its own inverse cancels it. */
final class ConcatenatedOperation implements CoordinateOperation {
  static final CoordinateOperation IDENTITY = of();

  private final CoordinateOperation[] steps;

  private ConcatenatedOperation(CoordinateOperation[] steps) {
    this.steps = steps;
  }

  static CoordinateOperation of(CoordinateOperation... steps) {
    List<CoordinateOperation> flat = new ArrayList<>();
    for (CoordinateOperation step : steps) {
      for (CoordinateOperation next :
          step instanceof ConcatenatedOperation inner ? List.of(inner.steps) : List.of(step)) {
        if (!flat.isEmpty() && flat.getLast().equals(next.inverted())) {
          flat.removeLast();
        } else {
          flat.add(next);
        }
      }
    }
    return flat.size() == 1
        ? flat.getFirst()
        : new ConcatenatedOperation(flat.toArray(CoordinateOperation[]::new));
  }

  /** From PROJ strings with the word "step" between them. */
  static CoordinateOperation parse(String text) {
    return of(
        Splitter.on(" step ")
            .omitEmptyStrings()
            .splitToStream(text)
            .map(ConcatenatedOperation::parseStep)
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
          case "push", "pop" -> parameters.has("v_3") ? IDENTITY : null;
          default -> of(MapProjection.of(parameters), AxisChange.directions(parameters));
        };
    if (step == null) {
      throw parameters.refusal("proj");
    }
    boolean inverted = parameters.has("inv");
    parameters.refuseUnread();
    return inverted ? step.inverted() : step;
  }

  @Override
  public CoordinateOperation inverted() {
    return of(
        List.of(steps).reversed().stream()
            .map(CoordinateOperation::inverted)
            .toArray(CoordinateOperation[]::new));
  }

  @Override
  public void forward(double[] point) {
    for (CoordinateOperation step : steps) {
      step.forward(point);
    }
  }

  @Override
  public void inverse(double[] point) {
    for (int i = steps.length - 1; i >= 0; i--) {
      steps[i].inverse(point);
    }
  }
}
