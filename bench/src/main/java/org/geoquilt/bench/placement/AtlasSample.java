package org.geoquilt.bench.placement;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.Sampler;
import org.locationtech.jts.geom.Geometry;

/**
 * Some rows of every Atlas table, weighed as a load would weigh them. There are two halves with no
 * row in common, so that a placement is judged on rows that it never saw.
 */
record AtlasSample(Sample sample, Map<AtlasTable, List<Extent>> shapes) {
  /** The sightings come in several loads, as in the main benchmark. */
  private static final int SIGHTING_LOADS = 4;

  // Rows drawn for each worker, in one load.
  private static final int SIGHTINGS_PER_WORKER = 8192;
  private static final int SHAPES_PER_WORKER = 1024;

  private static final int CHUNK = 1 << 14;

  /** Where a shape is present: in its box or, if it is a giant, in these cells. */
  record Extent(long homeKey, Box box, KeyRanges cells) {
    int[] tiles(Layout layout) {
      return cells.isEmpty()
          ? layout.touching(box)
          : layout.touching(cells).stream()
              .mapToInt(tile -> layout.indexOf(tile.cell().firstKey()))
              .toArray();
    }
  }

  private record Row(Presence presence, int vertices) {
    static Row of(Geometry geometry, long id) {
      return new Row(Presence.of(geometry, id), geometry.getNumPoints());
    }

    Extent extent() {
      return new Extent(presence.homeKey(), presence.box(), presence.footprint());
    }
  }

  /** Draws half 0 or half 1. */
  static AtlasSample draw(Atlas atlas, int workers, int half) {
    List<Sample> loads = new ArrayList<>();
    long sightings = atlas.ids(AtlasTable.SIGHTINGS) / SIGHTING_LOADS;
    for (int load = 0; load < SIGHTING_LOADS; load++) {
      Draw draw = new Draw(AtlasTable.SIGHTINGS, load * sightings, sightings, SIGHTINGS_PER_WORKER);
      loads.add(draw.weigh(atlas, workers, half, _ -> {}));
    }
    Map<AtlasTable, List<Extent>> shapes = new EnumMap<>(AtlasTable.class);
    for (AtlasTable table : List.of(AtlasTable.PARCELS, AtlasTable.BURNS, AtlasTable.RESERVES)) {
      List<Extent> extents = shapes.computeIfAbsent(table, _ -> new ArrayList<>());
      Draw draw = new Draw(table, 0, atlas.ids(table), SHAPES_PER_WORKER);
      loads.add(draw.weigh(atlas, workers, half, row -> extents.add(row.extent())));
    }
    return new AtlasSample(Sample.merge(loads), shapes);
  }

  /** Evenly spaced rows of one load. */
  private record Draw(AtlasTable table, long firstId, long ids, long perWorker) {
    Sample weigh(Atlas atlas, int workers, int half, Consumer<Row> drawn) {
      Sampler sampler = new Sampler(workers);
      sampler.turnTo(table.ordinal());
      long count = Math.min(ids / 2, perWorker * workers);
      for (long first = 0; first < count; first += CHUNK) {
        LongStream draws = LongStream.range(first, Math.min(count, first + CHUNK));
        for (Row row :
            rows(
                atlas, table, draws.map(draw -> firstId + (2 * draw + half) * ids / (2 * count)))) {
          sampler.add(row.presence, row.vertices, (double) ids / count);
          drawn.accept(row);
        }
      }
      return sampler.sample();
    }
  }

  private static List<Row> rows(Atlas atlas, AtlasTable table, LongStream ids) {
    return ids.parallel()
        .mapToObj(id -> atlas.geometry(table, id).map(geometry -> Row.of(geometry, id)))
        .flatMap(Optional::stream)
        .toList();
  }
}
