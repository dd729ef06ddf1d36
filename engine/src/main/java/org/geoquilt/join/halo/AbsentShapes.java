package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.scan.RowsAtHome;
import org.locationtech.jts.geom.Geometry;

/**
 * Late materialisation across the network: the shapes of a {@link Halo} that came as boxes. Most
 * are never needed, because a nearer row or an earlier match rules them out.
 */
final class AbsentShapes {
  private final class Shape {
    final long id;
    final long home;
    final Neighbour neighbour;
    Geometry geometry;

    Shape(long id, long home, Box box) {
      this.id = id;
      this.home = home;
      neighbour = new Neighbour(box, metric, this::geometry, by -> IndexedShape.of(geometry(), by));
      neighbour.isAbsent = true;
    }

    Geometry geometry() {
      return Objects.requireNonNull(geometry, "a shape of a halo was used before it was loaded");
    }
  }

  /** The shapes that one search waits for. */
  final class Request {
    private final Long2ObjectMap<Shape> byId = new Long2ObjectLinkedOpenHashMap<>();

    RowsAtHome rows() {
      long[] homes = byId.values().stream().mapToLong(shape -> shape.home).toArray();
      return new RowsAtHome(homes, byId.keySet().toLongArray());
    }

    /** Takes all the rows of {@link RowsAtHome#shapes}. */
    void fulfil(Batch shapes) {
      long[] ids = ((LongVector) shapes.column(RowsAtHome.ROW_ID).flat()).values();
      for (int row = 0; row < shapes.size(); row++) {
        Shape shape = byId.remove(ids[row]);
        shape.geometry = (Geometry) shapes.column(RowsAtHome.SHAPE).get(row);
        shape.neighbour.isAbsent = false;
        absent.remove(shape.neighbour);
      }
      if (!byId.isEmpty()) {
        throw new IllegalStateException("rows " + byId.keySet() + " are not at their homes");
      }
    }
  }

  private final Metric metric;
  private final IdentityHashMap<Neighbour, Shape> absent = new IdentityHashMap<>();

  AbsentShapes(Metric metric) {
    this.metric = metric;
  }

  boolean isEmpty() {
    return absent.isEmpty();
  }

  /** Returns a shape that is absent. The box holds it as the metric sees it. */
  Neighbour add(long id, long home, Box box) {
    Shape shape = new Shape(id, home, box);
    absent.put(shape.neighbour, shape);
    return shape.neighbour;
  }

  /** For absent shapes, which may repeat. */
  Request request(Collection<Neighbour> wanted) {
    Request request = new Request();
    wanted.stream().map(absent::get).forEach(shape -> request.byId.put(shape.id, shape));
    return request;
  }
}
