package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.raster.Georeference.areAlike;

import it.unimi.dsi.fastutil.doubles.Double2IntMap;
import it.unimi.dsi.fastutil.doubles.Double2IntOpenHashMap;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.PixelType;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.runtime.HeapGuard;

/**
 * A histogram for {@code ST_ValueCount}. PostGIS lists values as it meets them, column by column,
 * and counts a value with the first that is alike. So each different value is first counted with
 * its earliest place, and those few are then rounded and merged in that order.
 */
final class PixelCounts {
  private static final int BYTE_VALUES = 1 << Byte.SIZE;
  private static final int BYTES_A_VALUE = 200;
  private static final int MOST_DIGITS = 20;

  /** One row of the result. */
  static final class Count {
    final double value;
    long pixels;

    Count(double value) {
      this.value = value;
    }
  }

  private final RasterBand band;
  private final byte[] run;
  private final Double2IntMap slots = new Double2IntOpenHashMap();
  private final DoubleArrayList values = new DoubleArrayList();
  private int[] counts = new int[BYTE_VALUES];
  private long[] firsts = new long[BYTE_VALUES];

  private PixelCounts(RasterBand band) {
    this.band = band;
    run = new byte[band.width() * band.type().bytes];
    slots.defaultReturnValue(-1);
    for (int i = 0; band.type().bytes == 1 && i < BYTE_VALUES; i++) {
      values.add(band.type().read(new byte[] {(byte) i}, 0));
    }
    Arrays.fill(firsts, Long.MAX_VALUE);
  }

  /** Counts a whole band. The values that are sought may be none, for all. */
  static List<Count> of(RasterBand band, boolean skipsNoData, List<?> sought, double roundTo) {
    PixelCounts counts = new PixelCounts(band);
    if (band.isBlank()) {
      Count all = new Count(band.noData());
      all.pixels = (long) band.width() * band.height();
      boolean seeks = sought.stream().anyMatch(Objects::nonNull);
      return skipsNoData
          ? List.of()
          : seeks ? counts.merged(List.of(all), sought, roundTo) : List.of(all);
    }
    for (int row = 0; row < band.height(); row++) {
      counts.addRun(0, row, band.width());
    }
    return counts.merged(counts.distinct(skipsNoData), sought, roundTo);
  }

  /** Counts a band of a clip without building it, or returns null if that is not possible. */
  static List<Count> of(
      Clip clip, long number, boolean skipsNoData, List<?> sought, double roundTo) {
    RasterBand band = clip.unchangedBand(number);
    if (band == null || !band.hasNoData() || !skipsNoData || !band.type().isInteger()) {
      return null;
    }
    PixelCounts counts = new PixelCounts(band);
    if (!band.isBlank()) {
      clip.forEachRun(counts::addRun);
    }
    List<Count> distinct = counts.distinct(true);
    return distinct.isEmpty() ? distinct : counts.merged(distinct, sought, roundTo);
  }

  private void addRun(int column, int row, int length) {
    band.read(column, row, length, run);
    PixelType type = band.type();
    for (int i = 0; i < length; i++) {
      int slot = type.bytes == 1 ? run[i] & 0xFF : slotOf(type.read(run, i * type.bytes));
      long place = (long) (column + i) << Character.SIZE | row;
      counts[slot]++;
      if (place < firsts[slot]) {
        firsts[slot] = place;
      }
    }
  }

  private int slotOf(double value) {
    int slot = slots.get(value);
    if (slot < 0) {
      slot = values.size();
      slots.put(value, slot);
      values.add(value);
      if (slot == counts.length) {
        HeapGuard.require((long) BYTES_A_VALUE * slot);
        counts = Arrays.copyOf(counts, 2 * slot);
        firsts = Arrays.copyOf(firsts, 2 * slot);
      }
      firsts[slot] = Long.MAX_VALUE;
    }
    return slot;
  }

  private List<Count> distinct(boolean skipsNoData) {
    return IntStream.range(0, values.size())
        .filter(slot -> counts[slot] > 0 && !(skipsNoData && band.isNoData(values.getDouble(slot))))
        .boxed()
        .sorted(Comparator.comparingLong(slot -> firsts[slot]))
        .map(
            slot -> {
              Count count = new Count(values.getDouble(slot));
              count.pixels = counts[slot];
              return count;
            })
        .toList();
  }

  private List<Count> merged(List<Count> distinct, List<?> sought, double roundTo) {
    Integer digits = digits(roundTo);
    List<Count> rows = new ArrayList<>();
    TreeMap<Double, Integer> rowOfValue = new TreeMap<>();
    for (Object value : sought) {
      if (value != null) {
        rows.add(new Count(rounded((Double) value, digits)));
        rowOfValue.putIfAbsent(rows.getLast().value, rows.size() - 1);
      }
    }
    boolean seeks = !rows.isEmpty();
    for (Count count : distinct) {
      double value = rounded(count.value, digits);
      int row = rows.size();
      double margin = 2 * Georeference.TOLERANCE;
      for (int near : rowOfValue.subMap(value - margin, true, value + margin, true).values()) {
        row = areAlike(rows.get(near).value, value) ? Math.min(row, near) : row;
      }
      if (row == rows.size() && !seeks) {
        rows.add(new Count(value));
        rowOfValue.put(value, row);
      }
      if (row < rows.size()) {
        rows.get(row).pixels += count.pixels;
      }
    }
    return rows;
  }

  /** Returns the decimals that values are rounded to, or null. Only powers of ten are exact. */
  private Integer digits(double roundTo) {
    if (roundTo <= Georeference.TOLERANCE || (roundTo < 1 && band.type().isInteger())) {
      return null;
    }
    int digits = 0;
    for (; Math.abs(digits) <= MOST_DIGITS; digits += roundTo < 1 ? 1 : -1) {
      double scaled = roundTo * Math.pow(10, digits);
      if (roundTo < 1 ? areAlike(scaled, (int) scaled) : scaled < 1 || areAlike(scaled, 1)) {
        break;
      }
    }
    return digits;
  }

  private static double rounded(double value, Integer digits) {
    if (digits == null) {
      return value;
    }
    double power = Math.pow(10, digits);
    double whole = value > 0 ? Math.floor(value * power + 0.5) : Math.ceil(value * power - 0.5);
    return whole == 0 ? 0 : whole / power;
  }
}
