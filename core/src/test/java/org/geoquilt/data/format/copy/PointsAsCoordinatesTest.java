package org.geoquilt.data.format.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Points that travel and are printed as coordinates come out as their objects would. */
class PointsAsCoordinatesTest {
  private static final double[] X = {1, -0.0, 1, 1e300, Double.MIN_VALUE};
  private static final double[] Y = {2, 0, 2, -3.5, 7};

  @ParameterizedTest
  @ValueSource(ints = {0, 4326})
  void testDecodedPointsArePrintedAndCountedWithoutObjects(int srid) {
    Batch sent = new Batch(X.length, List.of(points(srid)));
    RecordCodec<Batch> codec = RecordCodec.of(Batch.class);
    Batch received = codec.decode(codec.encode(sent));

    for (boolean binary : new boolean[] {false, true}) {
      assertThat(print(received.column(0), binary)).isEqualTo(print(sent.column(0).flat(), binary));
    }
    assertThat(HeapSize.of(received)).isEqualTo(HeapSize.of(sent.flat()));
    assertThat(((ComputedPoints) received.column(0)).isLoaded()).isFalse();
  }

  @Test
  void testOnlyPlainPointsOfOneSridAreConcatenated() {
    PointColumn both = PointColumn.concat(List.of(points(4326), points(4326).flat()), 4326);
    assertThat(both.x()).containsExactly(Doubles.concat(X, X));
    assertThat(both.y()).containsExactly(Doubles.concat(Y, Y));

    assertThat(PointColumn.concat(List.of(points(0), points(4326)), 0)).isNull();
    for (String odd :
        new String[] {
          "POINT EMPTY", "POINT Z (1 2 3)", "POINT M (1 2 3)", "MULTIPOINT(1 2)", null
        }) {
      Vector other =
          Vector.constant(
              Type.GEOMETRY, odd == null ? null : TextFormat.parse(Type.GEOMETRY, odd), 1);
      assertThat(PointColumn.concat(List.of(points(0), other), 0)).as("with %s", odd).isNull();
    }
  }

  private static Vector points(int srid) {
    return new ComputedPoints(new PointColumn(X, Y, srid));
  }

  private static byte[] print(Vector values, boolean binary) {
    ColumnPrinter printer = new ColumnPrinter(Type.GEOMETRY, binary, values);
    OutputBuffer output = new OutputBuffer();
    for (int row = 0; row < values.size(); row++) {
      assertThat(printer.isNull(row)).isFalse();
      printer.print(row, output);
    }
    return output.cut(0);
  }
}
