package org.geoquilt.join;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;

/**
 * Memoization of a subjoin, for one segment of an indexed side. The subjoin runs once for each row
 * that is found, and the list of its output is cached, so the result stays factorized and is
 * multiplied out only where the probes are. A row whose list is empty is never searched again. One
 * whose list does not fit in memory is joined anew whenever it is found.
 */
final class SubjoinSide implements SideIndex {
  /** Many at once, since each round may wait for other workers. */
  private static final int ROWS_A_ROUND = 1 << 16;

  // What is known of a row. Any greater number is its slot, which leads to its list.
  private static final int UNKNOWN = 0;
  private static final int NO_OUTPUT = -1;

  /** The row has output, but there was no room for its list. */
  private static final int UNCACHED = -2;

  private static final int PAGE_SHIFT = 8;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  /**
   * The output of the rows of one round, which have consecutive slots.
   *
   * @param factorized null if each row has one output, so that they are in the order of the slots
   */
  private record Lists(int firstSlot, FactorizedRows factorized, Batch outputs) {
    /** Pairs each probe with the list of its key, which is its slot less the first. */
    Iterator<CandidatePairs> expand(int[] probes, int[] keys) {
      if (factorized == null) {
        return Iterators.singletonIterator(new CandidatePairs(probes, outputs, keys));
      }
      return Iterators.transform(
          factorized.expand(keys),
          some ->
              new CandidatePairs(
                  RowNumbers.take(probes, some.positions()), outputs, some.members()));
    }
  }

  private final FilteredSegmentIndex geometries;
  private final SubjoinRows subjoin;
  private final SubjoinClasses classes;
  private final IntConsumer reduction;
  private final Projection outputs;
  private final List<Type> types;
  private final MemoryReservation memory;

  private final List<Lists> cached = new ArrayList<>();

  /** For each slot, the position of its lists. The first slot is not used. */
  private final IntArrayList listsOfSlot = IntArrayList.of(-1);

  /** For each slot, the row for which the subjoin ran. The others of its class share the slot. */
  private final IntArrayList rowOfSlot = IntArrayList.of(-1);

  /** What is known of each row, in pages that are made when first written. */
  private final int[][] places;

  private boolean anyUncached;

  /** The most candidates for which a reduction was considered. Fewer may not have paid for it. */
  private int reducedFor;

  /**
   * Prepares a segment.
   *
   * @param reduction removes rows that have no output, given about how many rows are wanted
   */
  SubjoinSide(
      FilteredSegmentIndex geometries,
      SubjoinRows subjoin,
      SubjoinClasses classes,
      IntConsumer reduction,
      Projection outputs,
      List<Type> types,
      MemoryReservation memory) {
    this.geometries = geometries;
    this.subjoin = subjoin;
    this.classes = classes;
    this.reduction = reduction;
    places = new int[Math.ceilDiv(geometries.scan.segment.rows(), 1 << PAGE_SHIFT)][];
    this.outputs = outputs;
    this.types = types;
    this.memory = memory;
  }

  @Override
  public FilteredSegmentIndex geometries() {
    return geometries;
  }

  @Override
  public SegmentScan scan() {
    return geometries.scan;
  }

  @Override
  public int[] liveNear(KeyRanges ranges) {
    KeyRanges own = ranges.inAllSlices().intersection(scan().ranges);
    reduce(geometries.runsIn(own).mostRows());
    return resolve(geometries.near(own));
  }

  @Override
  public void reduce(int candidates) {
    if (candidates / 2 > reducedFor || (reducedFor == 0 && candidates > 0)) {
      reducedFor = candidates;
      reduction.accept(candidates);
    }
  }

