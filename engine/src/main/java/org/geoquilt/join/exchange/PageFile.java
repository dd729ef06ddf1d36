package org.geoquilt.join.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.SpillFile;

/**
 * The streams of a spatial exchange's shuffle file: its encoded {@link PageDirectory}, the end of
 * each page's keys, and then one for each page.
 */
final class PageFile {
  private static final int DIRECTORY = 0;
  private static final int END_KEYS = 1;
  private static final int FIRST_PAGE = 2;

  private PageFile() {}

  static void appendPage(SpillFile file, int page, Batch rows) {
    file.append(FIRST_PAGE + page, rows);
  }

  static void finish(SpillFile file, PageDirectory directory) {
    long[] ends = directory.pages().stream().mapToLong(PageDirectory.Entry::endKey).toArray();
    file.append(DIRECTORY, row(PageDirectory.CODEC.encode(directory)));
    file.append(END_KEYS, new Batch(ends.length, List.of(new LongVector(ends))));
  }

  static Batch row(byte[] encoded) {
    return new Batch(1, List.of(new ObjectVector(new Object[] {encoded})));
  }

  /** One row, the encoded directory. */
  static Batch directory(SpillFile file) {
    return file.read(DIRECTORY).next();
  }

  /** The rows with these keys, which need not be whole pages of this file. */
  static BatchSource read(SpillFile file, KeyRanges keys) {
    Batch endKeys = file.read(END_KEYS).next();
    long[] ends = endKeys == null ? new long[0] : ((LongVector) endKeys.column(0)).values();
    List<Integer> pages = new ArrayList<>();
    for (int page = 0; page < ends.length; page++) {
      if (keys.intersects(KeyRanges.of(page == 0 ? 0 : ends[page - 1], ends[page]))) {
        pages.add(page);
      }
    }
    return ConcatenatedSource.each(pages, page -> file.read(FIRST_PAGE + page))
        .map(rows -> within(rows, keys));
  }

  /** Of rows whose last column is their key. */
  static Batch within(Batch rows, KeyRanges keys) {
    long[] all = ((LongVector) rows.columns().getLast().flat()).values();
    int[] wanted = IntStream.range(0, rows.size()).filter(row -> keys.contains(all[row])).toArray();
    return wanted.length == rows.size() ? rows : rows.take(wanted);
  }
}
