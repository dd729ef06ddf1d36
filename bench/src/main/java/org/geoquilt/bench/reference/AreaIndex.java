package org.geoquilt.bench.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * An R-tree of areas, behind a grid that remembers each cell's candidates: a search from a point
 * then reads one list. Thread-safe.
 */
final class AreaIndex {
  private static final double CELL_DEGREES = 0.02;

  /** More than rounding moves a cell's edge. */
  private static final double SLACK_DEGREES = 1e-9;

  private final STRtree tree = new STRtree();
  private final Envelope map;
  private final double reach;
  private final int columns;
  private final AtomicReferenceArray<List<Area>> cells;

  /** With a grid over a map, for searches within some degrees of a point. */
  AreaIndex(List<Area> areas, Envelope map, double reach) {
    this.map = map;
    this.reach = reach;
    areas.forEach(area -> tree.insert(area.bounds(), area));
    tree.build();
    columns = (int) (map.getWidth() / CELL_DEGREES) + 1;
    cells = new AtomicReferenceArray<>(columns * ((int) (map.getHeight() / CELL_DEGREES) + 1));
  }

  /** All areas within reach of a point, and some others. */
  List<Area> near(Coordinate point) {
    List<Area> candidates = inCellOf(point);
    if (reach == 0 || candidates.isEmpty()) {
      return candidates;
    }
    Envelope box = new Envelope(point);
    box.expandBy(reach);
    return candidates.stream().filter(area -> area.bounds().intersects(box)).toList();
  }

  private List<Area> inCellOf(Coordinate point) {
    if (!map.contains(point)) {
      return withinReach(new Envelope(point));
    }
    int column = (int) ((point.x - map.getMinX()) / CELL_DEGREES);
    int row = (int) ((point.y - map.getMinY()) / CELL_DEGREES);
    List<Area> candidates = cells.get(row * columns + column);
    if (candidates == null) {
      double west = map.getMinX() + column * CELL_DEGREES;
      double south = map.getMinY() + row * CELL_DEGREES;
      candidates =
          withinReach(new Envelope(west, west + CELL_DEGREES, south, south + CELL_DEGREES));
      cells.set(row * columns + column, candidates);
    }
    return candidates;
  }

  private List<Area> withinReach(Envelope box) {
    box.expandBy(reach + SLACK_DEGREES);
    return List.copyOf(candidates(box).stream().filter(area -> area.mayMeet(box)).toList());
  }

  List<Area> intersecting(Area area) {
    return candidates(area.bounds()).stream().filter(area.intersectionTest()).toList();
  }

  private List<Area> candidates(Envelope box) {
    List<Area> found = new ArrayList<>();
    tree.query(box, area -> found.add((Area) area));
    return found;
  }
}
