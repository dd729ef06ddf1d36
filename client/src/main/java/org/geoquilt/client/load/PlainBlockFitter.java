package org.geoquilt.client.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.client.read.CsvBlock;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ShapeColumns;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.format.copy.HexPoints;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/**
 * The fast path of {@link RowFitter}, for a block of CSV that has only {@link PlainValues} and
 * {@link PlainPointReader}. It fits the first row in the general way, and then copies the fields'
 * bytes. If any field is of another kind it gives up, and so it never has to report an error.
 */
final class PlainBlockFitter {
  /** Appends one column's text for a line, or returns false. */
  private interface ColumnWriter {
    boolean write(CsvBlock.Line line);
  }

  private final RowFitter fitter;
  private final Heading heading;
  private final InputOptions hints;
  private ByteBuffer out;
  private int rows;

  PlainBlockFitter(RowFitter fitter, InputOptions hints) {
    this.fitter = fitter;
    this.heading = fitter.latestHeading();
    this.hints = hints;
  }

  /** Returns whether it could fit all the block's rows. It may be called once. */
  boolean fit(CsvBlock block) {
    List<ColumnWriter> columns = block.firstRowIfPlain().map(this::writers).orElse(List.of());
    if (columns.isEmpty()) {
      return false;
    }
    out = ByteBuffer.allocate(2 * block.characters());
    return block.allLinesMatch(line -> write(line, columns));
  }

  int rows() {
    return rows;
  }

  /** Returns the rows as lines of COPY's CSV. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here.
  byte[] lines() {
    return Arrays.copyOf(out.array(), out.position());
  }

  private boolean write(CsvBlock.Line line, List<ColumnWriter> columns) {
    int most = line.length() + columns.size() * (1 + HexPoints.MOST_DIGITS);
    if (out.remaining() < most) {
      out = ByteBuffer.allocate(2 * out.capacity() + most).put(out.flip());
    }
    for (int at = 0; at < columns.size(); at++) {
      if (!columns.get(at).write(line)) {
        return false;
      }
      out.put((byte) (at + 1 < columns.size() ? ',' : '\n'));
    }
    rows++;
    return true;
  }

  private List<ColumnWriter> writers(InputRow first) {
    try {
      String[] fitted = fitter.fit(first);
      List<RowFitter.Source> sources = fitter.sources();
      return IntStream.range(0, fitted.length)
          .mapToObj(at -> writer(sources.get(at), first, fitted[at]))
          .toList();
    } catch (SqlException | IllegalArgumentException _) {
      return List.of();
    }
  }

  private ColumnWriter writer(RowFitter.Source source, InputRow first, String fitted) {
    Column column = source.column();
    int value = source.value();
    if (source.isGeometry()) {
      return geometryWriter(column, first, fitted);
    } else if (value < 0) {
      return _ -> true;
    }
    Predicate<CsvBlock.Line> isPlain = testOf(column, value, first, fitted);
    return line -> {
      out.put(line.bytes(), line.start(value), line.end(value) - line.start(value));
      return line.isNull(value) ? !column.notNull() : isPlain.test(line);
    };
  }

  private Predicate<CsvBlock.Line> testOf(Column column, int value, InputRow first, String fitted) {
    PlainValues values = PlainValues.of(heading.csv(), hints);
    if (column.type() == Type.GEOMETRY) {
      Optional<PlainPointReader> points =
          PlainPointReader.ofHexField(value, first)
              .filter(_ -> keepsItsSystem(first.values().get(value), fitted));
      boolean mustBeOnGlobe =
          points.isPresent()
              && !column.modifiers().isEmpty()
              && CrsTables.isInDegrees(ShapeColumns.parse(fitted, 0).getSRID());
      return line ->
          points.isPresent()
              && points.get().read(line)
              && (!mustBeOnGlobe || points.get().isOnGlobe());
    } else if (column.modifiers().isEmpty()) {
      return line -> values.isPlain(column.type(), line, value);
    }
    TypeModifiers modifiers = TypeModifierText.parse(column);
    return line ->
        column.type() == Type.NUMERIC
            && values.isPlain(Type.NUMERIC, line, value)
            && PlainValues.fitsPrecision(modifiers, line, value);
  }

  /** What becomes of a shape without a system depends on its coordinates. */
  private static boolean keepsItsSystem(String given, String fitted) {
    return given.equals(fitted) && ShapeColumns.parse(given, 0).getSRID() != 0;
  }

  private ColumnWriter geometryWriter(Column column, InputRow first, String fitted) {
    PlainPointReader points = PlainPointReader.ofGeometry(heading, hints, first).orElse(null);
    byte[] header = PlainPointReader.headerOf(fitted).orElse(null);
    Geometry given = first.shape().get();
    if (points == null
        || header == null
        || ShapeColumns.parse(fitted, 0).getSRID() != given.getSRID()) {
      return _ -> false;
    }
    boolean inDegrees = column.type() == Type.GEOGRAPHY || CrsTables.isInDegrees(given.getSRID());
    return line -> {
      if (points.isNull(line)) {
        return !column.notNull();
      } else if (!points.read(line) || (inDegrees && !points.isOnGlobe())) {
        return false;
      }
      out.put(header);
      points.appendCoordinates(line, out);
      return true;
    };
  }
}
