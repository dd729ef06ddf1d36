package org.geoquilt.client.read;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/**
 * Keeps the rows whose geometry meets a closed box, in the file's own coordinates. If the west lies
 * east of the east, the box crosses the antimeridian. A row whose shape cannot be read is kept, so
 * that it is reported.
 */
public record RowBox(double west, double south, double east, double north) {
  /** It is beyond any longitude, also of a map that runs from 0 to 360. */
  private static final double FAR = 720;

  public RowBox {
    if (!Double.isFinite(west - east) || !Double.isFinite(north - south) || south > north) {
      throw new IllegalArgumentException(
          "--bbox needs finite numbers, and its south must not exceed its north");
    } else if (west > east && (west > 180 || east < -180)) {
      throw new IllegalArgumentException(
          "the west of --bbox may exceed its east only in degrees, across the antimeridian");
    }
  }

  /** Reads WEST,SOUTH,EAST,NORTH. */
  public static RowBox parse(String text) {
    try {
      double[] sides =
          Arrays.stream(text.split(",", -1)).mapToDouble(Double::parseDouble).toArray();
      if (sides.length == 4) {
        return new RowBox(sides[0], sides[1], sides[2], sides[3]);
      }
    } catch (NumberFormatException _) {
      // The message below says what is expected.
    }
    throw new IllegalArgumentException("write --bbox as WEST,SOUTH,EAST,NORTH, not as " + text);
  }

  @Override
  public String toString() {
    return west + "," + south + "," + east + "," + north;
  }

  /** Returns false only if nothing within these bounds is in the box. A NaN bounds nothing. */
  boolean mayMeet(double minX, double minY, double maxX, double maxY) {
    boolean tooFarWest = maxX < west;
    boolean tooFarEast = minX > east;
    boolean beside = west <= east ? tooFarWest || tooFarEast : tooFarWest && tooFarEast;
    return !(maxY < south || minY > north || (beside && minX <= maxX));
  }

  private boolean contains(double minX, double minY, double maxX, double maxY) {
    return minY >= south
        && maxY <= north
        && (west <= east ? minX >= west && maxX <= east : minX >= west || maxX <= east);
  }

  private List<Envelope> pieces() {
    return west <= east
        ? List.of(new Envelope(west, east, south, north))
        : List.of(new Envelope(west, FAR, south, north), new Envelope(-FAR, east, south, north));
  }

  /** Returns a visitor that passes on only the rows in this box. */
  RowVisitor filtering(RowVisitor visitor, InputOptions hints) {
    return new Filter(this, visitor, hints);
  }

  private static final class Filter implements RowVisitor {
    private final RowBox box;
    private final RowVisitor visitor;
    private final InputOptions hints;
    private Heading heading;

    Filter(RowBox box, RowVisitor visitor, InputOptions hints) {
      this.box = box;
      this.visitor = visitor;
      this.hints = hints;
    }

    @Override
    public void heading(Heading heading) {
      if (!heading.located()) {
        throw new IllegalArgumentException(
            "--bbox needs a geometry; name its columns with --wkt, or --longitude and --latitude");
      }
      this.heading = heading;
      visitor.heading(heading);
    }

    @Override
    public void row(InputRow row) {
      if (keeps(row)) {
        visitor.row(row);
      } else if (row.doubtful() >= 0) {
        visitor.unwantedEnd(row);
      }
    }

    /** A file with blocks has only one heading. */
    @Override
    public void block(RowBlock block) {
      visitor.block(RowBlock.changing(block, this::filtered));
    }

    private ParsedRows filtered(ParsedRows rows) {
      PlainShapeReader shapes =
          rows.hasColumns() ? PlainShapeReader.ofGeometry(rows, heading, hints) : null;
      int[] kept = new int[rows.size()];
      int count = 0;
      for (int row = 0; row < kept.length; row++) {
        kept[count] = row;
        count += keeps(rows, row, shapes) ? 1 : 0;
      }
      return count == kept.length ? rows : rows.take(Arrays.copyOf(kept, count));
    }

    private boolean keeps(ParsedRows rows, int row, PlainShapeReader shape) {
      boolean isPlanar = heading.declaredShape() != Type.GEOGRAPHY;
      if (shape == null || !shape.read(row) || !(isPlanar || shape.isPoint())) {
        return keeps(rows.rows().get(row));
      }
      return box.mayMeet(shape.minX(), shape.minY(), shape.maxX(), shape.maxY())
          && (box.contains(shape.minX(), shape.minY(), shape.maxX(), shape.maxY())
              || keeps(rows.rows().get(row)));
    }

    private boolean keeps(InputRow row) {
      Geometry shape;
      try {
        shape = row.shape().get();
      } catch (SqlException _) {
        return true;
      }
      if (shape == null || shape.isEmpty()) {
        return false;
      } else if (heading.declaredShape() == Type.GEOGRAPHY && shape.getDimension() > Dimension.P) {
        throw new IllegalArgumentException(
            row.place() + ": its edges are spherical, and --bbox can test only planar ones");
      }
      return !isFinite(shape) || box.pieces().stream().anyMatch(piece -> meets(shape, piece));
    }

    private static boolean isFinite(Geometry shape) {
      return Arrays.stream(shape.getCoordinates())
          .allMatch(vertex -> Double.isFinite(vertex.x) && Double.isFinite(vertex.y));
    }

    private static boolean meets(Geometry shape, Envelope piece) {
      return piece.covers(shape.getEnvelopeInternal())
          || RelateNG.relate(
              shape, Geometries.factory(0).toGeometry(piece), RelatePredicate.intersects());
    }
  }
}
