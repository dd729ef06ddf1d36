package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PartialGiant;
import org.geoquilt.geometry.PartialGiant.LongEdges;
import org.geoquilt.geometry.PreparedFragment;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.TableSegments.Split;
import org.locationtech.jts.geom.Geometry;

/** The giants of a {@link Neighbourhood}, each put together from fragments held here and pulled. */
final class PartialGiants {
  private final StoredTable table;
  private final int column;
  private final Metric metric;
  private final double bulge;
  private final Predicate<Box> covers;
  private final Long2ObjectMap<Giant> byId = new Long2ObjectOpenHashMap<>();
  private final IdentityHashMap<Neighbour, Giant> byNeighbour = new IdentityHashMap<>();

  /**
   * Starts with none.
   *
   * @param column the table's tiled one
   * @param bulge the farthest that an edge strays unless it is given as a long one
   * @param covers whether every fragment that meets a box is held here or has been added
   */
  PartialGiants(StoredTable table, int column, Metric metric, double bulge, Predicate<Box> covers) {
    this.table = table;
    this.column = column;
    this.metric = metric;
    this.bulge = bulge;
    this.covers = covers;
  }

  Neighbour get(long id, long home, Box box) {
    return giant(id, home, new GiantPart(box, List.of(), LongEdges.NONE, 0)).neighbour;
  }

  /** A giant's long edges must be the first that is heard of it. */
  Neighbour add(long id, long home, GiantPart part) {
    Giant giant = giant(id, home, part);
    part.fragments().forEach(fragment -> giant.add(new PreparedFragment(fragment, part.box())));
    giant.neighbour.forgetShape();
    return giant.neighbour;
  }

  /** Boxes that hold all of a giant that is known, but for the bulge of its short edges. */
  List<Box> boxesOf(Neighbour neighbour) {
    Giant giant = byNeighbour.get(neighbour);
    List<Box> boxes = new ArrayList<>(giant.longEdges.boxes());
    giant.fragments.values().forEach(fragment -> boxes.add(fragment.box()));
    return boxes;
  }

  private Giant giant(long id, long home, GiantPart first) {
    return byId.computeIfAbsent(id, _ -> new Giant(id, home, first));
  }

  private final class Giant {
    final Neighbour neighbour;
    final LongEdges longEdges;
    final Map<Long, PreparedFragment> fragments = new TreeMap<>();
    private final long id;
    private final long home;
    private final Box box;

    /** Those of the fragments that are not held here. */
    private final List<PreparedFragment> pulled = new ArrayList<>();

    /** The fragments that are held here, whose index outlasts the task; or null. */
    private PreparedShape held;

    Giant(long id, long home, GiantPart first) {
      this.id = id;
      this.home = home;
      box = first.box();
      longEdges = first.longEdges();
      double strays = Math.max(bulge, first.bulge());
      // Fragments say nothing of a shape that wraps around the globe or holds a pole.
      boolean partial = strays < Geodesy.UNBOUNDED;
      neighbour =
          new Neighbour(
              first.box().widen(strays, strays),
              partial,
              this::whole,
              () -> partial ? index() : wholeIndex(metric),
              this::wholeIndex);
      byNeighbour.put(neighbour, this);
      for (Split split : table.view.rows()) {
        int row = SegmentIndex.find(split.segment(), home, id);
        if (row >= 0) {
          held = table.shape(split.segment(), row, box);
          held.fragments().forEach(this::add);
          break;
        }
      }
      pulled.clear();
    }

    void add(PreparedFragment fragment) {
      if (fragments.putIfAbsent(fragment.cell().firstKey(), fragment) == null) {
        pulled.add(fragment);
      }
    }

    private IndexedShape index() {
      PreparedShape known =
          held != null && pulled.isEmpty()
              ? held
              : new PreparedShape(List.copyOf(fragments.values()));
      PartialGiant giant = new PartialGiant(known, longEdges, bulge, covers);
      if (!metric.isGeodesic()) {
        return IndexedShape.onPlane(giant);
      }
      PreparedShape others = new PreparedShape(List.copyOf(pulled));
      return IndexedShape.onGlobe(
          giant,
          () ->
              PlanBuilder.concat(
                  table.arcs(home, id, box), List.of(GeodesicShape.ofEdges(others))));
    }

    private IndexedShape wholeIndex(Metric by) {
      return table.indexed(column, home, id, by);
    }

    private Geometry whole() {
      return table.whole(column, home, id);
    }
  }
}