  @Override
  public int[] resolve(int[] rows) {
    for (int from = 0; from < rows.length; from += ROWS_A_ROUND) {
      ensureKnown(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + ROWS_A_ROUND)));
    }
    IntArrayList alive = new IntArrayList();
    for (int row : rows) {
      if (place(row) != NO_OUTPUT) {
        alive.add(row);
      }
    }
    return alive.toIntArray();
  }

  private void ensureKnown(int[] rows) {
    IntArrayList unknown = new IntArrayList();
    for (int row : rows) {
      if (place(row) == UNKNOWN) {
        // This stands unless the subjoin gives the row some output.
        setPlace(row, NO_OUTPUT);
        if (geometries.live.contains(row)) {
          unknown.add(row);
        }
      }
    }
    if (!unknown.isEmpty()) {
      int[] ascending = unknown.toIntArray();
      Arrays.sort(ascending);
      runSubjoin(ascending);
    }
  }

  private void runSubjoin(int[] rows) {
    int[] representatives = classes.representatives(rows);
    int[] distinct = new int[rows.length];
    int count = 0;
    for (int i = 0; i < rows.length; i++) {
      distinct[count] = rows[i];
      count += representatives[i] == rows[i] ? 1 : 0;
    }
    try (BatchSource joined = subjoin.join(Arrays.copyOf(distinct, count))) {
      if (!cacheLists(joined)) {
        for (Batch batch = joined.next(); batch != null; batch = joined.next()) {
          markUncached(origins(batch));
        }
      }
    }
    for (int i = 0; i < rows.length; i++) {
      int place = place(representatives[i]);
      setPlace(rows[i], place);
      if (place == NO_OUTPUT) {
        geometries.live.remove(rows[i]);
      }
    }
  }

  @Override
  public int representative(int row) {
    int place = place(row);
    return place > 0 ? rowOfSlot.getInt(place) : row;
  }

  /** The row of this segment that each joined row came from. */
  private static int[] origins(Batch joined) {
    return StoredColumn.tiledBehind(joined.column(0)).rows;
  }

  /** Reads to the end, which gives true, or until the lists turn out not to fit. */
  private boolean cacheLists(BatchSource joined) {
    long before = memory.bytes();
    IntArrayList origins = new IntArrayList();
    SubjoinOutput output = new SubjoinOutput(types);
    for (Batch batch = joined.next(); batch != null; batch = joined.next()) {
      origins.addElements(origins.size(), origins(batch));
      output.add(outputs.apply(batch));
      if (!memory.tryResize(before + 2 * (output.heapBytes() + 8L * origins.size()))) {
        memory.resize(before);
        markUncached(origins.toIntArray());
        return false;
      }
    }
    if (!origins.isEmpty()) {
      addLists(origins.toIntArray(), output.finish());
    }
    return true;
  }

  private void addLists(int[] origins, Batch output) {
    int firstSlot = listsOfSlot.size();
    int[] slots = new int[origins.length];
    for (int i = 0; i < origins.length; i++) {
      if (place(origins[i]) == NO_OUTPUT) {
        setPlace(origins[i], listsOfSlot.size());
        listsOfSlot.add(cached.size());
        rowOfSlot.add(origins[i]);
      }
      slots[i] = place(origins[i]) - firstSlot;
    }
    int count = listsOfSlot.size() - firstSlot;
    cached.add(
        new Lists(
            firstSlot, count == slots.length ? null : new FactorizedRows(slots, count), output));
  }

  private void markUncached(int[] rows) {
    for (int row : rows) {
      setPlace(row, UNCACHED);
      anyUncached = true;
    }
  }

  private int place(int row) {
    int[] page = places[row >>> PAGE_SHIFT];
    return page == null ? UNKNOWN : page[row & PAGE_MASK];
  }

  private void setPlace(int row, int place) {
    if (places[row >>> PAGE_SHIFT] == null) {
      places[row >>> PAGE_SHIFT] = new int[1 << PAGE_SHIFT];
    }
    places[row >>> PAGE_SHIFT][row & PAGE_MASK] = place;
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    int[] slots = new int[rows.length];
    if (!findSlots(rows, slots)) {
      ensureKnown(rows);
      findSlots(rows, slots);
    }
    List<Iterator<CandidatePairs>> expansions = new ArrayList<>();
    int[] counts = new int[cached.size()];
    for (int slot : slots) {
      if (slot > 0) {
        counts[listsOfSlot.getInt(slot)]++;
      }
    }
    for (int which = 0; which < counts.length; which++) {
      if (counts[which] > 0) {
        expansions.add(expand(which, counts[which], left, slots));
      }
    }
    if (anyUncached) {
      expansions.add(expandUncached(left, rows));
    }
    return Iterators.concat(expansions.iterator());
  }

  /** Expands the {@code count} pairs whose slots belong to one round. */
  private Iterator<CandidatePairs> expand(int which, int count, int[] left, int[] slots) {
    Lists lists = cached.get(which);
    int end = which + 1 < cached.size() ? cached.get(which + 1).firstSlot : listsOfSlot.size();
    int[] probes = new int[count];
    int[] keys = new int[count];
    for (int i = 0, kept = 0; kept < count; i++) {
      probes[kept] = left[i];
      keys[kept] = slots[i] - lists.firstSlot;
      kept += Integer.compareUnsigned(keys[kept], end - lists.firstSlot) < 0 ? 1 : 0;
    }
    return lists.expand(probes, keys);
  }

  /** Writes what is known of each row, and returns false if that is nothing for some row. */
  private boolean findSlots(int[] rows, int[] slots) {
    for (int i = 0; i < rows.length; i++) {
      slots[i] = place(rows[i]);
      if (slots[i] == UNKNOWN) {
        return false;
      }
    }
    return true;
  }

  private Iterator<CandidatePairs> expandUncached(int[] left, int[] rows) {
    int[] uncached =
        Arrays.stream(rows).filter(row -> place(row) == UNCACHED).sorted().distinct().toArray();
    FactorizedRows finders = new FactorizedRows(slotsAmong(uncached, rows), uncached.length);
    BatchSource joined = subjoin.join(uncached);
    return Iterators.concat(
        new AbstractIterator<Iterator<CandidatePairs>>() {
          @Override
          protected Iterator<CandidatePairs> computeNext() {
            Batch batch = joined.next();
            if (batch == null) {
              return endOfData();
            }
            Batch output = outputs.apply(batch);
            return Iterators.transform(
                finders.expand(slotsAmong(uncached, origins(batch))),
                some ->
                    new CandidatePairs(
                        RowNumbers.take(left, some.members()), output, some.positions()));
          }
        });
  }

  /** Where each row is among those that ascend, or -1. */
  private static int[] slotsAmong(int[] ascending, int[] rows) {
    return Arrays.stream(rows)
        .map(row -> Math.max(-1, Arrays.binarySearch(ascending, row)))
        .toArray();
  }

  @Override
  public void close() {
    cached.clear();
    Arrays.fill(places, null);
    memory.close();
  }
}
