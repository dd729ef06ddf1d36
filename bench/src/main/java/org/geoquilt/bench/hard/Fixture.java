package org.geoquilt.bench.hard;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.geoquilt.bench.mix.BenchClient;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.io.WKBWriter;

/** One case's tables, each {@code (id, geom)}. Closing it drops them. */
final class Fixture implements AutoCloseable {
  static final GeometryFactory FACTORY = new GeometryFactory();

  private final BenchClient client;
  private final List<String> tables = new ArrayList<>();

  Fixture(BenchClient client) {
    this.client = client;
  }

  /** One load, with ids from zero. The first for a table replaces any table of that name. */
  void load(String table, int rows, IntFunction<Geometry> shapes) throws SQLException, IOException {
    if (!tables.contains(table)) {
      client.execute("DROP TABLE IF EXISTS " + table);
      client.execute("CREATE TABLE " + table + " (id integer, geom geometry)");
      tables.add(table);
    }
    WKBWriter binary = new WKBWriter();
    String copy = "COPY " + table + " FROM STDIN CSV";
    try (Writer out = new BufferedWriter(new OutputStreamWriter(client.copyIn(copy), US_ASCII))) {
      for (int id = 0; id < rows; id++) {
        out.write(id + "," + WKBWriter.toHex(binary.write(shapes.apply(id))) + "\n");
      }
    }
  }

  void load(String table, List<Geometry> shapes) throws SQLException, IOException {
    load(table, shapes.size(), shapes::get);
  }

  static Geometry square(double x, double y, double side) {
    return FACTORY.toGeometry(new Envelope(x, x + side, y, y + side));
  }

  @Override
  public void close() throws SQLException {
    for (String table : tables) {
      client.execute("DROP TABLE " + table);
    }
  }
}
