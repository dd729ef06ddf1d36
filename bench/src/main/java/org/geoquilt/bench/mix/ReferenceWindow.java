package org.geoquilt.bench.mix;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.bench.atlas.AtlasRow;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/**
 * The answers of a star and a chain for the sightings in a box, by nested loops over whole
 * geometries. It shares no code with the engine.
 */
final class ReferenceWindow {
  private record Area(AtlasRow row, Geometry geometry, RelateNG prepared) {
    static Area of(AtlasRow row) {
      Geometry geometry = row.geometry();
      return new Area(row, geometry, RelateNG.prepare(geometry));
    }

    boolean meets(Geometry other) {
      return geometry.getEnvelopeInternal().intersects(other.getEnvelopeInternal())
          && prepared.evaluate(other, RelatePredicate.intersects());
    }
  }

  private final Envelope box;
  private final long burnIds;
  private final List<Area> parcels;

  /** A window in a city has thousands of parcels and millions of sightings. */
  private final STRtree parcelBoxes = new STRtree();

  private final List<Area> burns;
  private final List<Area> reserves;
  private final List<Area> reservesHere;
  private final Map<Long, Long> sightingsIn = new HashMap<>();
  private final Map<String, Long> star = new HashMap<>();

  /** The rows must include all that a chain from the box reaches. */
  ReferenceWindow(
      Envelope box,
      List<AtlasRow> parcels,
      List<AtlasRow> burns,
      List<AtlasRow> reserves,
      long burnIds) {
    this.box = box;
    this.burnIds = burnIds;
    Envelope reach = box.copy();
    this.parcels = touching(parcels, reach);
    this.parcels.forEach(parcel -> parcelBoxes.insert(parcel.row.roughBounds(), parcel));
    this.burns = touching(burns, reach);
    this.reserves = touching(reserves, reach);
    reservesHere =
        this.reserves.stream().filter(area -> area.row.roughBounds().intersects(box)).toList();
  }

  /** Those near the box, which then grows to hold them. */
  private static List<Area> touching(List<AtlasRow> rows, Envelope reach) {
    List<Area> areas =
        rows.stream().filter(row -> row.roughBounds().intersects(reach)).map(Area::of).toList();
    areas.forEach(area -> reach.expandToInclude(area.row.roughBounds()));
    return areas;
  }

  /** Any thread may offer any sighting. */
  void offer(AtlasRow sighting, Envelope roughBounds) {
    if (box.intersects(roughBounds)) {
      count(sighting.geometry());
    }
  }

  private synchronized void count(Geometry point) {
    if (!box.contains(point.getCoordinate())) {
      return;
    }
    for (Object near : parcelBoxes.query(point.getEnvelopeInternal())) {
      if (near instanceof Area parcel && parcel.meets(point)) {
        sightingsIn.merge(parcel.row.id(), 1L, Long::sum);
        reservesHere.stream()
            .filter(reserve -> reserve.meets(point))
            .forEach(
                reserve -> star.merge(reserve.row.id() + "|" + parcel.row.id(), 1L, Long::sum));
      }
    }
  }

  String starQuery(String idTest) {
    return """
        SELECT r.id, p.id, count(*) FROM sightings s
        JOIN reserves r ON ST_Intersects(r.geom, s.geom)
        JOIN parcels p ON ST_Intersects(p.geom, s.geom)
        WHERE %s AND %s GROUP BY 1, 2
        """
        .formatted(boxTest(), idTest);
  }

  synchronized Map<String, Long> star() {
    return star;
  }

  String chainQuery(String idTest) {
    return """
        SELECT r.id, b.id, count(*) FROM sightings s
        JOIN parcels p ON ST_Intersects(p.geom, s.geom)
        JOIN burns b ON ST_Intersects(b.geom, p.geom)
        JOIN reserves r ON ST_Intersects(r.geom, b.geom)
        WHERE %s AND %s AND b.id < %d GROUP BY 1, 2
        """
        .formatted(boxTest(), idTest, burnIds);
  }

  synchronized Map<String, Long> chain() {
    Map<String, Long> chain = new HashMap<>();
    for (Area burn : burns) {
      long sightings =
          parcels.stream()
              .filter(
                  parcel -> sightingsIn.containsKey(parcel.row.id()) && burn.meets(parcel.geometry))
              .mapToLong(parcel -> sightingsIn.get(parcel.row.id()))
              .sum();
      for (Area reserve : reserves) {
        if (sightings > 0 && reserve.meets(burn.geometry)) {
          chain.put(reserve.row.id() + "|" + burn.row.id(), sightings);
        }
      }
    }
    return chain;
  }

  private String boxTest() {
    return "ST_Intersects(s.geom, ST_MakeEnvelope(%s, %s, %s, %s, 4326))"
        .formatted(box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY());
  }
}
