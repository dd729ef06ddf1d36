package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.Reference;

/**
 * All that a chunk's rollup depends on, besides its segment.
 *
 * @param rows the bounds of the chunk's ranges of rows
 * @param joined what {@link JoinedSegments} says of the sides
 * @param generation grows with the number of rows that are deleted
 */
record RollupKey(
    HashCode plan, IntList rows, Reference<ShapeNumbers> numbers, Object joined, int generation) {}
