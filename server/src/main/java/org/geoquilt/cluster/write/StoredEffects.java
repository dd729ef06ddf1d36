package org.geoquilt.cluster.write;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.storage.write.PartSorter;

/**
 * Compares what a load would do with what is stored, where an earlier release has committed its
 * label and kept too little to tell a retry. A row's id begins with that of its part, and a load's
 * first part has the load's, so the rows of that load, and those before it, can be found: by {@code
 * oid}, which no query with a star has.
 *
 * <p>A difference does not prove another load, since a retry may compute other values. So the error
 * is 55000, and says only that the label is committed.
 *
 * @param base the snapshot that the load has read
 * @param own the same with the load's changes
 * @param spareId of no table
 */
record StoredEffects(
    LoadRecord earlier, Snapshot base, Snapshot own, long spareId, Load.Counter counter) {
  /** A default that may give a retry another value. */
  private static final Pattern COMPUTED = Pattern.compile("(?i)\\w\"?\\s*\\(|current_|localtime");

  /**
   * @param abandons whether the load has dropped or truncated rows of its own
   * @param isCopy whether a new table is one that ALTER TABLE has made
   * @param isDerived whether a new table has its columns from a query
   * @param hasGivenSerials whether the load gives values to a table's serial column
   */
  void require(
      Collection<TableEdit> edits,
      boolean abandons,
      LongPredicate isCopy,
      LongPredicate isDerived,
      LongPredicate hasGivenSerials) {
    boolean found = false;
    // The first part, by which its rows are known, may have gone to a staging table.
    boolean stages = abandons || edits.stream().anyMatch(this::mayBeStaging);
    boolean fillsSeveral = edits.stream().filter(edit -> edit.addedRows() > 0).count() > 1;
    for (TableEdit edit : edits) {
      Table stored = base.table(edit.defined().name()).orElse(null);
      if (edit.removes() || stored == null || !RetryCheck.lasts(stored)) {
        continue;
      }
      boolean derived = isDerived.test(edit.table().id());
      requireThat(isDefinedAs(stored, edit.defined(), derived), stored, "has another definition");
      requireThat(!removesMore(edit, stored), stored, "has rows that this load would remove");
      if (edit.addedRows() > 0 && isCopy.test(edit.table().id())) {
        requireThat(hasAll(stored, edit, listed(stored, _ -> true)), stored, "has other values");
      } else if (edit.addedRows() > 0 && isOnlyCounted()) {
        boolean given = hasGivenSerials.test(edit.table().id());
        String columns = listed(stored, each -> repeats(stored, each, given));
        boolean isWitness = requireRows(stored, edit, columns);
        long left = own.table(edit.table().id()).orElseThrow().rows();
        // Only one of them has the first part, and one that it replaces has always lost rows.
        boolean isUnwitnessed = stages || (fillsSeveral && replaces(edit, left));
        if (isUnwitnessed && !isWitness && left > 0) {
          requireThat(hasAll(stored, edit, columns), stored, "lacks rows of this load");
        }
        found |= isWitness;
      }
    }
    if (isOnlyCounted() && earlier.rows() > 0 && !found) {
      requireNoRowsElsewhere(edits);
    }
  }

  /** Earlier releases gave fewer of a query's columns their modifiers, and none a collation. */
  private static boolean isDefinedAs(Table stored, Table defined, boolean derived) {
    return stored
            .withUsualSequence()
            .bindingRules()
            .equals(defined.withUsualSequence().bindingRules())
        && stored.columns().size() == defined.columns().size()
        && Streams.zip(
                stored.columns().stream(),
                defined.columns().stream(),
                (old, column) ->
                    old.withCollation(column.collated()).equals(column)
                        || (old.withCollation(column.collated()).equals(unmodified(column))
                            && derived))
            .allMatch(same -> same);
  }

  private static Column unmodified(Column column) {
    return new Column(
        column.name(),
        column.type(),
        List.of(),
        column.notNull(),
        column.serial(),
        column.tiling(),
        column.collated());
  }

  private static boolean replaces(TableEdit edit, long rowsLeft) {
    return rowsLeft <= edit.addedRows();
  }

  private boolean mayBeStaging(TableEdit edit) {
    return (!RetryCheck.lasts(edit.defined()) && edit.addedRows() > 0)
        || own.table(edit.table().id()).filter(left -> left.rows() == 0).isPresent();
  }

  /** Release 0.1 kept nothing else. Later ones kept a digest of the rows' statements. */
  private boolean isOnlyCounted() {
    return earlier.signature().isEmpty();
  }

  /** What the first attempt would have removed; or anything, if it has no rows to be known by. */
  private boolean removesMore(TableEdit edit, Table stored) {
    boolean deletes = isOnlyCounted() && edit.added().stream().anyMatch(Part::tombstones);
    if (!deletes && edit.kind() != TableEdit.Kind.TRUNCATE) {
      return false;
    }
    Table left = own.table(edit.table().id()).orElseThrow();
    String older = "SELECT count(1) FROM stored WHERE oid < " + firstId(earlier.id());
    return (isOnlyCounted() && earlier.rows() == 0)
        ? left.rows() < stored.rows()
        : count(older, left) < count(older, stored);
  }

  /** Returns whether the table shows that the earlier load wrote to it. */
  private boolean requireRows(Table stored, TableEdit edit, String columns) {
    // Tombstones may have been its first part. The next id is then its own, on a quiet cluster.
    boolean deletes = edit.added().stream().anyMatch(Part::tombstones);
    String earlierRows = rowsOfParts(deletes ? 2 : 1);
    Table witness = deletes ? stored : withDeletedRows(stored);
    long left = count("SELECT count(1) FROM " + earlierRows, witness);
    // A copy keeps the ids, but maybe not the values.
    if (left > 0 && stored.id() == RetryCheck.first(stored)) {
      requireThat(
          areAmong(earlierRows, "sent", columns, witness, edit),
          stored,
          "got other rows from the first attempt");
    }
    // Whoever sends rows to an empty table may well mean to fill it again.
    boolean fills = stored.rows() == 0 && own.table(edit.table().id()).orElseThrow().rows() > 0;
    requireThat(left > 0 || !fills, stored, "is empty, with no rows left to compare");
    // If this is a retry, the first attempt's truncation is counted too, and took none of its rows.
    int ownDeletions = edit.kind() == TableEdit.Kind.TRUNCATE && !deletes ? 1 : 0;
    boolean hasLostNone = stored.id() < earlier.id() && stored.deletions() <= ownDeletions;
    // Unlike a replacement of all rows, such a change is seldom sent again after the next one.
    boolean changesSome = deletes && own.table(stored.id()).orElseThrow().rows() > edit.addedRows();
    if ((hasLostNone || changesSome) && left < edit.addedRows()) {
      requireThat(hasAll(stored, edit, columns), stored, "lacks rows of this load");
    }
    return left > 0;
  }

  private void requireNoRowsElsewhere(Collection<TableEdit> edits) {
    for (Table table : base.tables()) {
      if (!table.parts().isEmpty()
          && edits.stream().noneMatch(edit -> edit.table().id() == table.id())
          && RetryCheck.lasts(table)) {
        requireThat(
            count("SELECT count(1) FROM " + rowsOfParts(1), withDeletedRows(table)) == 0,
            table,
            "got the rows of the first attempt");
      }
    }
  }

  /** They stay in their parts until a merge. */
  private static Table withDeletedRows(Table table) {
    return table.withParts(table.parts().stream().filter(part -> !part.tombstones()).toList());
  }

  /** Those of so many parts, from the earlier load's first on. */
  private String rowsOfParts(int count) {
    return "stored WHERE oid >= "
        + firstId(earlier.id())
        + " AND oid < "
        + firstId(earlier.id() + count);
  }

  static long firstId(long part) {
    return part << PartSorter.ORDINAL_BITS;
  }

  private boolean hasAll(Table stored, TableEdit edit, String columns) {
    return areAmong("sent", "stored", columns, stored, edit);
  }

  private boolean areAmong(String some, String all, String columns, Table stored, TableEdit edit) {
    List<Part> added = edit.added().stream().filter(part -> !part.tombstones()).toList();
    Table sent = new Table(spareId, "sent", numbered(stored), added);
    String others =
        "SELECT " + columns + " FROM " + some + " EXCEPT ALL SELECT " + columns + " FROM " + all;
    return counter.count(
            "SELECT count(1) FROM (" + others + ") others", with(stored).withTable(sent))
        == 0;
  }

  private long count(String sql, Table stored) {
    return counter.count(sql, with(stored));
  }

  private Snapshot with(Table stored) {
    Table plain = new Table(stored.id(), "stored", numbered(stored), stored.parts());
    return new Snapshot(own.version(), List.of(plain), own.layout());
  }

  /** Named by their positions, so that none hides the row's id. */
  static List<Column> numbered(Table table) {
    List<Column> columns = table.columns();
    return IntStream.range(0, columns.size())
        .mapToObj(
            at ->
                new Column("c" + at, columns.get(at).type(), columns.get(at).modifiers(), false)
                    .chosenForTiling(at == Column.tiledAmong(columns)))
        .toList();
  }

  /** As text, since values that are equal need not be the same. */
  private static String listed(Table table, Predicate<Column> wanted) {
    return IntStream.range(0, table.columns().size())
        .filter(at -> wanted.test(table.columns().get(at)))
        .mapToObj(at -> ", c" + at + "::text")
        .collect(joining("", "0", ""));
  }

  /** Whether the table leaves it to the client what the column gets. */
  private static boolean repeats(Table table, Column column, boolean hasGivenSerials) {
    return (hasGivenSerials || !column.serial())
        && !table.generates(column.name())
        && table.rules(TableRule.Default.class).stream()
            .noneMatch(
                rule ->
                    rule.column().equals(column.name()) && COMPUTED.matcher(rule.value()).find());
  }

  private void requireThat(boolean holds, Table table, String otherwise) {
    if (!holds) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "load \"%s\" is already committed, by an earlier release, and this may be another: \"%s\" %s"
              .formatted(earlier.label(), table.name(), otherwise),
          "Nothing was changed. If this is a retry, its first attempt is stored. If not, give it a label of its own.",
          null);
    }
  }
}
