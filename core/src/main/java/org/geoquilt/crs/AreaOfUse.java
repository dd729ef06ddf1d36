package org.geoquilt.crs;

import java.util.List;
import org.geoquilt.crs.operation.TableFiles;

/** A box in degrees from Greenwich. It crosses the antimeridian if west is greater than east. */
public record AreaOfUse(double west, double south, double east, double north) {
  static final AreaOfUse WORLD = new AreaOfUse(-180, -90, 180, 90);

  static AreaOfUse parse(String text) {
    double[] edges = TableFiles.numbers(text);
    return new AreaOfUse(edges[0], edges[1], edges[2], edges[3]);
  }

  /** Itself, or its parts on either side of the antimeridian. */
  List<AreaOfUse> parts() {
    return west <= east
        ? List.of(this)
        : List.of(new AreaOfUse(west, south, 180, north), new AreaOfUse(-180, south, east, north));
  }

  public double width() {
    return west <= east ? east - west : east - west + 360;
  }

  /** In proportion to its area on a sphere. */
  double size() {
    return width()
        * (StrictMath.sin(Math.toRadians(north)) - StrictMath.sin(Math.toRadians(south)));
  }

  /** The size of what they share; negative if they do not meet. */
  double overlap(AreaOfUse other) {
    double sum = -1;
    for (AreaOfUse mine : parts()) {
      for (AreaOfUse theirs : other.parts()) {
        AreaOfUse shared =
            new AreaOfUse(
                Math.max(mine.west, theirs.west),
                Math.max(south, other.south),
                Math.min(mine.east, theirs.east),
                Math.min(north, other.north));
        if (shared.west < shared.east && shared.south <= shared.north) {
          sum = Math.max(sum, 0) + shared.size();
        }
      }
    }
    return sum;
  }

  boolean contains(AreaOfUse other) {
    return south <= other.south
        && north >= other.north
        && other.parts().stream()
            .allMatch(
                part -> parts().stream().anyMatch(p -> p.west <= part.west && p.east >= part.east));
  }
}
