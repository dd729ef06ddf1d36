package org.geoquilt.bench.atlas;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.geoquilt.bench.atlas.Land.CELL;
import static org.geoquilt.bench.atlas.Land.SOUTH;
import static org.geoquilt.bench.atlas.Land.WEST;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Land.Stream;
import org.geoquilt.bench.atlas.Outlines.Disc;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/**
 * The Atlas data. Scale 1 is production: 4e9 sightings, about 60e6 parcels, 2e6 burns and 3e5
 * reserves. The map shrinks with the scale, so density and join selectivity stay the same. Any row
 * can be made alone, by any thread; ids past the last are the sightings and burns that arrive
 * later.
 */
public final class Atlas {
  /** The first day of the data. Days are counted from it. */
  public static final LocalDate EPOCH = LocalDate.of(2017, 1, 1);

  /** A city cell holds LOTS x LOTS parcels. */
  private static final int LOTS = 18;

  private static final int SPECIES = 2_000;
  private static final int RIVERS = 8;
  private static final int DAYS = 3_652;
  private static final List<String> RURAL_USES =
      List.of("forest", "forest", "range", "crop", "crop", "wetland");
  private static final List<String> URBAN_USES =
      List.of("residential", "residential", "commercial", "park");
  private static final List<String> CATEGORIES =
      List.of("Ia", "II", "IV", "IV", "V", "V", "V", "VI");

  /** A parcel's corners and the middles of its sides, in half sides from its first corner. */
  private static final int[] PARCEL_STEPS = {0, 0, 1, 0, 2, 0, 2, 1, 2, 2, 1, 2, 0, 2, 0, 1};

  /** How far a parcel's vertex is moved at most, in half sides. */
  private static final double JITTER = 0.24;

  private static final int IDS_PER_WRITE = 1024;

  /** Every {@code step}-th id from {@code first} up to, and without, {@code end}. */
  public record Ids(long first, long end, long step) {}

  /** A block of a grid's squares, by the numbers of its outermost columns and rows. */
  private record Squares(int west, int east, int south, int north) {
    /** Those that may meet a box once their vertices are moved and rounded. */
    static Squares near(Envelope box, double side) {
      double reach = JITTER / 2 + 0.001;
      return new Squares(
          (int) Math.floor((box.getMinX() - WEST) / side - reach),
          (int) Math.floor((box.getMaxX() - WEST) / side + reach),
          (int) Math.floor((box.getMinY() - SOUTH) / side - reach),
          (int) Math.floor((box.getMaxY() - SOUTH) / side + reach));
    }
  }

  private final Land land;

  /** Where each reserve lies, by its id. A quarter of the sightings are placed by these. */
  private final Supplier<Disc[]> reserveDiscs = Suppliers.memoize(this::allReserveDiscs);

  private final int feedThinning;

  public Atlas(double scale, long seed) {
    this(scale, seed, 1);
  }

  /** Creates an Atlas whose {@link Feed} has so many times fewer rows in each load. */
  public Atlas(double scale, long seed, int feedThinning) {
    if (feedThinning < 1 || feedThinning > Feed.MOST_THINNING) {
      throw new IllegalArgumentException("--feed-thinning must be from 1 to " + Feed.MOST_THINNING);
    }
    this.feedThinning = feedThinning;
    if (!(scale >= 1e-4 && scale <= 4)) {
      throw new IllegalArgumentException("the scale must be from 0.0001 to 4");
    }
    land = new Land(scale, seed);
  }

  SplitMix64 random(Stream stream, long index) {
    return land.random(stream, index);
  }

  public int feedThinning() {
    return feedThinning;
  }

  public long seed() {
    return land.seed;
  }

  public double scale() {
    return land.scale;
  }

  /** How many ids the table has, from 0. Each has a row, but for a few among the parcels. */
  public long ids(AtlasTable table) {
    return switch (table) {
      case SIGHTINGS -> Math.round(4e9 * land.scale);
      case PARCELS -> land.cells() + (long) land.cityCells() * LOTS * LOTS;
      case BURNS -> Math.round(2e6 * land.scale);
      case RESERVES -> Math.round(3e5 * land.scale);
    };
  }

  /** The ids from here on are the {@link Feed}'s. Late loads use those below. */
  public long firstFeedId(AtlasTable table) {
    return 16 * ids(table);
  }

  /** One of some equal parts of a table, counted from 0. */
  public Ids ids(AtlasTable table, long part, long parts) {
    return new Ids(ids(table) * part / parts, ids(table) * (part + 1) / parts, 1);
  }

