package org.geoquilt.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What a table's definition says beyond the names and types of its columns. */
public sealed interface TableRule {
  /** A rule that is also an {@link Index}, and so has an oid and takes a name in the schema. */
  sealed interface Indexed extends TableRule {
    /** In place of the oid, until the rule is stored. */
    long NEW = 0;

    /** Like {@link #NEW}, if the user gave no name, so that any free one will do. */
    long NEW_UNNAMED = -1;

    String name();

    long oid();

    /** The same rule under another oid and name. */
    Indexed as(long otherOid, String otherName);

    default boolean isNew() {
      return oid() == NEW || oid() == NEW_UNNAMED;
    }
  }

  /**
   * No two rows agree in all these columns, unless one of the values is NULL.
   *
   * @param constraint false if it was made by CREATE UNIQUE INDEX
   */
  record Key(String name, List<String> columns, boolean primary, boolean constraint, long oid)
      implements Indexed {
    public Key {
      columns = List.copyOf(columns);
    }

    /** A new constraint. */
    public Key(String name, List<String> columns, boolean primary) {
      this(name, columns, primary, true, NEW);
    }

    @Override
    public Key as(long otherOid, String otherName) {
      return new Key(otherName, columns, primary, constraint, otherOid);
    }

    public Key on(List<String> others) {
      return new Key(name, others, primary, constraint, oid);
    }
  }

  /**
   * An index that is not unique. It binds no row, and nothing is built for it, since every table is
   * already ordered by place.
   *
   * @param included the columns after INCLUDE
   * @param predicate the SQL after WHERE, or empty
   */
  record PlainIndex(
      String name,
      String method,
      List<Element> elements,
      List<String> included,
      String predicate,
      long oid)
      implements Indexed {
    /**
     * One column of the index.
     *
     * @param expression the SQL for a column or for a value that is computed from columns
     * @param options the SQL for its collation, operator class and order, or empty
     */
    public record Element(String expression, String options) {}

    public PlainIndex {
      elements = List.copyOf(elements);
      included = List.copyOf(included);
    }

    @Override
    public PlainIndex as(long otherOid, String otherName) {
      return new PlainIndex(otherName, method, elements, included, predicate, otherOid);
    }
  }

  /** No row makes this SQL condition false. */
  record Check(String name, String condition) implements TableRule {}

  /**
   * The SQL for a column's value where none is given.
   *
   * @param sequences the oids of the sequences that it names. The SQL has $1, $2 and so on in place
   *     of their names, and so outlasts their renaming
   */
  record Default(String column, String value, List<Long> sequences) implements TableRule {
    private static final String NEXT_VALUE = "nextval ( $1 )";

    public Default {
      sequences = List.copyOf(sequences);
    }

    public Default(String column, String value) {
      this(column, value, List.of());
    }

    /** The default of a serial or identity column. */
    public static Default nextValue(String column, long sequence) {
      return new Default(column, NEXT_VALUE, List.of(sequence));
    }

    /** The oid of the sequence, if the value is nothing but that sequence's next number. */
    public Optional<Long> drawsFrom() {
      return value.equals(NEXT_VALUE) ? sequences.stream().findFirst() : Optional.empty();
    }
  }

  /** The SQL that computes a column from the row's others. */
  record Generated(String column, String value) implements TableRule {}

  /**
   * This serial column was declared as an identity.
   *
   * @param always whether INSERT and UPDATE may give it no value. If they may, the rule binds no
   *     row
   */
  record Identity(String column, boolean always) implements TableRule {}

  /**
   * What formats 1 and 2, which had no sequences, say of a table's one serial column. An upgrade or
   * a restore puts a sequence in its place.
   *
   * @param sequence the sequence's name, or empty for the usual one
   * @param owned whether the sequence goes when the table does
   * @param counter the id of the column's counter, or 0 if that is the table's own id
   */
  record EarlierSerial(String sequence, boolean owned, long counter) implements TableRule {
    public static final EarlierSerial USUAL = new EarlierSerial("", true, 0);

    public static EarlierSerial of(List<TableRule> rules) {
      return rules.stream()
          .filter(EarlierSerial.class::isInstance)
          .map(EarlierSerial.class::cast)
          .findAny()
          .orElse(USUAL);
    }

    /**
     * A name for the sequence that is free and that SQL can write. Those formats ensured neither.
     */
    public String freeName(String table, String column, Predicate<String> taken) {
      return sequence.isEmpty() || !GeneratedNames.fits(sequence)
          ? GeneratedNames.choose(table, column, "seq", taken)
          : GeneratedNames.numbered(sequence, taken);
    }
  }

  /** What COMMENT has said of a column, or with an empty name of the whole. It binds no row. */
  record Comment(String column, String text) implements TableRule {}

  /**
   * The rows are those of a query. A materialised view stores them, and any other has none.
   *
   * @param sources what the names in the query meant when the view was made
   * @param readable false for a materialised view that has yet to be filled
   */
  record View(String query, List<ViewSource> sources, boolean materialised, boolean readable)
      implements TableRule {
    public View {
      sources = List.copyOf(sources);
    }

    public View withSources(List<ViewSource> others) {
      return new View(query, others, materialised, readable);
    }

    public View filled() {
      return new View(query, sources, materialised, true);
    }
  }
}
