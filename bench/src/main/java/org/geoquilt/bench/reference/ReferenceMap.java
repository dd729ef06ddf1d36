package org.geoquilt.bench.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Sighting;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * The reserves, the parcels and the burns of all snapshots, and which of them meet. What it has
 * found out serves every query. Thread-safe.
 */
final class ReferenceMap {
  /** More than a parcel's width, and than 500 m at the map's northern edge at any scale. */
  private static final double BURN_REACH_DEGREES = 0.02;

  private final Atlas atlas;
  private final List<Area> burns;
  private final Map<Area, Integer> burnDays;
  private final AreaIndex burnIndex;
  private final AreaIndex reserveIndex;
  private final Map<Area, List<Area>> reservesOfBurns = new ConcurrentHashMap<>();
  private final Map<Area, List<Area>> burnsOfBurns = new ConcurrentHashMap<>();

  ReferenceMap(Atlas atlas, LongStream burnIds) {
    this.atlas = atlas;
    burns = areas(AtlasTable.BURNS, burnIds);
    burnDays = burns.stream().collect(Collectors.toMap(burn -> burn, Area::parseDay));
    burnIndex = new AreaIndex(burns, atlas.bounds(), BURN_REACH_DEGREES);
    LongStream reserveIds = LongStream.range(0, atlas.ids(AtlasTable.RESERVES));
    reserveIndex = new AreaIndex(areas(AtlasTable.RESERVES, reserveIds), atlas.bounds(), 0);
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

  List<Area> parcelsMeeting(Area burn) {
    return atlas.parcelsNear(burn.bounds()).stream()
        .map(Area::new)
        .filter(burn.intersectionTest())
        .toList();
  }

  Site siteOf(Sighting sighting) {
    return new Site(new Coordinate(sighting.x(), sighting.y()));
  }

  /** The areas at one point, each kind found when it is first asked for. For one thread. */
  final class Site {
    final Coordinate point;
    private List<Area> parcels;
    private List<Area> reserves;
    private List<Area> burnsHere;

    private Site(Coordinate point) {
      this.point = point;
    }

    List<Area> parcels() {
      if (parcels == null) {
        List<Area> near = new ArrayList<>();
        atlas.parcelsNear(new Envelope(point)).forEach(row -> near.add(new Area(row)));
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

    List<Area> burns() {
      if (burnsHere == null) {
        burnsHere = covering(burnsNear());
      }
      return burnsHere;
    }

    /** All burns within 500 m or on the same parcel, and some others. */
    List<Area> burnsNear() {
      return burnIndex.near(point);
    }

    private List<Area> covering(List<Area> candidates) {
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
