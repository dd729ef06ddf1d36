package org.geoquilt.client.load;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.client.read.PlainShapeReader;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.BytesBuilder;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/**
 * Fills one spatial column for a {@link ColumnFitter}. Of the plain shapes that have the same kind
 * and SRID, the first goes the general way. If that changes nothing but its SRID, the others are
 * copied, as long as they lie on the globe where that is demanded.
 */
final class ShapeColumnFitter {
  /** What becomes of shapes that are copied. */
  private record Copying(int srid, boolean mustBeOnGlobe) {}

  private final RowFitter fitter;
  private final RowFitter.Source source;
  private final ParsedRows rows;
  private final IntFunction<String> general;
  private final PlainShapeReader shapes;
  private final Map<Long, Optional<Copying>> byHeader = new HashMap<>();
  private long lastHeader;
  private Copying last;

  /** The function gives a row's value as the general way fits it. */
  ShapeColumnFitter(
      RowFitter fitter,
      RowFitter.Source source,
      ParsedRows rows,
      InputOptions hints,
      IntFunction<String> general) {
    this.fitter = fitter;
    this.source = source;
    this.rows = rows;
    this.general = general;
    shapes =
        source.isGeometry()
            ? PlainShapeReader.ofGeometry(rows, fitter.latestHeading(), hints)
            : PlainShapeReader.ofField(rows, source.value());
  }

  ColumnFitter.Filled fit() {
    BlockColumn copied = points();
    copied = copied != null ? copied : binary();
    return copied != null
        ? new ColumnFitter.Filled(source.column().type(), copied)
        : ColumnFitter.texts(rows.size(), general);
  }

  /** Returns null unless all the shapes are points that are copied alike. */
  private BlockColumn points() {
    Copying copying = copyingOf(0);
    if (copying == null || !shapes.isPoint()) {
      return null;
    }
    long header = shapes.header();
    double[] x = new double[rows.size()];
    double[] y = new double[rows.size()];
    for (int row = 0; row < x.length; row++) {
      if (!shapes.read(row)
          || shapes.header() != header
          || (copying.mustBeOnGlobe && !shapes.isOnGlobe())) {
        return null;
      }
      x[row] = shapes.minX();
      y[row] = shapes.minY();
    }
    return new BlockColumn.Points(x, y, copying.srid);
  }

  /** Returns null if the first shapes are not copied, since then the others hardly are. */
  private BlockColumn binary() {
    int copied = 0;
    for (int row = 0; row < Math.min(rows.size(), Long.SIZE) && copied == 0; row++) {
      copied += shapes.isNull(row) || copyingOf(row) != null ? 1 : 0;
    }
    if (copied == 0) {
      return null;
    }
    BytesBuilder values = new BytesBuilder(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      Copying copying = copyingOf(row);
      if (copying != null) {
        shapes.addTo(values, copying.srid);
      } else if (shapes.isNull(row) && !source.column().notNull()) {
        values.add(null);
      } else {
        String text = general.apply(row);
        values.add(text == null ? null : Ewkb.write(parse(text)));
      }
    }
    return values.build();
  }

  private Geometry parse(String text) {
    return (Geometry) TextFormat.parse(source.column().type(), text);
  }

  /** Reads a row's shape, and returns how it is copied, or null if it is not. */
  private Copying copyingOf(int row) {
    if (!shapes.read(row)) {
      return null;
    }
    if (shapes.header() != lastHeader) {
      lastHeader = shapes.header();
      last = byHeader.computeIfAbsent(lastHeader, _ -> learnFrom(row)).orElse(null);
    }
    return last != null && (!last.mustBeOnGlobe || shapes.isOnGlobe()) ? last : null;
  }

  private Optional<Copying> learnFrom(int row) {
    String text = shapes.isPoint() || fitter.leavesEdgesAlone(source) ? general.apply(row) : null;
    if (text == null) {
      return Optional.empty();
    }
    Geometry fitted = parse(text);
    BytesBuilder copy = new BytesBuilder(1);
    shapes.addTo(copy, fitted.getSRID());
    boolean inDegrees =
        source.column().type() == Type.GEOGRAPHY || CrsTables.isInDegrees(fitted.getSRID());
    return keepsItsSystem(rows.rows().get(row), fitted.getSRID())
            && Arrays.equals(copy.build().get(0), Ewkb.write(fitted))
        ? Optional.of(new Copying(fitted.getSRID(), inDegrees))
        : Optional.empty();
  }

  /** A transformation may leave one shape as it is, and yet move the next. */
  private boolean keepsItsSystem(InputRow row, int fitted) {
    try {
      if (source.isGeometry()) {
        return fitted == 0 || row.shape().get().getSRID() == fitted;
      }
      return fitted == (shapes.srid() != 0 ? shapes.srid() : fitter.systemOfFurther(source, row));
    } catch (SqlException _) {
      return false;
    }
  }
}
