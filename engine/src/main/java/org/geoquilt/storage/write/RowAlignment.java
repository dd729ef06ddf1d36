package org.geoquilt.storage.write;

import static org.geoquilt.storage.Segment.RUN_ROWS;
import static org.geoquilt.storage.write.DamagedCopy.tryRead;

import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.geoquilt.geometry.Grid;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Matches the rows of damaged files by position, which needs neither their ids nor their places.
 *
 * <p>The borders of all the files' coverages cut the keys into ranges. The files that cover a range
 * have the same rows with homes in it, in the same order. So it is enough to learn where each range
 * begins in each file: from its keys, from the range's length in another file, from an id that can
 * be read in both, or from the stored key of one of its runs.
 */
final class RowAlignment {
  private static final int UNKNOWN = -1;

  private final List<DamagedCopy> copies;
  private final long[] borders;

  /** For each file and border, how many of the file's rows have a lower home key. */
  private final int[][] positions;

  /** The files must have the same rows wherever they cover the same keys. */
  RowAlignment(List<SegmentFile> files) {
    copies =
        files.stream().map(file -> new DamagedCopy(file, null, _ -> Optional.empty())).toList();
    borders =
        LongStream.concat(
                LongStream.of(0, Grid.KEY_LIMIT),
                files.stream().flatMapToLong(file -> Arrays.stream(file.coverage().bounds())))
            .sorted()
            .distinct()
            .toArray();
    positions = files.stream().map(this::readPositions).toArray(int[][]::new);
    for (boolean learned = true; learned; ) {
      learned = false;
      for (int range = 0; range + 1 < borders.length; range++) {
        for (int copy = 0; copy < copies.size(); copy++) {
          learned |= !isLocated(copy, range) && locate(copy, range);
        }
      }
    }
  }

  /** The id of a row of the first file, if another has it in a good block. */
  Optional<Long> rowId(int row) {
    for (int range = 0; range + 1 < borders.length; range++) {
      if (showsRange(0, range) && positions[0][range] <= row && row < positions[0][range + 1]) {
        for (int other = 1; other < copies.size(); other++) {
          Optional<Long> id =
              showsRange(other, range)
                  ? copies.get(other).rowId(positions[other][range] + row - positions[0][range])
                  : Optional.empty();
          if (id.isPresent()) {
            return id;
          }
        }
      }
    }
    return Optional.empty();
  }

  private int[] readPositions(SegmentFile file) {
    int[] found = new int[borders.length];
    Arrays.setAll(found, at -> tryRead(() -> file.firstRowFrom(borders[at])).orElse(UNKNOWN));
    found[0] = 0;
    found[borders.length - 1] = file.rows();
    return found;
  }

  /** Returns whether both ends of the range are now known in the file. */
  private boolean locate(int copy, int range) {
    if (!covers(copy, range)) {
      return copies.get(copy).file.onlyPoints() && locateByLength(copy, range, 0);
    }
    for (int other = 0; other < copies.size(); other++) {
      if (showsRange(other, range)) {
        int length = positions[other][range + 1] - positions[other][range];
        if (locateByLength(copy, range, length)
            || (length > 0 && locateById(copy, range, other, 0))
            || (length > 1 && locateById(copy, range, other, length - 1))
            || locateByRunKey(copy, range, other)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean locateByLength(int copy, int range, int length) {
    int[] known = positions[copy];
    if (known[range] != UNKNOWN) {
      known[range + 1] = known[range] + length;
    } else if (known[range + 1] != UNKNOWN) {
      known[range] = known[range + 1] - length;
    }
    return isLocated(copy, range);
  }

  /** Looks for the row that lies at this offset in the other file's part of the range. */
  private boolean locateById(int copy, int range, int other, int offset) {
    Optional<Long> id = copies.get(other).rowId(positions[other][range] + offset);
    if (id.isEmpty()) {
      return false;
    }
    int[] found = new int[1];
    copies
        .get(copy)
        .find(
            Long2IntMaps.singleton((long) id.get(), 0), borders[range], borders[range + 1], found);
    if (found[0] < offset) {
      return false;
    }
    positions[copy][range] = found[0] - offset;
    return locateByLength(copy, range, positions[other][range + 1] - positions[other][range]);
  }

  /** Looks for a run that begins with a key which just one row of the other file has. */
  private boolean locateByRunKey(int copy, int range, int other) {
    DamagedCopy damaged = copies.get(copy);
    SegmentFile located = copies.get(other).file;
    for (int run = 0; run < damaged.runs(); run++) {
      int number = run;
      Optional<Integer> rowThere =
          tryRead(() -> damaged.file.runKey(number))
              .filter(key -> borders[range] <= key && key < borders[range + 1])
              .flatMap(key -> onlyRowAt(located, key));
      if (rowThere.isPresent()) {
        int offset = rowThere.get() - positions[other][range];
        positions[copy][range] = run * RUN_ROWS - offset;
        return locateByLength(copy, range, positions[other][range + 1] - positions[other][range]);
      }
    }
    return false;
  }

  private static Optional<Integer> onlyRowAt(SegmentFile file, long key) {
    Optional<Integer> end = tryRead(() -> file.firstRowFrom(key + 1));
    return tryRead(() -> file.firstRowFrom(key)).filter(row -> end.equals(Optional.of(row + 1)));
  }

  private boolean showsRange(int copy, int range) {
    return covers(copy, range) && isLocated(copy, range);
  }

  private boolean covers(int copy, int range) {
    return copies.get(copy).file.coverage().contains(borders[range]);
  }

  private boolean isLocated(int copy, int range) {
    return positions[copy][range] != UNKNOWN && positions[copy][range + 1] != UNKNOWN;
  }
}
