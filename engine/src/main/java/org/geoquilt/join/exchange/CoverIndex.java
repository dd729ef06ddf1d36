package org.geoquilt.join.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.BoxCover;
import org.geoquilt.geometry.PackedRTree;

/** A packed R-tree over the boxes of things that each have a {@link BoxCover}. */
final class CoverIndex<T> {
  private final List<T> owners = new ArrayList<>();
  private final PackedRTree tree;

  CoverIndex(List<T> things, Function<T, BoxCover> coverOf) {
    List<Box> boxes = new ArrayList<>();
    for (T thing : things) {
      for (Box box : coverOf.apply(thing).boxes()) {
        owners.add(thing);
        boxes.add(box);
      }
    }
    tree = PackedRTree.over(boxes.toArray(Box[]::new));
  }

  /** In order and once each, those with a box that passes a test that holds of any larger box. */
  @SuppressWarnings("ReferenceEquality")
  List<T> search(Predicate<Box> test) {
    List<T> found = new ArrayList<>();
    tree.search(
        0,
        owners.size(),
        1,
        test,
        (leaf, _) -> {
          if (found.isEmpty() || found.getLast() != owners.get(leaf)) {
            found.add(owners.get(leaf));
          }
        });
    return found;
  }
}
