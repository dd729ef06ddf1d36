package org.geoquilt.bench.reference;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.bench.atlas.Sighting;
import org.geoquilt.bench.reference.ReferenceMap.Site;
import org.locationtech.jts.geom.Envelope;

/**
 * One of Atlas's queries on one snapshot, written out as loops. Every sighting is {@linkplain
 * #offer offered} to it, by any thread, and then it turns the totals into the answer's text.
 */
final class ReferenceQuery {
  private static final int LIMIT = 100;
  private static final double NEAR_METRES = 500;

  /**
   * Geoquilt promises geography to a centimetre, so a pair this close to 500 m may count or not.
   */
  private static final double TOLERANCE_METRES = 0.01;

  private static final String SURELY = "surely";
  private static final String PERHAPS = "perhaps";

  private static final Comparator<List<Object>> BY_KEYS = ascending(0).thenComparing(ascending(1));

  private final AtlasQuery query;
  private final QueryParameters parameters;
  private final VisibleRows snapshot;
  private final ReferenceMap map;
  private final Envelope window;

  /** The burns of the snapshot that pass the query's test of dates. */
  private final Set<Area> burns;

  /**
   * The burns or reserves that pass the query's filters, by which most sightings are dismissed at
   * once. Null if it has no such filter.
   */
  private final AreaIndex selected;

  /** For a parcel's id, the category of each reserve that meets a burn that meets it. */
  private final Map<Long, List<String>> exposures;

  ReferenceQuery(ReferenceAnswers.Answer answer, ReferenceMap map) {
    this.query = answer.query();
    this.parameters = answer.parameters();
    this.snapshot = answer.snapshot();
    this.map = map;
    double west = parameters.x() - 125_000;
    double south = parameters.y() + 25_000;
    window = new Envelope(west / 1000, (west + 250) / 1000, south / 1000, (south + 250) / 1000);
    burns =
        map.burns().stream()
            .filter(burn -> snapshot.hasBurn(burn.id()) && selectsBurnsOf(answer, map.dayOf(burn)))
            .collect(toSet());
    selected =
        switch (query) {
          case BURNED_RESERVES -> map.indexWithin(findBurnedReserves(), 0);
          case WATERSIDE -> map.indexWithin(waters(), 0);
          case SPECIES_RECORDS, RECOLONISATION -> map.indexWithin(List.copyOf(burns), 0);
          case NEAR_FIRES -> map.indexWithin(List.copyOf(burns), NEAR_METRES + TOLERANCE_METRES);
          case EXPOSED_PARCELS -> map.indexWithinParcels(burnsOnReserves());
          case VIEWPORT, UNPROTECTED, REBURNS, LAND_USE -> null;
        };
    exposures = query == AtlasQuery.EXPOSED_PARCELS ? findExposures() : Map.of();
  }

  private boolean isWithin(int day, int days) {
    return day >= parameters.day() && day - parameters.day() <= days;
  }

  /** Whether a burn of this day can change an answer. */
  static boolean readsBurnsOf(ReferenceAnswers.Answer answer, int day) {
    return answer.query() == AtlasQuery.REBURNS || selectsBurnsOf(answer, day);
  }

  private static boolean selectsBurnsOf(ReferenceAnswers.Answer answer, int day) {
    int daysLater = day - answer.parameters().day();
    return daysLater >= 0
        && switch (answer.query()) {
          case BURNED_RESERVES -> daysLater <= 120;
          case SPECIES_RECORDS, NEAR_FIRES -> daysLater <= 30;
          case RECOLONISATION, EXPOSED_PARCELS -> daysLater <= 365;
          case REBURNS -> true;
          case VIEWPORT, UNPROTECTED, WATERSIDE, LAND_USE -> false;
        };
  }

  private List<Area> findBurnedReserves() {
    return burns.parallelStream()
        .flatMap(burn -> map.reservesMeeting(burn).stream())
        .distinct()
        .toList();
  }

  private List<Area> waters() {
    return map.reserves().stream()
        .filter(reserve -> reserve.category().equals("coast") || reserve.category().equals("river"))
        .toList();
  }

  private List<Area> burnsOnReserves() {
    return burns.parallelStream().filter(burn -> !map.reservesMeeting(burn).isEmpty()).toList();
  }

