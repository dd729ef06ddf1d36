package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.DOUBLE_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.RASTER;
import static org.geoquilt.data.type.Type.RECORD;
import static org.geoquilt.data.type.Type.RECORD_ARRAY;

import java.util.List;
import java.util.function.BiFunction;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;

/**
 * {@code ST_SummaryStats}, {@code ST_ValueCount}, and what {@code ST_SummaryStatsAgg} takes of each
 * tile. Among the overloads of each, an argument's type tells what it is.
 */
public final class RasterStatistics {
  public static final String AGGREGATE = "st_summarystatsagg";

  /**
   * This takes the aggregate's arguments, and gives an array of the count, sum, least and greatest
   * of the pixels, and then the count, mean and squared deviations of those that the spread is of.
   */
  public static final String TOTALS = "raster_totals";

  /** The form of {@code ST_ValueCount} that looks for one value, and returns no set. */
  public static final String COUNT_OF_VALUE = "raster_count_of_value";

  private RasterStatistics() {}

  public static void defineIn(FunctionRegistry registry) {
    for (FunctionRegistry.Definition stats :
        List.of(
            registry.define("st_summarystats", RASTER).optional(INTEGER, BOOLEAN),
            registry.define("st_summarystats", RASTER, BOOLEAN))) {
      stats.compiles(
          RECORD,
          (call, arguments) ->
              BoxedCall.strict(
                  call, RasterViews.first(arguments, true), body(RasterStatistics::stats)));
    }
    for (FunctionRegistry.Definition totals :
        List.of(
            registry.define(TOTALS, RASTER, INTEGER, BOOLEAN).optional(DOUBLE),
            registry.define(TOTALS, RASTER, BOOLEAN, DOUBLE))) {
      totals.compilesGivenNulls(
          DOUBLE_ARRAY,
          (call, arguments) ->
              BoxedCall.total(
                  call, RasterViews.first(arguments, true), body(RasterStatistics::totals)));
    }
    defineValueCounts(registry);
  }

  private static void defineValueCounts(FunctionRegistry registry) {
    String name = "st_valuecount";
    for (FunctionRegistry.Definition counts :
        List.of(
            registry.defineSet(name, RASTER).optional(INTEGER, BOOLEAN, DOUBLE_ARRAY, DOUBLE),
            registry.defineSet(name, RASTER, INTEGER, DOUBLE_ARRAY).optional(DOUBLE),
            registry.defineSet(name, RASTER, DOUBLE_ARRAY).optional(DOUBLE))) {
      counts.compilesGivenNulls(
          RECORD_ARRAY,
          (call, arguments) ->
              BoxedCall.total(
                  call, RasterViews.first(arguments, true), RasterStatistics::valueCounts));
    }
    for (FunctionRegistry.Definition count :
        List.of(
            registry.define(COUNT_OF_VALUE, RASTER, INTEGER, BOOLEAN, DOUBLE),
            registry.define(COUNT_OF_VALUE, RASTER, INTEGER, DOUBLE),
            registry.define(COUNT_OF_VALUE, RASTER, DOUBLE))) {
      count
          .optional(DOUBLE)
          .compiles(
              INTEGER,
              (call, arguments) ->
                  BoxedCall.strict(
                      call, RasterViews.first(arguments, true), RasterStatistics::countOfValue));
    }
  }

  private static BoxedCall.Body body(BiFunction<BandSummary, Arguments, Object> function) {
    BandSummary summary = new BandSummary();
    return row -> function.apply(summary, row);
  }

  /** Returns the first argument of this type, unless there is none or it is NULL. */
  @SuppressWarnings("unchecked")
  private static <T> T option(Arguments row, Type type, T fallback) {
    int at = row.types().indexOf(type);
    return at < 0 || row.get(at) == null ? fallback : (T) row.get(at);
  }

  private static boolean skipsNoData(Arguments row) {
    return option(row, BOOLEAN, 1L) != 0;
  }

  /** Returns false if the raster lacks the band. */
  private static boolean summarise(BandSummary summary, Arguments row) {
    long number = option(row, INTEGER, 1L);
    if (row.get(0) instanceof Clip clip && summary.tryOf(clip, number, skipsNoData(row))) {
      return true;
    }
    RasterBand band = RasterViews.built(row.get(0)).band(number);
    if (band != null) {
      summary.of(band, skipsNoData(row));
    }
    return band != null;
  }

  private static Object stats(BandSummary summary, Arguments row) {
    return summarise(summary, row)
        ? record(summary.count, summary.sum, summary.squares, summary.min, summary.max)
        : null;
  }

  /** Returns PostGIS's {@code summarystats}, given the sum of the squared deviations. */
  public static Object record(long count, double sum, double squares, double min, double max) {
    return count == 0
        ? RecordFields.SUMMARY.of(count, null, null, null, null, null)
        : RecordFields.SUMMARY.of(count, sum, sum / count, Math.sqrt(squares / count), min, max);
  }

  private static Object totals(BandSummary summary, Arguments row) {
    double sample = option(row, DOUBLE, 1d);
    if (option(row, INTEGER, 1L) < 1) {
      throw Arguments.invalid("Invalid band index (must use 1-based)");
    } else if (sample < 0 || sample > 1) {
      throw Arguments.invalid("Invalid sample percentage (must be between 0 and 1)");
    } else if (!Georeference.areAlike(sample, 0) && !Georeference.areAlike(sample, 1)) {
      throw SqlException.unsupported("statistics of a sample of pixels", "Use 1, for all of them.");
    } else if (row.get(0) == null || !summarise(summary, row)) {
      return List.of(0d, 0d, 0d, 0d, 0d, 0d, 0d);
    }
    double count = (double) summary.count;
    // PostGIS leaves a blank band out of the spread, though it counts its pixels.
    return summary.isOfBlank
        ? List.of(count, summary.sum, summary.min, summary.max, 0d, 0d, 0d)
        : List.of(
            count, summary.sum, summary.min, summary.max, count, summary.mean, summary.squares);
  }

  private static List<PixelCounts.Count> counts(Arguments row, List<?> sought, double roundTo) {
    int at = row.types().indexOf(INTEGER);
    if (row.get(0) == null || (at >= 0 && row.get(at) == null)) {
      return List.of();
    }
    long number = option(row, INTEGER, 1L);
    List<PixelCounts.Count> counts =
        row.get(0) instanceof Clip clip
            ? PixelCounts.of(clip, number, skipsNoData(row), sought, roundTo)
            : null;
    if (counts != null) {
      return counts;
    }
    RasterBand band = RasterViews.built(row.get(0)).band(number);
    return band == null ? List.of() : PixelCounts.of(band, skipsNoData(row), sought, roundTo);
  }

  private static Object valueCounts(Arguments row) {
    return counts(row, option(row, DOUBLE_ARRAY, List.<Object>of()), option(row, DOUBLE, 0d))
        .stream()
        .map(count -> RecordFields.VALUE_COUNT.of(count.value, count.pixels))
        .toList();
  }

  private static Object countOfValue(Arguments row) {
    int at = row.types().indexOf(DOUBLE);
    List<PixelCounts.Count> counts = counts(row, List.of(row.real(at)), row.real(at + 1, 0));
    return counts.isEmpty() ? null : counts.getFirst().pixels;
  }
}
