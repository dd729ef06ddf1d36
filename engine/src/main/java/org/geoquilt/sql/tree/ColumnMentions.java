package org.geoquilt.sql.tree;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;

/** Records which table each column name in a query's text resolves to, if it is asked to. */
public final class ColumnMentions {
  /**
   * The tokens from {@code start} up to {@code end} name a column of a table.
   *
   * @param table is the {@link TableName#key} of that table
   * @param column is null for the whole row, and for a star
   */
  public record Mention(int start, int end, String table, String column) {}

  /** An item of a select list that has no alias, and the name that it gets by default. */
  public record Heading(int start, int end, String name) {}

  private record Span(int start, int end) {}

  private final IdentityHashMap<SqlIdentifier, Span> written = new IdentityHashMap<>(0);
  private final Map<Integer, Mention> resolved = new TreeMap<>();
  private final Map<Integer, Heading> headings = new TreeMap<>();
  private boolean recording;

  /** Must be called before the query is parsed. */
  public void startRecording() {
    recording = true;
  }

  /** Says where the parser found the name, and returns it. */
  public SqlIdentifier noteWritten(SqlIdentifier name, int start, int end) {
    if (recording) {
      written.put(name, new Span(start, end));
    }
    return name;
  }

  public void noteHeading(int start, int end, String name) {
    if (recording) {
      headings.put(end, new Heading(start, end, name));
    }
  }

  /** Returns the item without an alias that ends before the token at this position, if any. */
  public Optional<Heading> headingBefore(int end) {
    return Optional.ofNullable(headings.get(end));
  }

  public boolean isRecorded(SqlIdentifier name) {
    return written.containsKey(name);
  }

  public void noteResolved(SqlIdentifier name, String table, String column) {
    Span span = written.get(name);
    resolved.put(span.start(), new Mention(span.start(), span.end(), table, column));
  }

  /** Returns the mentions of one table in the order of the text. */
  public List<Mention> of(TableName table) {
    return resolved.values().stream().filter(each -> each.table().equals(table.key())).toList();
  }
}
