package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** One layer of a GeoPackage, which is an SQLite database whose shapes are WKB after a header. */
final class GeoPackageInput {
  static final String MAGIC = "SQLite format 3\0";
  private static final String LAYERS =
      """
      SELECT c.table_name, g.column_name, s.organization, s.organization_coordsys_id, s.definition, g.srs_id = -1
      FROM gpkg_contents c LEFT JOIN gpkg_geometry_columns g ON g.table_name = c.table_name COLLATE NOCASE
      LEFT JOIN gpkg_spatial_ref_sys s ON s.srs_id = g.srs_id AND s.srs_id > 0
      WHERE c.data_type IN ('features', 'attributes') ORDER BY 1""";
  private static final int HEADER_BYTES = 8;

  /** How many numbers a shape's header has for each code of its envelope. */
  private static final List<Integer> ENVELOPE_NUMBERS = List.of(0, 4, 6, 6, 8);

  /** A table of attributes has null for its geometry, and so has an undefined system's text. */
  private record Contents(
      String table, String geometry, String code, String definition, boolean isLocalGrid) {}

  private GeoPackageInput() {}

  static void read(Path path, InputOptions hints, RowVisitor visitor) throws IOException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(true);
    try (Connection database = config.createConnection("jdbc:sqlite:" + path.toUri());
        Statement statement = database.createStatement()) {
      Contents layer = choose(layers(statement), hints.layer());
      try (ResultSet rows =
          statement.executeQuery("SELECT * FROM \"" + layer.table.replace("\"", "\"\"") + '"')) {
        features(rows, layer, srid(layer, hints), visitor);
      }
    } catch (SQLException e) {
      if (e instanceof SQLiteException failure
          && failure.getResultCode() == SQLiteErrorCode.SQLITE_READONLY_ROLLBACK) {
        throw new IOException(
            "its journal holds an unfinished change; open it once in QGIS or sqlite3 to undo that",
            e);
      }
      throw new IOException("it cannot be read as a GeoPackage: " + e.getMessage(), e);
    }
  }

  private static List<Contents> layers(Statement statement) throws SQLException {
    List<Contents> layers = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(LAYERS)) {
      while (rows.next()) {
        String code = rows.getString(3) + ":" + rows.getString(4);
        layers.add(
            new Contents(
                rows.getString(1), rows.getString(2), code, rows.getString(5), rows.getBoolean(6)));
      }
    }
    return layers;
  }

  /** QGIS keeps its styles in a table of attributes, which is no layer of the user's. */
  private static Contents choose(List<Contents> layers, String wanted) {
    checkArgument(!layers.isEmpty(), "it has no layer of features or attributes");
    List<Contents> matching =
        layers.stream()
            .filter(
                layer ->
                    wanted == null
                        ? !layer.table.equals("layer_styles")
                        : layer.table.equalsIgnoreCase(wanted))
            .toList();
    checkArgument(
        matching.size() == 1,
        "its layers are %s; choose one with --layer",
        layers.stream().map(Contents::table).toList());
    return matching.getFirst();
  }

  private static int srid(Contents layer, InputOptions hints) {
    checkArgument(
        !layer.isLocalGrid || hints.srid() != null,
        "its system is an undefined Cartesian one; give --from-srid, or --from-srid 0 --srid 0 to keep the numbers");
    if (layer.definition == null || layer.definition.contains("\"Undefined SRS\"")) {
      return hints.sridOrLonLat();
    }
    return layer.code.matches("(?i)(EPSG|ESRI):.*")
        ? hints.sridOf(layer.code, layer.definition)
        : hints.sridOfDefinition(layer.definition);
  }

  private static void features(ResultSet rows, Contents layer, int srid, RowVisitor visitor)
      throws SQLException {
    ResultSetMetaData columns = rows.getMetaData();
    int width = columns.getColumnCount();
    int geometry = layer.geometry == null ? 0 : rows.findColumn(layer.geometry);
    List<Column> fields = new ArrayList<>();
    for (int at = 1; at <= width; at++) {
      if (at != geometry) {
        fields.add(new Column(columns.getColumnName(at), typeOf(columns.getColumnTypeName(at))));
      }
    }
    visitor.heading(new Heading(fields, List.of(), geometry > 0, null, layer.geometry, null));
    for (long count = 1; rows.next(); count++) {
      List<Object> stored = new ArrayList<>(width);
      for (int at = 1; at <= width; at++) {
        if (at != geometry) {
          stored.add(value(rows, at, fields.get(stored.size()).type()));
        }
      }
      byte[] blob = geometry == 0 ? null : rows.getBytes(geometry);
      List<String> values = Lists.transform(stored, GeoPackageInput::text);
      visitor.row(
          new InputRow(
              "feature " + count,
              values,
              () -> blob == null ? null : shape(blob, srid),
              _ -> srid,
              values::toString));
    }
  }

  /** SQLite stores every fraction in eight bytes. A time may or may not have a zone. */
  private static Type typeOf(String declared) {
    return switch (declared) {
      case "BOOLEAN" -> Type.BOOLEAN;
      case "TINYINT", "SMALLINT", "MEDIUMINT" -> Type.INTEGER;
      case "INT", "INTEGER" -> Type.BIGINT;
      case "FLOAT", "DOUBLE", "REAL" -> Type.DOUBLE;
      case "TEXT", "VARCHAR" -> Type.TEXT;
      case "BLOB" -> Type.BYTEA;
      case "DATE" -> Type.DATE;
      default -> Type.UNKNOWN;
    };
  }

  /** Text is decoded here, since the driver would replace bad bytes without a word. */
  private static Object value(ResultSet rows, int at, Type type) throws SQLException {
    if (type != Type.TEXT) {
      return rows.getObject(at);
    }
    String text = rows.getString(at);
    return text != null && text.indexOf('\uFFFD') >= 0 ? FieldText.decode(rows.getBytes(at)) : text;
  }

  private static String text(Object value) {
    return switch (value) {
      case null -> null;
      case byte[] bytes -> TextFormat.print(Type.BYTEA, bytes);
      default -> FieldText.of(value);
    };
  }

  private static Geometry shape(byte[] blob, int srid) {
    boolean hasHeader = blob.length > HEADER_BYTES && blob[0] == 'G' && blob[1] == 'P';
    int envelope = hasHeader ? (blob[3] >> 1) & 7 : ENVELOPE_NUMBERS.size();
    if (envelope >= ENVELOPE_NUMBERS.size()) {
      throw InputRow.bad("its geometry has no GeoPackage header");
    }
    int start = Math.min(HEADER_BYTES + Double.BYTES * ENVELOPE_NUMBERS.get(envelope), blob.length);
    return Geometries.withSrid(Ewkb.read(Arrays.copyOfRange(blob, start, blob.length)), srid);
  }
}
