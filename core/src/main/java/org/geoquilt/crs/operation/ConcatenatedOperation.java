package org.geoquilt.crs.operation;

import java.util.ArrayList;
import java.util.List;

/** Operations in a row, as in a pipeline of PROJ. One that follows its own inverse cancels it. */
public final class ConcatenatedOperation implements CoordinateOperation {
  public static final CoordinateOperation IDENTITY = of();

  private final CoordinateOperation[] steps;

  private ConcatenatedOperation(CoordinateOperation[] steps) {
    this.steps = steps;
  }

  public static CoordinateOperation of(CoordinateOperation... steps) {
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
