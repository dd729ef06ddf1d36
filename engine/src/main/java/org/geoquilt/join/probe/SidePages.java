package org.geoquilt.join.probe;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;

/**
 * The part of a join edge's side that is fetched as probes touch it. Each test must also hold of
 * any larger box.
 */
public interface SidePages extends AutoCloseable {
  SidePages NONE =
      new SidePages() {
        @Override
        public Iterator<SideIndex> near(Predicate<Box> test, boolean fragmentsSuffice) {
          return Collections.emptyIterator();
        }

        @Override
        public List<Box> boxesNear(Predicate<Box> test) {
          return List.of();
        }
      };

  /**
   * Pages that have, once, each row that may match something in a box that passes.
   *
   * @param fragmentsSuffice whether giants should come in pieces, which are seldom needed whole
   */
  Iterator<SideIndex> near(Predicate<Box> test, boolean fragmentsSuffice);

  /** Boxes that cover what those rows reach. No page is fetched. */
  List<Box> boxesNear(Predicate<Box> test);

  @Override
  default void close() {}
}
