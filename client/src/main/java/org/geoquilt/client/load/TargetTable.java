package org.geoquilt.client.load;

import com.google.common.base.Strings;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The table that is loaded, by its {@link ListedName}. The search path plays no part. */
record TargetTable(Connection connection, String name) {
  private static final String COLUMNS =
      """
      SELECT a.attname, format_type(a.atttypid, a.atttypmod), a.attnotnull,
        pg_get_serial_sequence(quote_ident(n.nspname) || '.' || quote_ident(c.relname), a.attname) IS NOT NULL,
        a.atthasdef, col_description(c.oid, a.attnum), a.attgenerated <> ''
      FROM pg_attribute a
      JOIN pg_class c ON c.oid = a.attrelid
      JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE n.nspname = ? AND c.relname = ? AND c.relkind NOT IN ('i', 'S')
        AND a.attnum > 0 AND NOT a.attisdropped
      ORDER BY a.attnum""";
  private static final String FORMULA =
      """
      SELECT generation_expression FROM information_schema.columns
      WHERE table_schema = %s AND table_name = %s AND column_name = %s""";
  private static final String GRANTEES =
      """
      SELECT DISTINCT grantee FROM information_schema.table_privileges
      WHERE table_schema = %s AND table_name = %s AND grantee <> grantor""";
  private static final Pattern MODIFIERS = Pattern.compile("\\((.*)\\)");
  private static final String FIELD_COMMENT = "Loaded from the field: ";

  String sql() {
    return ListedName.parse(name).sql();
  }

  /** Those that take values; none if there is no such table. */
  List<Column> columns() throws SQLException {
    return describe().all();
  }

