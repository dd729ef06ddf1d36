package org.geoquilt.join.exchange;

import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;

/**
 * The sections of a spatial exchange's file. A row's key is its section, then the cell of its
 * centre on the curve, so sorting by key keeps the sections apart and neighbours together.
 */
enum Section {
  /** Rows whose geometry is NULL or empty. */
  PLACELESS,

  /** Shapes that are only kept whole. */
  ORDINARY,

  /** Shapes that are in {@link #FRAGMENTS} too. A search reads one section or the other. */
  GIANTS,

  /** Runs of a giant's fragments, each with the row's other columns. */
  FRAGMENTS;

  private static final int CELL_BITS = 2 * Grid.SPATIAL_LEVELS;

  /** Each row of the source has exactly one of these keys. */
  static final KeyRanges WHOLE_ROWS = KeyRanges.of(0, FRAGMENTS.key(0));

  private static final Section[] ALL = values();

  static Section of(long key) {
    return ALL[(int) (key >>> CELL_BITS)];
  }

  /** For a shape with this box. */
  long key(Box box) {
    return key(Grid.keyOfCentre(box));
  }

  /** For a row at this key of the grid. */
  @SuppressWarnings("EnumOrdinal") // Keys do not outlive a query.
  long key(long gridKey) {
    return (long) ordinal() << CELL_BITS | gridKey >>> (2 * Grid.LEVELS - CELL_BITS);
  }
}
