package org.geoquilt.join;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.scan.DistinctRows;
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

  /** The place of a row that has output, but for whose list there was no room. */
  private static final long UNCACHED = -2;

  /** The output of some rows, listed by their slots. */
  private record Lists(FactorizedRows factorized, Batch outputs) {}

  private final FilteredSegmentIndex geometries;
  private final SubjoinRows subjoin;
  private final Projection outputs;
  private final List<Type> types;
  private final MemoryReservation memory;

  private final List<Lists> cached = new ArrayList<>();

  /** For each row that has output: the position of its lists in the high half, its slot below. */
  private final Int2LongMap places = new Int2LongOpenHashMap();

  /**
   * The keys of the places again: each matching pair tests one, and a bit is quicker than a hash.
   */
  private final BitSet placed = new BitSet();

  private boolean anyUncached;

  SubjoinSide(
      FilteredSegmentIndex geometries,
      SubjoinRows subjoin,
      Projection outputs,
      List<Type> types,
      MemoryReservation memory) {
    this.geometries = geometries;
    this.subjoin = subjoin;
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
  public int[] resolve(int[] rows) {
    for (int from = 0; from < rows.length; from += ROWS_A_ROUND) {
      ensureKnown(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + ROWS_A_ROUND)));
    }
    IntArrayList alive = new IntArrayList();
    for (int row : rows) {
      if (geometries.live.contains(row)) {
        alive.add(row);
      }
    }
    return alive.toIntArray();
  }

  private void ensureKnown(int[] rows) {
    int[] unknown = unknownAmong(rows);
    if (unknown.length > 0) {
      Arrays.sort(unknown);
      runSubjoin(DistinctRows.of(unknown).values());
    }
  }

  private int[] unknownAmong(int[] rows) {
    IntArrayList unknown = new IntArrayList();
    for (int i = 0; i < rows.length; i++) {
      if ((i == 0 || rows[i] != rows[i - 1])
          && geometries.live.contains(rows[i])
          && !placed.get(rows[i])) {
        unknown.add(rows[i]);
      }
    }
    return unknown.toIntArray();
  }

  private void runSubjoin(int[] rows) {
    try (BatchSource joined = subjoin.join(rows)) {
      if (!cacheLists(joined)) {
        for (Batch batch = joined.next(); batch != null; batch = joined.next()) {
          markUncached(origins(batch));
        }
      }
    }
    for (int row : rows) {
      if (!placed.get(row)) {
        geometries.live.remove(row);
      }
    }
  }

  /** The row of this segment that each joined row came from. */
  private static int[] origins(Batch joined) {
    return StoredColumn.tiledBehind(joined.column(0)).rows;
  }

  /** Reads to the end, which gives true, or until the lists turn out not to fit. */
  private boolean cacheLists(BatchSource joined) {
    long before = memory.bytes();
    IntArrayList origins = new IntArrayList();
    List<Batch> batches = new ArrayList<>();
    for (Batch batch = joined.next(); batch != null; batch = joined.next()) {
      origins.addElements(origins.size(), origins(batch));
      Batch output = Batch.concat(types, List.of(outputs.apply(batch)));
      if (!memory.tryResize(memory.bytes() + 2 * (HeapSize.of(output) + 8L * output.size()))) {
        memory.resize(before);
        markUncached(origins.toIntArray());
        return false;
      }
      batches.add(output);
    }
    DistinctRows slots = DistinctRows.of(origins.toIntArray());
    for (int slot = 0; slot < slots.values().length; slot++) {
      place(slots.values()[slot], (long) cached.size() << Integer.SIZE | slot);
    }
    FactorizedRows factorized = new FactorizedRows(slots.positions(), slots.values().length);
    cached.add(new Lists(factorized, Batch.concat(types, batches)));
    return true;
  }

  private void markUncached(int[] rows) {
    for (int row : rows) {
      place(row, UNCACHED);
      anyUncached = true;
    }
  }

  private void place(int row, long place) {
    places.put(row, place);
    placed.set(row);
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    int[] singles = cached.size() == 1 ? singleOutputs(rows) : null;
    if (singles != null) {
      return Iterators.singletonIterator(
          new CandidatePairs(left, cached.getFirst().outputs, singles));
    }
    ensureKnown(rows);
    Int2ObjectMap<int[]> slotsByLists = new Int2ObjectArrayMap<>();
    for (int from = 0, to; from < rows.length; from = to) {
      to = from + 1;
      while (to < rows.length && rows[to] == rows[from]) {
        to++;
      }
      long place = places.getOrDefault(rows[from], -1);
      if (place >= 0) {
        int[] slots =
            slotsByLists.computeIfAbsent((int) (place >> Integer.SIZE), _ -> none(rows.length));
        Arrays.fill(slots, from, to, (int) place);
      }
    }
    List<Iterator<CandidatePairs>> expansions = new ArrayList<>();
    slotsByLists.forEach((which, slots) -> expansions.add(expand(cached.get(which), left, slots)));
    if (anyUncached) {
      expansions.add(expandUncached(left, rows));
    }
    return Iterators.concat(expansions.iterator());
  }

  private Iterator<CandidatePairs> expandUncached(int[] left, int[] rows) {
    int[] uncached =
        Arrays.stream(rows)
            .filter(row -> places.get(row) == UNCACHED)
            .sorted()
            .distinct()
            .toArray();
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

  /** The one output row of each of these, as after an EXISTS; null unless all are known and so. */
  private int[] singleOutputs(int[] rows) {
    int[] singles = new int[rows.length];
    int last = -1;
    int single = -1;
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] != last) {
        last = rows[i];
        long place = places.getOrDefault(last, -1);
        single = place < 0 ? -1 : cached.getFirst().factorized.onlyMember((int) place);
        if (single < 0) {
          return null;
        }
      }
      singles[i] = single;
    }
    return singles;
  }

  private static int[] none(int size) {
    int[] slots = new int[size];
    Arrays.fill(slots, -1);
    return slots;
  }

  private static Iterator<CandidatePairs> expand(Lists lists, int[] left, int[] slots) {

    return Iterators.transform(
        lists.factorized.expand(slots),
        expansion ->
            new CandidatePairs(
                RowNumbers.take(left, expansion.positions()), lists.outputs, expansion.members()));
  }

  @Override
  public void close() {
    cached.clear();
    places.clear();
    placed.clear();
    memory.close();
  }
}