  /** The geometry of the row with this id, if there is one. */
  public Optional<Geometry> geometry(AtlasTable table, long id) {
    return Optional.ofNullable(row(table, id)).map(AtlasRow::geometry);
  }

  /**
   * Writes one of {@code parts} equal runs of ids as CSV, with a header and hex EWKB geometry.
   *
   * @param progress told how many more ids are done
   */
  public void writeCsv(
      AtlasTable table, long part, long parts, OutputStream out, LongConsumer progress)
      throws IOException {
    writeCsv(table, ids(table, part, parts), out, progress);
  }

  /** The same, for any ids. */
  public void writeCsv(AtlasTable table, Ids ids, OutputStream out, LongConsumer progress)
      throws IOException {
    out.write((table.header() + "\n").getBytes(US_ASCII));
    for (long first = ids.first; first < ids.end; first += IDS_PER_WRITE * ids.step) {
      long count = Math.min(IDS_PER_WRITE * ids.step, ids.end - first);
      out.write(lines(table, new Ids(first, first + count, ids.step)));
      progress.accept(count);
    }
  }

  /** Returns the rows of a few ids as CSV, without a header. */
  public byte[] lines(AtlasTable table, Ids ids) {
    StringBuilder lines = new StringBuilder();
    for (long id = ids.first; id < ids.end; id += ids.step) {
      AtlasRow row = row(table, id);
      if (row != null) {
        lines.append(row.csv()).append('\n');
      }
    }
    return lines.toString().getBytes(US_ASCII);
  }

  /** The row with this id, or null. */
  public AtlasRow row(AtlasTable table, long id) {
    return switch (table) {
      case SIGHTINGS -> sighting(id).row();
      case PARCELS -> parcel(id);
      case BURNS -> burn(id);
      case RESERVES -> reserve(id);
    };
  }

  /** The sighting with this id, without the cost of making its text. */
  public Sighting sighting(long id) {
    SplitMix64 random = land.random(Stream.SIGHTING, id);
    AtlasShape.Point place = sightingPlace(random);
    return new Sighting(
        id,
        (int) random.zipf(SPECIES),
        (int) random.below(DAYS),
        (int) random.zipf(200),
        place.x(),
        place.y());
  }

  /** The box that the parcels cover. Some sightings, burns and reserves reach beyond it. */
  public Envelope bounds() {
    return new Envelope(WEST, WEST + land.width, SOUTH, SOUTH + land.height);
  }

  /** All parcels that meet a box, and a few of their neighbours. */
  public List<AtlasRow> parcelsNear(Envelope box) {
    List<AtlasRow> parcels = new ArrayList<>();
    Squares cells = Squares.near(box, CELL);
    for (int row = Math.max(0, cells.south); row <= Math.min(cells.north, land.rows - 1); row++) {
      for (int column = Math.max(0, cells.west);
          column <= Math.min(cells.east, land.columns - 1);
          column++) {
        int cell = row * land.columns + column;
        if (land.isUrban(cell)) {
          addLots(cell, Squares.near(box, CELL / LOTS), parcels);
        } else {
          parcels.add(parcel(cell));
        }
      }
    }
    return parcels;
  }

  private void addLots(int cell, Squares lots, List<AtlasRow> parcels) {
    long firstId = land.cells() + (long) land.cityIndex(cell) * LOTS * LOTS;
    int west = cell % land.columns * LOTS;
    int south = cell / land.columns * LOTS;
    for (int up = Math.max(0, lots.south - south); up < LOTS && south + up <= lots.north; up++) {
      for (int across = Math.max(0, lots.west - west);
          across < LOTS && west + across <= lots.east;
          across++) {
        parcels.add(parcel(firstId + (long) up * LOTS + across));
      }
    }
  }

  /** 40% in cities (a tenth of those on a few exact spots), 25% by reserves, the rest anywhere. */
  private AtlasShape.Point sightingPlace(SplitMix64 random) {
    double kind = random.unit();
    if (kind < 0.40) {
      SplitMix64 place = kind < 0.04 ? land.random(Stream.HOTSPOT, random.zipf(1_000)) : random;
      int cell = land.cityCell((int) place.below(land.cityCells()));
      int row = cell / land.columns;
      return new AtlasShape.Point(
          WEST + (cell % land.columns + place.unit()) * CELL, SOUTH + (row + place.unit()) * CELL);
    }
    if (kind < 0.65) {
      Disc reserve = reserveDiscs.get()[(int) random.below(ids(AtlasTable.RESERVES))];
      return new AtlasShape.Point(
          reserve.x() + reserve.radius() * random.between(-1, 1),
          reserve.y() + reserve.radius() * random.between(-1, 1));
    }
    return new AtlasShape.Point(
        WEST + land.width * random.unit(), SOUTH + land.height * random.unit());
  }

