package org.geoquilt.peers.changes;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.peers.changes.RandomValues.Field;
import org.geoquilt.session.SqlClient;

/** A connection to one of the two systems. */
record Side(SqlClient analyst) {
  private static final String COLUMNS =
      """
      SELECT c.relname, a.attname, format_type(a.atttypid, a.atttypmod)
      FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0
        AND NOT a.attisdropped AND a.attname <> 'sid'
      WHERE c.relname ~ '^[tvm][0-9]$' ORDER BY 1, a.attnum""";

  /** A count of rows if the state is null, and otherwise an error. */
  record Outcome(String state, String text) {
    boolean failed() {
      return state != null;
    }

    boolean is(String code) {
      return code.equals(state);
    }
  }

  Outcome run(String sql) {
    try (Statement statement = analyst.connection().createStatement()) {
      if (sql.startsWith("COPY")) {
        String[] parts = sql.split("\n", 2);
        return new Outcome(
            null, "" + analyst.copying().copyIn(parts[0], new StringReader(parts[1])));
      }
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      return new Outcome(null, "" + statement.getUpdateCount());
    } catch (SQLException e) {
      return new Outcome(e.getSQLState(), e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<String, List<Field>> relations() throws SQLException {
    Map<String, List<Field>> relations = new TreeMap<>();
    for (String line : analyst.run(COLUMNS)) {
      String[] row = line.split("\\|", -1);
      List<Field> fields = relations.computeIfAbsent(row[0], _ -> new ArrayList<>());
      if (!row[1].isEmpty()) {
        fields.add(new Field(row[1].equals("text") ? "\"text\"" : row[1], row[2]));
      }
    }
    return relations;
  }

  /**
   * Each relation's columns and rows, and what a join finds of them in tiles besides their homes.
   *
   * @param inBlock whether to skip views, which may be unreadable: the error would end the block
   */
  List<String> contents(boolean inBlock) throws SQLException {
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, List<Field>> relation : relations().entrySet()) {
      String name = relation.getKey();
      lines.add(relation.toString());
      String row =
          relation.getValue().stream()
              .map(
                  field ->
                      (field.isShape() ? ", md5(ST_AsEWKB(%s))" : ", %1$s, %1$s IS NULL")
                          .formatted(field.name()))
              .collect(joining());
      if (name.startsWith("t") || (!inBlock && isReadable(name))) {
        lines.addAll(sorted("SELECT '" + name + "'" + row + " FROM " + name));
        for (Field shape : relation.getValue().stream().filter(Field::isShape).toList()) {
          lines.addAll(
              sorted(
                  "SELECT '%1$s.%2$s', p.id, count(*) FROM %1$s x JOIN probes p ON ST_Intersects(x.%2$s, p.geom) GROUP BY p.id"
                      .formatted(name, shape.name())));
        }
      }
    }
    return lines;
  }

  private boolean isReadable(String relation) {
    return !run("SELECT count(*) FROM " + relation).is("55000");
  }

  private List<String> sorted(String query) throws SQLException {
    return analyst.run(query).stream().sorted().toList();
  }
}
