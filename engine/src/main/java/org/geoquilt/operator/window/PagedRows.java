package org.geoquilt.operator.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.SpillFile;

/** Numbered rows, in pages that go to disk when the budget is spent. A few are cached. */
final class PagedRows implements AutoCloseable {
  /** Enough for the cursors of a few functions. */
  private static final int CACHED_PAGES = 6;

  private final List<Type> types;
  private final MemoryReservation memory;
  private final SpillFile file;

  /** Null for a page that is on disk. */
  private final List<Batch> pages = new ArrayList<>();

  /** The first row of each page, and then the number of rows. */
  private final IntArrayList starts = IntArrayList.of(0);

  private final LinkedHashMap<Integer, Batch> cache = new LinkedHashMap<>(16, 0.75f, true);

  PagedRows(List<Type> types, MemoryBudget budget) {
    this.types = types;
    this.memory = budget.reserve("a window function's partition");
    this.file = new SpillFile(budget);
  }

  /** Appends a flat batch. */
  void add(Batch page) {
    if (page.size() == 0) {
      return;
    } else if (size() > Integer.MAX_VALUE - page.size()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a window's partition has too many rows for one node");
    }
    boolean fits = memory.tryResize(memory.bytes() + HeapSize.of(page));
    if (!fits) {
      file.append(pages.size(), page);
    }
    pages.add(fits ? page : null);
    starts.add(size() + page.size());
  }

  int size() {
    return starts.topInt();
  }

  int pageCount() {
    return pages.size();
  }

  /** The first row of a page; after the last page, the number of rows. */
  int start(int page) {
    return starts.getInt(page);
  }

  int pageOf(int row) {
    int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), row);
    return found >= 0 ? found : -found - 2;
  }

  Batch page(int index) {
    if (pages.get(index) != null) {
      return pages.get(index);
    }
    Batch page = cache.computeIfAbsent(index, _ -> file.read(index).next());
    if (cache.size() > CACHED_PAGES) {
      cache.pollFirstEntry();
    }
    return page;
  }

  /** Some columns at some rows, with -1 for NULL. It is fastest if the rows ascend. */
  Batch take(List<Integer> columns, int[] rows) {
    List<Batch> parts = new ArrayList<>();
    for (int from = 0, to = 0; from < rows.length; from = to) {
      while (to < rows.length - 1 && rows[to] < 0) {
        to++;
      }
      int page = pageOf(Math.max(0, rows[to]));
      int start = start(page);
      int end = start(page + 1);
      while (to < rows.length && (rows[to] < 0 || (rows[to] >= start && rows[to] < end))) {
        to++;
      }
      int[] within = new int[to - from];
      for (int i = 0; i < within.length; i++) {
        within[i] = Math.max(-1, rows[from + i] - start);
      }
      parts.add(page(page).select(columns).take(within));
    }
    return parts.size() == 1
        ? parts.getFirst()
        : Batch.concat(columns.stream().map(types::get).toList(), parts);
  }

  Vector take(int column, int[] rows) {
    return take(List.of(column), rows).column(0);
  }

  @Override
  public void close() {
    memory.close();
    file.close();
  }
}
