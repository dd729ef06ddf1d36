package org.geoquilt.operator.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class BufferedRowsTest {
  private static final List<Type> TYPES = List.of(Type.GEOMETRY);

  private static Geometry giant(int y) {
    return new GeometryFactory()
        .createLineString(
            IntStream.range(0, 5000)
                .mapToObj(x -> new Coordinate(x, y))
                .toArray(Coordinate[]::new));
  }

  @Test
  void copiesOfAGiantInManyBatchesAreHeldOnce() {
    BufferedRows held = new BufferedRows(TYPES);
    for (int batch = 0; batch < 20; batch++) {
      held.add(Batch.ofRows(TYPES, Collections.nCopies(10, new Object[] {giant(batch % 2)})));
    }
    assertThat(held.retainedBytes()).isLessThan(3 * HeapSize.ofValue(giant(0)));
    Batch rows = held.drain();
    for (int row = 0; row < 200; row++) {
      assertThat(rows.column(0).get(row)).isEqualTo(giant(row / 10 % 2));
    }
  }
}
