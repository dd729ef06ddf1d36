package org.geoquilt.join.nearest;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.halo.Measured;
import org.geoquilt.join.halo.Neighbour;
import org.geoquilt.join.halo.Neighbours;
import org.geoquilt.join.halo.Surroundings;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.locationtech.jts.geom.Geometry;

/** A computed side as a nearest-neighbour search sees it: what was broadcast, and some pages. */
final class ComputedSurroundings implements Surroundings {
  /** Of the pages that are held at once, whether or not their cache still has them. */
  private static final int MOST_ROWS = 1 << 16;

  private final LookupSource source;
  private final Metric metric;
  private IdentityHashMap<SideIndex, Neighbours> wrapped = new IdentityHashMap<>();
  private List<Neighbours> all;
  private KeyRanges covered;

  ComputedSurroundings(LookupSource source, Metric metric) {
    this.source = source;
    this.metric = metric;
    load(KeyRanges.NONE);
    covered = source.pages().equals(SidePages.NONE) ? KeyRanges.ALL : KeyRanges.NONE;
  }

  @Override
  public Box extent() {
    return source.extent();
  }

  @Override
  public List<Neighbours> all() {
    return all;
  }

  @Override
  public List<Box> reach(Box box, double ownBulge, double distance) {
    return metric.reach(box, ownBulge, distance);
  }

  @Override
  public boolean covers(Box box) {
    return covered.contains(box.intersection(extent()));
  }

  /** If the pages become too many, those of earlier boxes go. */
  @Override
  public boolean cover(List<Box> boxes) {
    KeyRanges wanted =
        KeyRanges.of(
            boxes.stream()
                .flatMap(box -> Cell.covering(box.intersection(extent()), 0).stream())
                .toList());
    return load(covered.union(wanted)) || load(wanted);
  }

  /** No shape is ever absent. */
  @Override
  public boolean load(List<Neighbour> absent) {
    return true;
  }

  private boolean load(KeyRanges ranges) {
    List<SideIndex> indexes = new ArrayList<>(source.indexes());
    int rows = 0;
    for (var pages = source.pages().near(ranges::intersects, false); pages.hasNext(); ) {
      indexes.add(pages.next());
      rows += ((BatchIndex) indexes.getLast().geometries()).size();
      if (rows > MOST_ROWS) {
        return false;
      }
    }
    IdentityHashMap<SideIndex, Neighbours> kept = new IdentityHashMap<>();
    for (SideIndex index : indexes) {
      kept.put(
          index,
          wrapped.getOrDefault(index, new Rows(index, (BatchIndex) index.geometries(), metric)));
    }
    wrapped = kept;
    all = indexes.stream().map(kept::get).toList();
    covered = ranges;
    return true;
  }

  @Override
  public Batch withGeometry(Batch outputs, Neighbour[] shapes, Measured measured) {
    return outputs;
  }

  private record Rows(SideIndex side, BatchIndex shapes, Metric metric) implements Neighbours {
    @Override
    public int[] near(Predicate<Box> test) {
      return shapes.search(test);
    }

    @Override
    public void searchNearestFirst(Horizon horizon, IntConsumer visitor) {
      shapes.searchNearestFirst(horizon, visitor);
    }

    @Override
    public Neighbour get(int row) {
      return new Neighbour(
          shapes.bulgingBox(row),
          metric,
          () -> (Geometry) shapes.geometry(new int[] {row}).get(0),
          _ -> shapes.indexed(row, metric));
    }

    @Override
    public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
      return side.expand(left, rows);
    }
  }
}
