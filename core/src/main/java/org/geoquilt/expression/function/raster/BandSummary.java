package org.geoquilt.expression.function.raster;

import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.IntegerTotals;
import org.geoquilt.data.raster.RasterBand;

/**
 * The count, sum, spread and extremes of a band's pixels. Runs of pixels are gathered into pieces
 * that fit the first-level cache, and the pieces are combined by Chan's formula. For one thread.
 */
final class BandSummary {
  private static final int PIECE = IntegerTotals.PIECE;

  long count;
  double sum;
  double mean;

  /** The sum of the squared distances from the mean. */
  double squares;

  double min;
  double max;

  /** Whether the totals are those of a blank band, whose pixels were not looked at. */
  boolean isOfBlank;

  private final IntegerTotals integers = new IntegerTotals();
  private final byte[] bytes = integers.pixels;
  private int gathered;
  private final double[] reals = new double[PIECE];

  /** Summarises a whole band. */
  void of(RasterBand band, boolean skipsNoData) {
    clear();
    int size = band.width() * band.height();
    if (band.isBlank()) {
      isOfBlank = true;
      addSame(band.noData(), skipsNoData ? 0 : size);
      return;
    }
    addRun(band, skipsNoData && band.hasNoData(), 0, 0, size);
    addGathered(band, skipsNoData && band.hasNoData());
    if (!isFinite()) {
      ofEachPixel(band, skipsNoData);
    }
  }

  /** Summarises a band of a clip without building it, and returns whether that was possible. */
  boolean tryOf(Clip clip, long number, boolean skipsNoData) {
    RasterBand band = clip.unchangedBand(number);
    if (band == null || (band.hasNoData() && !skipsNoData)) {
      return false;
    }
    clear();
    if (!band.isBlank()) {
      clip.forEachRun((column, row, length) -> addRun(band, band.hasNoData(), column, row, length));
      addGathered(band, band.hasNoData());
    }
    addSame(band.type().least, band.hasNoData() ? 0 : clip.size() - count);
    return isFinite();
  }

  /**
   * The plain twin, by Welford's method and column by column. Where NaN or an infinity arises, the
   * result depends on that order.
   */
  void ofEachPixel(RasterBand stored, boolean skipsNoData) {
    clear();
    RasterBand band = stored.onHeap();
    for (int column = 0; column < band.width(); column++) {
      for (int row = 0; row < band.height(); row++) {
        double value = band.get(column, row, bytes);
        if (skipsNoData && band.isNoData(value)) {
          continue;
        }
        sum += value;
        if (count++ == 0) {
          mean = min = max = value;
        } else {
          squares += (count - 1) * ((value - mean) * (value - mean)) / count;
          mean += (value - mean) / count;
          min = value < min ? value : min;
          max = value > max ? value : max;
        }
      }
    }
  }

  private void clear() {
    count = 0;
    gathered = 0;
    sum = mean = squares = min = max = 0;
    isOfBlank = false;
  }

  private boolean isFinite() {
    return Double.isFinite(sum) && Double.isFinite(squares);
  }

  private void addSame(double value, long times) {
    add(times, times * value, value, 0, value, value);
  }

  private void add(long more, double total, double middle, double spread, double low, double high) {
    if (more == 0) {
      return;
    } else if (count == 0) {
      mean = middle;
      squares = spread;
      min = low;
      max = high;
    } else {
      double gap = middle - mean;
      double share = (double) more / (count + more);
      squares += spread + gap * gap * count * share;
      mean += gap * share;
      min = Math.min(min, low);
      max = Math.max(max, high);
    }
    count += more;
    sum += total;
  }

  /** The run may go on into further rows. */
  private void addRun(RasterBand band, boolean skipsNoData, int column, int row, int length) {
    for (int done = 0, size; done < length; done += size) {
      size = Math.min(PIECE - gathered, length - done);
      band.read(column + done, row, size, bytes, gathered);
      gathered += size;
      if (gathered == PIECE) {
        addGathered(band, skipsNoData);
      }
    }
  }

  private void addGathered(RasterBand band, boolean skipsNoData) {
    int size = gathered;
    gathered = 0;
    if (band.type().bytes > Short.BYTES) {
      band.type().widen(bytes, size, reals);
      addReals(skipsNoData ? keepData(band, size) : size);
      return;
    }
    integers.of(band.type(), size, skipsNoData ? (int) band.noData() : IntegerTotals.NONE);
    double present = (double) integers.count;
    double total = (double) integers.sum;
    long spread = integers.count * integers.squares - integers.sum * integers.sum;
    add(
        integers.count,
        total,
        total / present,
        (double) spread / present,
        integers.min,
        integers.max);
  }

  /** Moves the values that are data to the front, and returns how many there are. */
  private int keepData(RasterBand band, int size) {
    double noData = band.noData();
    int kept = 0;
    for (int i = 0; i < size; i++) {
      double value = reals[i];
      double gap = Math.abs(value - noData);
      reals[kept] = value;
      boolean isPlain = gap > Georeference.TOLERANCE && gap < Double.POSITIVE_INFINITY;
      kept += isPlain || !band.isNoData(value) ? 1 : 0;
    }
    return kept;
  }

  /** Two passes keep the spread exact where the values are large and close together. */
  private void addReals(int size) {
    double[] values = reals;
    double total = 0;
    double low = values[0];
    double high = low;
    for (int i = 0; i < size; i++) {
      total += values[i];
      if (values[i] < low) {
        low = values[i];
      }
      if (values[i] > high) {
        high = values[i];
      }
    }
    double middle = low == high ? low : total / size;
    double spread = 0;
    for (int i = 0; i < size; i++) {
      spread += (values[i] - middle) * (values[i] - middle);
    }
    add(size, total, middle, spread, low, high);
  }
}
