package org.geoquilt.bench.mix;

import com.google.common.collect.Maps;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasRow;
import org.geoquilt.bench.atlas.AtlasTable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * Checks an Atlas of any size by making its rows again: each table's totals, and joins in a few
 * {@link ReferenceWindow}s. Machines divide the ids among them. Rows that arrived later are left
 * out.
 */
public final class Audit {
  private static final double WINDOW_DEGREES = 0.05;

  /** More than a parcel and the largest burn, so that a chain from a window stays within it. */
  private static final double REACH_DEGREES = 1;

  private static final int GIANTS = 9;

  private final Atlas atlas;
  private final int machine;
  private final int machines;
  private final PrintStream out;
  private int wrong;
  private int rows;

  /** For one of several machines, counted from 1. */
  public Audit(Atlas atlas, int machine, int machines, PrintStream out) {
    this.atlas = atlas;
    this.machine = machine;
    this.machines = machines;
    this.out = out;
  }

  /** Returns whether the server agrees with everything. */
  public boolean run(BenchServer server, int windowCount) throws SQLException {
    List<Envelope> boxes = boxes(windowCount);
    List<AtlasRow> reserves = near(AtlasTable.RESERVES, boxes, REACH_DEGREES);
    List<AtlasRow> burns = near(AtlasTable.BURNS, boxes, WINDOW_DEGREES);
    List<AtlasRow> parcels = near(AtlasTable.PARCELS, boxes, WINDOW_DEGREES / 100);
    List<ReferenceWindow> windows =
        boxes.parallelStream()
            .map(
                box ->
                    new ReferenceWindow(box, parcels, burns, reserves, atlas.ids(AtlasTable.BURNS)))
            .toList();
    try (BenchClient client = server.connect(machine)) {
      for (AtlasTable table : AtlasTable.values()) {
        checkTotals(client, table, table == AtlasTable.SIGHTINGS ? windows : List.of());
      }
      for (ReferenceWindow window : windows) {
        String ids = idTest(AtlasTable.SIGHTINGS);
        compare(client, window.starQuery(ids), window.star());
        compare(client, window.chainQuery(ids), window.chain());
      }
    }
    out.printf(
        "4 totals and %d windows: %d rows compared, %d answers wrong%n", windowCount, rows, wrong);
    return wrong == 0;
  }

  /** By turns around a sighting, a burn's vertex and a giant's. */
  private List<Envelope> boxes(int count) {
    SplittableRandom random = new SplittableRandom(count);
    List<AtlasTable> tables = List.of(AtlasTable.SIGHTINGS, AtlasTable.BURNS, AtlasTable.RESERVES);
    List<Envelope> boxes = new ArrayList<>();
    for (int window = 0; window < count; window++) {
      AtlasTable table = tables.get(window % tables.size());
      long id = random.nextLong(table == AtlasTable.RESERVES ? GIANTS : atlas.ids(table));
      Coordinate[] vertices = atlas.geometry(table, id).orElseThrow().getCoordinates();
      Envelope box = new Envelope(vertices[random.nextInt(vertices.length)]);
      box.expandBy(WINDOW_DEGREES / 2);
      boxes.add(box);
    }
    return boxes;
  }

  private List<AtlasRow> near(AtlasTable table, List<Envelope> boxes, double degrees) {
    return LongStream.range(0, atlas.ids(table))
        .parallel()
        .mapToObj(id -> atlas.row(table, id))
        .filter(Objects::nonNull)
        .filter(
            row -> {
              Envelope reach = row.roughBounds();
              reach.expandBy(degrees);
              return boxes.stream().anyMatch(reach::intersects);
            })
        .toList();
  }

  private void checkTotals(BenchClient client, AtlasTable table, List<ReferenceWindow> windows)
      throws SQLException {
    boolean numbers = table != AtlasTable.RESERVES;
    LongAdder count = new LongAdder();
    LongAdder sum = new LongAdder();
    LongStream.range(firstId(table, machine), firstId(table, machine + 1))
        .parallel()
        .mapToObj(id -> atlas.row(table, id))
        .filter(Objects::nonNull)
        .forEach(
            row -> {
              count.increment();
              sum.add(numbers ? row.id() * Long.parseLong(row.lastAttribute()) % 1009 : row.id());
              Envelope bounds = row.roughBounds();
              windows.forEach(window -> window.offer(row, bounds));
            });
    String summed =
        switch (table) {
          case SIGHTINGS -> "id * individuals % 1009";
          case PARCELS -> "id * assessed % 1009";
          case BURNS -> "id * severity % 1009";
          case RESERVES -> "id";
        };
    String sql = "SELECT count(*), sum(%s) FROM %s s WHERE %s";
    compare(
        client,
        sql.formatted(summed, table.sqlName(), idTest(table)),
        Map.of(count.toString(), sum.sum()));
  }

  private long firstId(AtlasTable table, int ofMachine) {
    return atlas.ids(table) * (ofMachine - 1) / machines;
  }

  private String idTest(AtlasTable table) {
    return "s.id >= " + firstId(table, machine) + " AND s.id < " + firstId(table, machine + 1);
  }

  /** Each row of the answer is expected as its last column, under the others joined by bars. */
  private void compare(BenchClient client, String sql, Map<String, Long> expected)
      throws SQLException {
    List<List<String>> answer = client.rows(sql);
    Map<String, Long> given = new HashMap<>();
    for (List<String> row : answer) {
      given.put(String.join("|", row.subList(0, row.size() - 1)), Long.parseLong(row.getLast()));
    }
    rows += expected.size();
    if (answer.size() != expected.size() || !given.equals(expected)) {
      wrong++;
      out.printf("WRONG: %s%n%s%n", sql, Maps.difference(expected, given));
    }
  }
}
