package org.geoquilt.client.read;

import com.google.common.collect.Iterables;
import java.util.concurrent.CancellationException;
import org.geoquilt.data.type.Column;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/**
 * Tells from a sample whether a field's shapes are in a projected system, although their file is
 * said to be in degrees. The answer holds for the whole field, so that no row is read otherwise
 * than its neighbours, and one mistyped number does not change it.
 */
public final class FurtherShapeSurvey implements RowVisitor {
  /** Degrees lie in here even if they are swapped, or if longitudes run from 0 to 360. */
  private static final Envelope ANY_DEGREES = new Envelope(-360, 360, -360, 360);

  private final String field;
  private int position;
  private int sampled;
  private int beyondDegrees;

  private FurtherShapeSurvey(String field) {
    this.field = field;
  }

  public static boolean mayBeDegrees(Geometry shape) {
    return ANY_DEGREES.covers(shape.getEnvelopeInternal());
  }

  /** Whether most of the field's first shapes that name no system cannot be degrees. */
  static boolean isProjected(InputFile file, String field) {
    FurtherShapeSurvey survey = new FurtherShapeSurvey(field);
    try {
      file.visit(survey);
    } catch (CancellationException _) {
      // The sample is complete.
    }
    return 2 * survey.beyondDegrees > survey.sampled;
  }

  @Override
  public void heading(Heading heading) {
    position = heading.fields().stream().map(Column::name).toList().indexOf(field);
  }

  @Override
  public void row(InputRow row) {
    String text = position < 0 ? null : Iterables.get(row.values(), position, null);
    if (text == null || !ShapeColumns.isShape(text)) {
      return;
    }
    Geometry shape = ShapeColumns.parse(text, 0);
    if (shape.getSRID() == 0 && !shape.isEmpty()) {
      beyondDegrees += mayBeDegrees(shape) ? 0 : 1;
      if (++sampled == ShapeColumns.SAMPLED_ROWS) {
        throw new CancellationException();
      }
    }
  }
}
