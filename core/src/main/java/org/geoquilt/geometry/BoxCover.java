package org.geoquilt.geometry;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * A cover of many boxes by a few, found by agglomerative clustering. Whatever meets one of the many
 * meets one of the few. It is tight if the boxes are given roughly in curve order.
 */
public record BoxCover(List<Box> boxes) {
  private static final int MOST_BOXES = 8;

  /** Clustering takes the square of this, so more boxes are first united in equal runs. */
  private static final int MOST_RUNS = 64;

  public static BoxCover of(List<Box> many) {
    List<Box> placed =
        many.stream().filter(box -> !box.isEmpty()).map(BoxCover::withoutNaN).toList();
    List<Box> runs = new ArrayList<>();
    for (List<Box> run : Lists.partition(placed, 1 + placed.size() / MOST_RUNS)) {
      runs.add(run.stream().reduce(Box.EMPTY, Box::union));
    }
    while (runs.size() > MOST_BOXES) {
      int best = 0;
      for (int run = 1; run < runs.size() - 1; run++) {
        best = Double.compare(waste(runs, run), waste(runs, best)) < 0 ? run : best;
      }
      runs.set(best, runs.get(best).union(runs.remove(best + 1)));
    }
    return new BoxCover(List.copyOf(runs));
  }

  /** A NaN would spread to every box that this one is united with. */
  private static Box withoutNaN(Box box) {
    return box.hasNaN() ? Box.EVERYWHERE : box;
  }

  /** The area that uniting a box with the next would add. */
  private static double waste(List<Box> boxes, int first) {
    Box one = boxes.get(first);
    Box next = boxes.get(first + 1);
    return one.union(next).area() - one.area() - next.area();
  }

  public Box bounds() {
    return boxes.stream().reduce(Box.EMPTY, Box::union);
  }
}
