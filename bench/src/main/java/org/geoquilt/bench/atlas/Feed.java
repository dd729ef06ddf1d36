package org.geoquilt.bench.atlas;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * The small loads and the corrections of Peak. A load's rows follow from its number, and a
 * correction's effect from its row's id. So the rows in a server tell which loads and corrections
 * it has had, and a run can go on where an earlier one ended.
 */
public record Feed(Atlas atlas) {
  /** Each load has a block of so many ids, of which it uses about 100. */
  public static final int IDS_PER_LOAD = 128;

  /** The first so many rows of a load may be corrected, each at most once. */
  public static final int CORRECTABLE_PER_LOAD = 4;

  /** An update adds this to a sighting's individuals, so that a repeated update shows. */
  public static final int ADDED_INDIVIDUALS = 1000;

  /** So many old rows may be corrected, which lasts for three hours of Peak. */
  private static final int CORRECTABLE_OLD_ROWS = 1 << 16;

  private static final int FEWEST_ROWS = 80;
  private static final int MOST_ROWS = 120;

  /** A thinner load would lack some of its correctable rows. */
  static final int MOST_THINNING = FEWEST_ROWS / CORRECTABLE_PER_LOAD;

  /** A load in one place lies within so many degrees of its centre, about 500 m. */
  private static final double PLACE_RADIUS = 0.005;

  /** The sightings of a load. Loads with even numbers lie in one place, the others anywhere. */
  public List<Sighting> sightings(int load) {
    SplitMix64 random = atlas.random(Land.Stream.FEED, load);
    long drawn = (FEWEST_ROWS + random.below(MOST_ROWS - FEWEST_ROWS + 1)) / atlas.feedThinning();
    // If corrections could delete every row, the load would look as if it had never been stored.
    long count = Math.max(drawn, CORRECTABLE_PER_LOAD + 1);
    Sighting centre = atlas.sighting(firstId(load));
    List<Sighting> rows = new ArrayList<>();
    for (long id = centre.id(); id < centre.id() + count; id++) {
      Sighting row = atlas.sighting(id);
      if (load % 2 == 0) {
        double x = centre.x() + random.between(-PLACE_RADIUS, PLACE_RADIUS);
        double y = centre.y() + random.between(-PLACE_RADIUS, PLACE_RADIUS);
        row = new Sighting(id, row.species(), row.day(), row.individuals(), x, y);
      }
      rows.add(row);
    }
    return rows;
  }

  /** Half of the loads of either spread are sent by {@code COPY}, and half by {@code INSERT}. */
  public static boolean isCopied(int load) {
    return load % 4 < 2;
  }

  /**
   * The id of the burn that a load adds too. Four of forty have one: one of each kind of load. A
   * thinned feed keeps only some of those.
   */
  public OptionalLong burnId(int load) {
    return load % 40 % 11 == 0 && new SplitMix64(load).next() % atlas.feedThinning() == 0
        ? OptionalLong.of(atlas.firstFeedId(AtlasTable.BURNS) + load)
        : OptionalLong.empty();
  }

  /** The first of a load's block of sightings' ids. */
  public long firstId(int load) {
    return atlas.firstFeedId(AtlasTable.SIGHTINGS) + (long) load * IDS_PER_LOAD;
  }

  /** The load that has the row with this id, or -1 for a row that is not the feed's. */
  public int loadOf(AtlasTable table, long id) {
    long offset = id - atlas.firstFeedId(table);
    return offset < 0 ? -1 : (int) (table == AtlasTable.BURNS ? offset : offset / IDS_PER_LOAD);
  }

  /** A sighting of the feed or of the first load, before any correction. */
  public Sighting original(long id) {
    int load = loadOf(AtlasTable.SIGHTINGS, id);
    return load < 0 ? atlas.sighting(id) : sightings(load).get((int) (id - firstId(load)));
  }

  /** The old rows that may be corrected are those whose ids are multiples of this. */
  public long oldRowStride() {
    return atlas.ids(AtlasTable.SIGHTINGS) / CORRECTABLE_OLD_ROWS;
  }

  public long drawOldRow(RandomGenerator random) {
    return oldRowStride() * random.nextInt(CORRECTABLE_OLD_ROWS);
  }

  /** The id after the last old row that may be corrected. */
  public long oldRowLimit() {
    return oldRowStride() * CORRECTABLE_OLD_ROWS;
  }

  /** Whether a row's correction is a {@code DELETE}, as half are. Otherwise it is an update. */
  public static boolean isDeletion(long id) {
    return new SplitMix64(id).next() < 0;
  }

  /** A sighting after its correction, or null if that deletes it. */
  public static Sighting corrected(Sighting row) {
    return isDeletion(row.id()) ? null : row.withIndividuals(row.individuals() + ADDED_INDIVIDUALS);
  }
}