  private Map<Long, List<String>> findExposures() {
    return burnsOnReserves().parallelStream()
        .flatMap(
            burn ->
                map.parcelsMeeting(burn).stream()
                    .flatMap(
                        parcel ->
                            map.reservesMeeting(burn).stream()
                                .map(reserve -> Map.entry(parcel.id(), reserve.category()))))
        .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toList())));
  }

  /** Adds what a sighting contributes to the answer, if the snapshot holds it. */
  void offer(Sighting generated, Site site, GroupTotals totals) {
    Sighting sighting = snapshot.version(generated);
    if (sighting == null) {
      return;
    }
    switch (query) {
      case VIEWPORT -> viewport(sighting, site, totals);
      case BURNED_RESERVES -> burnedReserves(sighting, site, totals);
      case SPECIES_RECORDS -> speciesRecords(sighting, site, totals);
      case RECOLONISATION -> recolonisation(sighting, site, totals);
      case UNPROTECTED -> unprotected(sighting, site, totals);
      case NEAR_FIRES -> nearFires(sighting, site, totals);
      case EXPOSED_PARCELS -> exposedParcels(sighting, site, totals);
      case WATERSIDE -> waterside(sighting, site, totals);
      case LAND_USE -> landUse(sighting, site, totals);
      case REBURNS -> {}
    }
  }

  private void viewport(Sighting sighting, Site site, GroupTotals totals) {
    if (window.covers(site.point)) {
      for (Area reserve : site.reserves()) {
        for (Area parcel : site.parcels()) {
          totals.add(1, reserve.id(), parcel.landUse(), sighting.species());
        }
      }
    }
  }

  private List<Area> selectedAt(Site site) {
    return site.covering(selected.near(site.point));
  }

  private void burnedReserves(Sighting sighting, Site site, GroupTotals totals) {
    for (Area reserve : selectedAt(site)) {
      totals.add(sighting.individuals(), reserve.id(), reserve.name());
    }
  }

  private void speciesRecords(Sighting sighting, Site site, GroupTotals totals) {
    if (sighting.species() == parameters.species()) {
      for (Area burn : selectedAt(site)) {
        site.reserves().forEach(reserve -> totals.add(1, sighting, reserve.id(), burn.id()));
      }
    }
  }

  private void recolonisation(Sighting sighting, Site site, GroupTotals totals) {
    if (sighting.day() > parameters.day()
        && !selected.near(site.point).isEmpty()
        && !site.reserves().isEmpty()) {
      for (Area burn : selectedAt(site)) {
        int daysLater = sighting.day() - map.dayOf(burn);
        if (daysLater > 0) {
          site.reserves().forEach(_ -> totals.add(daysLater, (long) sighting.species()));
        }
      }
    }
  }

  private void unprotected(Sighting sighting, Site site, GroupTotals totals) {
    if (sighting.species() == parameters.species()
        && isWithin(sighting.day(), 365)
        && site.reserves().isEmpty()) {
      site.parcels().forEach(parcel -> totals.add(1, parcel.landUse(), parcel.id()));
    }
  }

  private void nearFires(Sighting sighting, Site site, GroupTotals totals) {
    if (sighting.species() == parameters.species()) {
      for (Area burn : selected.near(site.point)) {
        double beyond = burn.metresFrom(site.point) - NEAR_METRES;
        if (beyond <= TOLERANCE_METRES) {
          totals.add(1, burn.id(), beyond < -TOLERANCE_METRES ? SURELY : PERHAPS);
        }
      }
    }
  }

  private void exposedParcels(Sighting sighting, Site site, GroupTotals totals) {
    if (!selected.near(site.point).isEmpty()) {
      for (Area parcel : site.parcels()) {
        for (String category : exposures.getOrDefault(parcel.id(), List.of())) {
          totals.add(sighting.individuals(), parcel.landUse(), category);
        }
      }
    }
  }

  private void waterside(Sighting sighting, Site site, GroupTotals totals) {
    if (isWithin(sighting.day(), 365)) {
      for (Area reserve : selectedAt(site)) {
        site.parcels().forEach(parcel -> totals.add(1, reserve.name(), parcel.landUse()));
      }
    }
  }

  private void landUse(Sighting sighting, Site site, GroupTotals totals) {
    if (isWithin(sighting.day(), 1095)) {
      site.parcels().forEach(parcel -> totals.add(sighting.individuals(), parcel.landUse()));
    }
  }

  /**
   * The right answer, as {@code psql -At} prints it.
   *
   * @param given the server's answer, which decides only where a distance is within the tolerance
   */
  String answer(GroupTotals totals, String given) {
    return rows(totals, given)
        .map(row -> row.stream().map(String::valueOf).collect(joining("|", "", "\n")))
        .collect(joining());
  }

  private Stream<List<Object>> rows(GroupTotals totals, String given) {
    return switch (query) {
      case VIEWPORT ->
          totals
              .rolledUp()
              .rows(group -> List.of(group.key(0), group.key(1), group.sum(), group.count()))
              .sorted(BY_KEYS);
      case BURNED_RESERVES ->
          top(
              2,
              totals.rows(
                  group -> List.of(group.key(0), group.key(1), group.count(), group.sum())));
      case SPECIES_RECORDS ->
          totals
              .rows(group -> speciesRecord((Sighting) group.key(0), group.key(1), group.key(2)))
              .sorted(ascending(0).thenComparing(ascending(2)).thenComparing(ascending(3)));
      case RECOLONISATION ->
          top(
              1,
              totals.rows(group -> List.of(group.key(0), group.count(), group.values().getMin())));
      case UNPROTECTED ->
          totals
              .rolledUp()
              .rows(group -> List.of(group.key(0), group.sum(), group.count()))
              .sorted(BY_KEYS);
      case NEAR_FIRES -> top(1, nearFireRows(totals, given));
      case EXPOSED_PARCELS ->
          totals
              .rows(group -> List.of(group.key(0), group.key(1), group.count(), group.sum()))
              .sorted(BY_KEYS);
      case REBURNS -> keysAndCount(reburns());
      case WATERSIDE -> keysAndCount(totals);
      case LAND_USE ->
          totals.rows(group -> List.of(group.key(0), group.count(), group.sum())).sorted(BY_KEYS);
    };
  }

  private static Stream<List<Object>> keysAndCount(GroupTotals totals) {
    return totals.rows(group -> List.of(group.key(0), group.key(1), group.count())).sorted(BY_KEYS);
  }

  private static List<Object> speciesRecord(Sighting sighting, Object reserve, Object burn) {
    return List.of(
        sighting.id(),
        Atlas.EPOCH.plusDays(sighting.day()),
        reserve,
        burn,
        sighting.row().hexGeometry());
  }

  private Stream<List<Object>> nearFireRows(GroupTotals totals, String given) {
    Map<String, Long> givenCounts = new HashMap<>();
    given
        .lines()
        .filter(line -> line.matches("\\d+\\|\\d{1,18}"))
        .map(line -> line.split("\\|", -1))
        .forEach(row -> givenCounts.put(row[0], Long.valueOf(row[1])));
    return burns.stream()
        .map(
            burn -> {
              long least = totals.count(burn.id(), SURELY);
              long most = least + totals.count(burn.id(), PERHAPS);
              long count = givenCounts.getOrDefault(Long.toString(burn.id()), least);
              return List.of(burn.id(), Math.min(most, Math.max(least, count)));
            });
  }

  private GroupTotals reburns() {
    return burns.parallelStream().collect(GroupTotals::new, this::addReburns, GroupTotals::addAll);
  }

  private void addReburns(GroupTotals totals, Area later) {
    for (Area reserve : map.reservesMeeting(later)) {
      for (Area earlier : map.burnsMeeting(later)) {
        if (snapshot.hasBurn(earlier.id()) && map.dayOf(earlier) < map.dayOf(later)) {
          totals.add(1, reserve.category(), later.severity());
        }
      }
    }
  }

  /** {@code ORDER BY column DESC, 1 LIMIT 100}, with columns counted from 0. */
  private static Stream<List<Object>> top(int column, Stream<List<Object>> rows) {
    return rows.sorted(ascending(column).reversed().thenComparing(ascending(0))).limit(LIMIT);
  }

  /** Orders by a column of numbers, or of text in the collation "C". */
  private static Comparator<List<Object>> ascending(int column) {
    return (left, right) ->
        left.get(column) instanceof Long number
            ? number.compareTo((Long) right.get(column))
            : ((String) left.get(column)).compareTo((String) right.get(column));
  }
}
