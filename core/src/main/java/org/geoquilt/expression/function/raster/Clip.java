package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.raster.Georeference.areAlike;
import static org.geoquilt.data.raster.Georeference.cell;

import java.util.List;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.PixelType;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.raster.RasterBytes;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/** A result of {@code ST_Clip} that is not yet built: some bands of a raster, under a shape. */
final class Clip {
  private final Raster source;
  private final List<RasterBand> bands;
  private final List<?> noData;
  private final Geometry shape;
  private final ClipFrame frame;

  /** The frame begins at this pixel of the source. */
  private final int frameLeft;

  private final int frameTop;

  /** The result is this block of the source's pixels. */
  private final int left;

  private final int top;
  private final int width;
  private final int height;
  private final Georeference place;

  /**
   * Describes a clip by a shape that lies within the raster, and is empty only without a crop.
   *
   * @param noData the new values for no data, of which the last serves all further bands
   */
  Clip(Raster source, List<RasterBand> bands, List<?> noData, Geometry shape, boolean crop) {
    this.source = source;
    this.bands = bands;
    this.noData = noData;
    this.shape = shape;
    Georeference grid = source.place;
    frame = shape.isEmpty() ? new ClipFrame(grid, 0, 0) : ClipFrame.around(shape, grid);
    Georeference back = frame.place().inverse();
    int column = (int) cell(back.x(grid.originX(), grid.originY()));
    int row = (int) cell(back.y(grid.originX(), grid.originY()));
    if (!areAlike(frame.place().x(column, row), grid.originX())
        || !areAlike(frame.place().y(column, row), grid.originY())) {
      throw SqlException.unsupported("clipping a raster that is both skewed and mirrored");
    }
    frameLeft = -column;
    frameTop = -row;
    left = crop ? Math.max(0, frameLeft) : 0;
    top = crop ? Math.max(0, frameTop) : 0;
    int columns = crop ? Math.min(source.width, frameLeft + frame.width()) - left : source.width;
    int rows = crop ? Math.min(source.height, frameTop + frame.height()) - top : source.height;
    boolean isEmpty = columns <= 0 || rows <= 0;
    width = isEmpty ? 0 : columns;
    height = isEmpty ? 0 : rows;
    place = isEmpty ? new Georeference(0, 0, 0, 0, 0, 0) : crop ? grid.from(left, top) : grid;
  }

  /**
   * Returns the source of the result's band with this number, if the result keeps its value for no
   * data and has pixels; otherwise null.
   */
  RasterBand unchangedBand(long number) {
    return number >= 1 && number <= bands.size() && newNoData((int) number - 1) == null && width > 0
        ? bands.get((int) number - 1)
        : null;
  }

  private Double newNoData(int band) {
    return noData.isEmpty() ? null : (Double) noData.get(Math.min(band, noData.size() - 1));
  }

  /** Returns how many pixels the result has, inside the shape or not. */
  long size() {
    return (long) width * height;
  }

  /** Gives the runs of the source's pixels that are inside the shape. */
  void forEachRun(Coverage.Runs runs) {
    new Coverage(shape, frame).forEachRun(frameLeft, frameTop, source.width, source.height, runs);
  }

  byte[] toBytes() {
    long bytes = bands.stream().mapToLong(band -> 1 + (1 + size()) * band.type().bytes).sum();
    byte[] out =
        RasterWkb.allocate(
            RasterWkb.HEADER_BYTES + bytes, bands.size(), place, source.srid, width, height);
    for (int band = 0, at = RasterWkb.HEADER_BYTES; band < bands.size(); band++) {
      at = write(bands.get(band), newNoData(band), out, at);
    }
    return out;
  }

  /** Without a value for no data, the pixels outside the shape get the least of their type. */
  private int write(RasterBand band, Double given, byte[] out, int start) {
    PixelType type = band.type();
    boolean hasNoData = given != null || band.hasNoData();
    double outside = given != null ? given : hasNoData ? band.noData() : type.least;
    int first = start + 1 + type.bytes;
    int end = first + width * height * type.bytes;
    RasterBand result =
        new RasterBand(
            type, hasNoData, type.fit(outside), false, width, height, RasterBytes.of(out), first);
    type.write(out, start + 1, hasNoData ? result.noData() : 0);
    if (!areAlike(outside, 0)) {
      for (int at = first; at < end; at += type.bytes) {
        type.write(out, at, result.noData());
      }
    }
    byte[] run = new byte[width * type.bytes];
    boolean[] isBlank = {true};
    if (!band.isBlank()) {
      forEachRun(
          (column, row, count) -> {
            band.read(column, row, count, run);
            int at = first + ((row - top) * width + column - left) * type.bytes;
            for (int i = 0; i < count * type.bytes; i += type.bytes) {
              double value = type.read(run, i);
              if (!band.isNoData(value)) {
                type.write(out, at + i, type.fit(value));
                isBlank[0] = isBlank[0] && result.isNoData(value);
              }
            }
          });
    }
    out[start] = RasterBand.flags(type, hasNoData, isBlank[0]);
    return end;
  }
}