  /** A cell of the grid, or a lot of a city cell; null for the id of the city cell itself. */
  private AtlasRow parcel(long id) {
    long lot = id - land.cells();
    AtlasShape shape;
    if (lot >= 0) {
      int cell = land.cityCell((int) (lot / (LOTS * LOTS)));
      long column = (long) (cell % land.columns) * LOTS + lot % LOTS;
      long row = (long) (cell / land.columns) * LOTS + lot / LOTS % LOTS;
      shape = jitteredSquare(Stream.LOT, CELL / LOTS, column, row);
    } else if (land.isUrban((int) id)) {
      return null;
    } else {
      shape = jitteredSquare(Stream.CORNER, CELL, id % land.columns, id / land.columns);
    }
    SplitMix64 random = land.random(Stream.PARCEL, id);
    String use = random.oneOf(lot < 0 ? RURAL_USES : URBAN_USES);
    return new AtlasRow(id, use + "," + Math.round(random.logNormal(2e5, 1)), shape);
  }

  /** Each vertex is moved by its own random numbers, so neighbours share their edges exactly. */
  private AtlasShape jitteredSquare(Stream stream, double side, long column, long row) {
    double[] ring = new double[PARCEL_STEPS.length];
    for (int i = 0; i < ring.length; i += 2) {
      long across = 2 * column + PARCEL_STEPS[i];
      long up = 2 * row + PARCEL_STEPS[i + 1];
      SplitMix64 vertex = land.random(stream, (across << 32) | up);
      ring[i] = WEST + side / 2 * (across + vertex.between(-JITTER, JITTER));
      ring[i + 1] = SOUTH + side / 2 * (up + vertex.between(-JITTER, JITTER));
    }
    return new AtlasShape.Polygon(List.of(ring));
  }

  private AtlasRow burn(long id) {
    SplitMix64 random = land.random(Stream.BURN, id);
    Disc disc = burnDisc(random);
    LocalDate day = EPOCH.plusDays(random.below(DAYS));
    return new AtlasRow(id, day + "," + (1 + random.below(4)), Outlines.blob(disc, random));
  }

  /**
   * The day of the burn with this id, counted from {@link #EPOCH}, without the cost of its outline.
   */
  public int dayOfBurn(long id) {
    SplitMix64 random = land.random(Stream.BURN, id);
    Disc _ = burnDisc(random);
    return (int) random.below(DAYS);
  }

  /** 80% of the burns fall in fire-prone zones, where they lie many deep. */
  private Disc burnDisc(SplitMix64 random) {
    double x = WEST + land.width * random.unit();
    double y = SOUTH + land.height * random.unit();
    if (random.unit() < 0.8) {
      SplitMix64 zone =
          land.random(Stream.ZONE, random.below(Math.max(1, Math.round(800 * land.scale))));
      x = WEST + land.width * zone.between(0.05, 0.95) + random.between(-0.072, 0.072);
      y = SOUTH + land.height * zone.between(0.05, 0.95) + random.between(-0.072, 0.072);
    }
    return new Disc(x, y, Math.min(0.3, random.logNormal(0.004, 0.9)));
  }

  /** The first reserves are giants: one coast and a few rivers, each across the whole map. */
  private AtlasRow reserve(long id) {
    if (id == 0) {
      return new AtlasRow(id, "Coast,coast", Outlines.coast(land));
    }
    if (id <= RIVERS) {
      return new AtlasRow(id, "River " + id + ",river", Outlines.river(land, id));
    }
    SplitMix64 random = land.random(Stream.RESERVE, id);
    Disc disc = reserveDisc(random);
    return new AtlasRow(
        id, "Reserve " + id + "," + random.oneOf(CATEGORIES), Outlines.blob(disc, random));
  }

  private Disc[] allReserveDiscs() {
    return LongStream.range(0, ids(AtlasTable.RESERVES))
        .mapToObj(id -> reserveDisc(land.random(Stream.RESERVE, id)))
        .toArray(Disc[]::new);
  }

  private Disc reserveDisc(SplitMix64 random) {
    return new Disc(
        WEST + land.width * random.unit(),
        SOUTH + land.height * random.unit(),
        Math.min(0.6, random.logNormal(0.006, 1.0)));
  }
}
