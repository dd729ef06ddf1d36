package org.geoquilt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Geometry;

class GiantCostTest {
  private static final int VERTICES = 1_000_000;
  private static final int WORKERS = 32;

  @TempDir Path scratch;

  /** The segments are what is sent as well as what is stored. */
  @Test
  void aGiantCostsAtMostTwoAndAHalfTimesItsSizeForEachReplica() {
    Geometry coast = coast();
    try (PartSorter spool =
        new PartSorter(
            1, new SegmentSchema(List.of(Type.GEOMETRY), 0), Volume.of(scratch), new Sampler(1))) {
      spool.append(new Batch(1, List.of(Vector.of(Type.GEOMETRY, coast))));
      spool.finish();
      CountingOutputStream replica = new CountingOutputStream(OutputStream.nullOutputStream());
      shares(coast).forEach(share -> spool.writeSegment(share, replica));
      double cost = (double) replica.getCount() / Ewkb.write(coast).length;
      System.out.printf("a giant costs %.3f times its size%n", cost);
      assertThat(cost).isLessThan(2.5);
    }
  }

  private static Geometry coast() {
    Random random = new Random(1);
    double[] ordinates = new double[2 * VERTICES + 2];
    for (int vertex = 0; vertex < VERTICES; vertex++) {
      double angle = 2 * Math.PI * vertex / VERTICES;
      double radius = 20 + 3 * Math.sin(40 * angle) + 0.002 * random.nextDouble();
      ordinates[2 * vertex] = radius * Math.cos(angle);
      ordinates[2 * vertex + 1] = radius * Math.sin(angle);
    }
    System.arraycopy(ordinates, 0, ordinates, 2 * VERTICES, 2);
    return Geometries.factory(0).createPolygon(Dimensions.XY.vertices(ordinates));
  }

  /** Over 5,000 tiles across the shape, dealt out at random: the worst that placement could do. */
  private static List<KeyRanges> shares(Geometry shape) {
    Box box = Box.of(shape);
    List<Cell> tiles = List.of(Cell.ROOT);
    while (tiles.size() < 8000) {
      tiles =
          tiles.stream()
              .flatMap(tile -> tile.children().stream())
              .filter(tile -> tile.box().intersects(box))
              .toList();
    }
    Random random = new Random(2);
    return tiles.stream()
        .collect(Collectors.groupingBy(_ -> random.nextInt(WORKERS)))
        .values()
        .stream()
        .map(KeyRanges::of)
        .toList();
  }
}
