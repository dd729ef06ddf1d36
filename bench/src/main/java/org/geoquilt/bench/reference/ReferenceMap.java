package org.geoquilt.bench.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasRow;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Sighting;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * The reserves, the parcels and the burns of all snapshots, and which of them meet. What it has
 * found out serves every query. Thread-safe.
 */
final class ReferenceMap {
  private static final double LEAST_METRES_PER_DEGREE = 110_000;
  private static final double WIDEST_PARCEL_DEGREES = 0.0073;

  private final Atlas atlas;
  private final List<Area> burns;
  private final List<Area> reserves;
  private final Map<Area, Integer> burnDays;
  private final AreaIndex burnIndex;
  private final AreaIndex reserveIndex;
  private final Map<Area, List<Area>> reservesOfBurns = new ConcurrentHashMap<>();
  private final Map<Area, List<Area>> burnsOfBurns = new ConcurrentHashMap<>();

  ReferenceMap(Atlas atlas, LongStream burnIds) {
    this.atlas = atlas;
    burns = areas(AtlasTable.BURNS, burnIds);
    burnDays = burns.stream().collect(Collectors.toMap(burn -> burn, Area::parseDay));
    burnIndex = new AreaIndex(burns, atlas.bounds(), 0);
    LongStream reserveIds = LongStream.range(0, atlas.ids(AtlasTable.RESERVES));
    reserves = areas(AtlasTable.RESERVES, reserveIds);
    reserveIndex = new AreaIndex(reserves, atlas.bounds(), 0);
  }

  private List<Area> areas(AtlasTable table, LongStream ids) {
    return ids.parallel().mapToObj(id -> new Area(atlas.row(table, id))).toList();
  }

  List<Area> burns() {
    return burns;
  }

  /** The day of a burn, counted from {@link Atlas#EPOCH}. */
  int dayOf(Area burn) {
    return burnDays.get(burn);
  }

  List<Area> reservesMeeting(Area burn) {
    return reservesOfBurns.computeIfAbsent(burn, reserveIndex::intersecting);
  }

  List<Area> burnsMeeting(Area burn) {
    return burnsOfBurns.computeIfAbsent(burn, burnIndex::intersecting);
  }

  List<Area> reserves() {
    return reserves;
  }

  /** An index that finds some burns from any point of a parcel that meets them. */
  AreaIndex indexWithinParcels(List<Area> areas) {
    return new AreaIndex(areas, atlas.bounds(), WIDEST_PARCEL_DEGREES);
  }

  List<Area> parcelsMeeting(Area burn) {
    return atlas.parcelsNear(burn.bounds()).stream()
        .map(Area::new)
        .filter(burn.intersectionTest())
        .toList();
  }

  /** An index that finds these areas from any point within some metres of them. */
  AreaIndex indexWithin(List<Area> areas, double metres) {
    double northmost = atlas.bounds().getMaxY() + 1;
    double degrees = metres / (LEAST_METRES_PER_DEGREE * Math.cos(Math.toRadians(northmost)));
    return new AreaIndex(areas, atlas.bounds(), degrees);
  }

  Site siteOf(Sighting sighting) {
    return new Site(new Coordinate(sighting.x(), sighting.y()));
  }

  /** The areas at one point, each kind found when it is first asked for. For one thread. */
  final class Site {
    final Coordinate point;
    private List<Area> parcels;
    private List<Area> reserves;

    private Site(Coordinate point) {
      this.point = point;
    }

    List<Area> parcels() {
      if (parcels == null) {
        List<Area> near = new ArrayList<>();
        for (AtlasRow row : atlas.parcelsNear(new Envelope(point))) {
          if (row.roughBounds().contains(point)) {
            near.add(new Area(row));
          }
        }
        parcels = covering(near);
      }
      return parcels;
    }

    List<Area> reserves() {
      if (reserves == null) {
        reserves = covering(reserveIndex.near(point));
      }
      return reserves;
    }

    List<Area> covering(List<Area> candidates) {
      List<Area> found = new ArrayList<>();
      for (Area area : candidates) {
        if (area.covers(point)) {
          found.add(area);
        }
      }
      return found;
    }
  }
}
