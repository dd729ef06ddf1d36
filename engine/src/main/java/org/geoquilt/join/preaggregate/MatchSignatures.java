package org.geoquilt.join.preaggregate;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.plan.JoinKind;

/**
 * A trie that numbers what the joins make of a point: its <em>signature</em> is the sequence of the
 * {@link ShapeCodes} of its live matches. Points with the same signature are joined to the same
 * values, whichever block they are in.
 */
final class MatchSignatures {
  /** The signature of all points that some join is sure to drop. */
  static final int DROPPED = -1;

  private static final int NO_MATCHES = 0;

  private final ShapeCodes[] codes;

  /** For each edge, where its indexes end among all. */
  private final int[] ends;

  private final JoinKind[] kinds;

  /** For each index, a node's child by the node and a code. The root is nobody's child. */
  private final Long2IntOpenHashMap[] children;

  private int size = 1;

  MatchSignatures(List<IndexedEdge> edges) {
    codes = edges.stream().flatMap(edge -> edge.codes().stream()).toArray(ShapeCodes[]::new);
    children = new Long2IntOpenHashMap[codes.length];
    for (int index = 0; index < children.length; index++) {
      children[index] = new Long2IntOpenHashMap(64, 0.5f);
    }
    ends = new int[edges.size()];
    kinds = new JoinKind[edges.size()];
    for (int edge = 0, end = 0; edge < ends.length; edge++) {
      end += edges.get(edge).codes().size();
      ends[edge] = end;
      kinds[edge] = edges.get(edge).plan().kind();
    }
  }

  /** Returns a number above all signatures so far. */
  int size() {
    return size;
  }

  int of(BlockSlots slots, int slot) {
    int node = NO_MATCHES;
    int index = 0;
    for (int edge = 0; edge < ends.length; edge++) {
      int before = node;
      for (; index < ends[edge]; index++) {
        int extended = extend(node, index, slots.block(index), slots.list(index, slot));
        if (extended != node && kinds[edge] == JoinKind.ANTI && codes[index].anyMatchDecides) {
          return DROPPED;
        }
        node = extended;
      }
      if (node == before && (kinds[edge] == JoinKind.INNER || kinds[edge] == JoinKind.SEMI)) {
        return DROPPED;
      }
    }
    return node;
  }

  private int extend(int parent, int index, JoinIndexBlock block, int list) {
    ShapeCodes shapes = codes[index];
    int node = parent;
    for (int entry = block.start(list), end = block.start(list + 1); entry < end; entry++) {
      int code = shapes.of(block.shape(entry));
      if (code != ShapeCodes.DEAD) {
        node = child(node, index, code);
        if (shapes.anyMatchDecides) {
          break;
        }
      }
    }
    return node;
  }

  private int child(int node, int index, int code) {
    long key = (long) node << Integer.SIZE | Integer.toUnsignedLong(code);
    int child = children[index].get(key);
    if (child == NO_MATCHES) {
      child = size++;
      children[index].put(key, child);
    }
    return child;
  }
}