  TargetColumns describe() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(COLUMNS)) {
      ListedName parts = ListedName.parse(name);
      query.setString(1, parts.schemaOrPublic());
      query.setString(2, parts.name());
      List<Column> columns = new ArrayList<>();
      Set<String> defaulted = new HashSet<>();
      Map<String, String> fields = new LinkedHashMap<>();
      String generatedGeometry = null;
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          if (rows.getBoolean(7)) {
            boolean isFirstSpatial =
                generatedGeometry == null
                    && Column.drawnAmong(columns) < 0
                    && rows.getString(2).matches("(geometry|geography)(\\(.*\\))?");
            generatedGeometry = isFirstSpatial ? rows.getString(1) : generatedGeometry;
            continue;
          }
          columns.add(
              column(rows.getString(1), rows.getString(2), rows.getBoolean(3))
                  .numbered(rows.getBoolean(4)));
          if (rows.getBoolean(5)) {
            defaulted.add(rows.getString(1));
          }
          String comment = Strings.nullToEmpty(rows.getString(6));
          if (comment.startsWith(FIELD_COMMENT)) {
            fields.put(rows.getString(1), comment.substring(FIELD_COMMENT.length()));
          }
        }
      }
      int drawn =
          generatedGeometry == null
              ? Column.drawnAmong(columns)
              : sourceOf(generatedGeometry, columns);
      return new TargetColumns(columns, defaulted, fields, drawn);
    }
  }

  /**
   * A generated first spatial column takes no values. If its formula reads one spatial column and
   * no other, as for a centroid, a file's geometry goes there. Otherwise this returns -1, since a
   * further spatial column may mean anything.
   */
  private int sourceOf(String generated, List<Column> columns) throws SQLException {
    ListedName parts = ListedName.parse(name);
    String formula =
        String.join(
            " ",
            TextResults.values(
                connection,
                FORMULA.formatted(
                    Quoting.literal(parts.schemaOrPublic()),
                    Quoting.literal(parts.name()),
                    Quoting.literal(generated))));
    List<Column> read = columns.stream().filter(each -> mentions(formula, each.name())).toList();
    return read.size() == 1 && read.getFirst().type().isSpatial()
        ? columns.indexOf(read.getFirst())
        : -1;
  }

  private static boolean mentions(String formula, String column) {
    String spelt = Pattern.quote(column.replace("\"", "\"\""));
    return Pattern.compile("(?i)(?<![\\w:'])" + spelt + "(?![\\w('])").matcher(formula).find();
  }

  /** Notes in the comment of each named column which field it was made for. */
  void recordFields(Map<String, String> fields) throws SQLException {
    for (var field : fields.entrySet()) {
      new Statements(connection)
          .execute(
              "COMMENT ON COLUMN %s.%s IS %s"
                  .formatted(
                      sql(),
                      Quoting.name(field.getKey()),
                      Quoting.literal(FIELD_COMMENT + field.getValue())));
    }
  }

  private static Column column(String name, String written, boolean notNull) {
    String bare = MODIFIERS.matcher(written).replaceFirst("");
    Type type =
        Arrays.stream(Type.values())
            .filter(each -> each.sqlName().equals(bare))
            .findFirst()
            .orElseThrow(() -> SqlException.unsupported("loading a column of type " + written));
    Matcher modifiers = MODIFIERS.matcher(written);
    return new Column(
        name,
        type,
        modifiers.find() ? List.of(modifiers.group(1).split(",", -1)) : List.of(),
        notNull);
  }

  void create(List<Column> columns) throws SQLException {
    new Statements(connection)
        .execute(
            columns.stream()
                .map(
                    column ->
                        Quoting.name(column.name())
                            + " "
                            + written(column)
                            + (column.notNull() ? " NOT NULL" : ""))
                .collect(Collectors.joining(", ", "CREATE TABLE " + sql() + " (", ")")));
  }

  /** With the model's rules and tiled column. One that is serial cannot be copied so. */
  void createLike(TargetTable model) throws SQLException {
    String rules = model.columns().stream().anyMatch(Column::serial) ? "" : " INCLUDING ALL";
    new Statements(connection)
        .execute("CREATE TABLE %s (LIKE %s%s)".formatted(sql(), model.sql(), rules));
  }

  boolean hasRowSecurity() throws SQLException {
    return is("relrowsecurity");
  }

  boolean belongsToUser() throws SQLException {
    return is("pg_get_userbyid(relowner) = current_user");
  }

  /** Tests the table's row of pg_class. */
  private boolean is(String condition) throws SQLException {
    return new Statements(connection)
            .number(
                "SELECT count(*) FROM pg_class WHERE oid = %s::regclass AND %s"
                    .formatted(Quoting.literal(sql()), condition))
        > 0;
  }

  /**
   * Takes back what default privileges have granted, and hides all rows from readers and loaders.
   */
  void closeToOthers() throws SQLException {
    Statements statements = new Statements(connection);
    ListedName parts = ListedName.parse(name);
    for (String grantee :
        statements.texts(
            GRANTEES.formatted(
                Quoting.literal(parts.schemaOrPublic()), Quoting.literal(parts.name())))) {
      statements.execute(
          "REVOKE ALL ON %s FROM %s"
              .formatted(sql(), grantee.equals("PUBLIC") ? grantee : Quoting.name(grantee)));
    }
    alter(List.of("ENABLE ROW LEVEL SECURITY"));
  }

  static String written(Column column) {
    List<String> modifiers = column.modifiers();
    return column.type().sqlName()
        + (modifiers.isEmpty() ? "" : "(" + String.join(", ", modifiers) + ")");
  }

  void alter(List<String> actions) throws SQLException {
    if (!actions.isEmpty()) {
      new Statements(connection).execute("ALTER TABLE " + sql() + " " + String.join(", ", actions));
    }
  }

  void truncate() throws SQLException {
    new Statements(connection).execute("TRUNCATE " + sql());
  }

  /** Takes blocks of columns. */
  CopyIn copy(List<Column> columns) throws SQLException {
    String names =
        columns.stream()
            .map(column -> Quoting.name(column.name()))
            .collect(Collectors.joining(", "));
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY %s (%s) FROM STDIN (FORMAT columns)".formatted(sql(), names));
  }
}
