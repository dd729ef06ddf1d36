package org.geoquilt.join.preaggregate;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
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

  /** A longer sequence from one index seldom recurs, so its slot gets a signature of its own. */
  private static final int MOST_STEPS = 4;

  private static final int PAGE_ROWS = 128;
  private static final int BYTES_A_NODE = 32;

  private final ShapeCodes[] codes;

  /** For each edge, where its indexes end among all. */
  private final int[] ends;

  private final JoinKind[] kinds;

  private final Children[] children;

  // These have a place for each slot in hand.
  private int[] nodes = {};
  private int[] before = {};
  private int[] lists = {};

  private int[] liveShapes = {};
  private int size = 1;
  private int pageCount;

  MatchSignatures(List<IndexedEdge> edges) {
    codes = edges.stream().flatMap(edge -> edge.codes().stream()).toArray(ShapeCodes[]::new);
    children = new Children[codes.length];
    for (int index = 0; index < children.length; index++) {
      children[index] = new Children();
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

  long bytes() {
    return (long) BYTES_A_NODE * size + (long) Integer.BYTES * PAGE_ROWS * pageCount;
  }

  /** Returns the signatures of the first slots, in an array that is reused and may be longer. */
  int[] of(BlockSlots slots, int[] some, int count) {
    if (nodes.length < count) {
      nodes = new int[2 * count];
      before = new int[2 * count];
      lists = new int[2 * count];
    }
    Arrays.fill(nodes, 0, count, NO_MATCHES);
    int index = 0;
    for (int edge = 0; edge < ends.length; edge++) {
      System.arraycopy(nodes, 0, before, 0, count);
      for (; index < ends[edge]; index++) {
        if (!slots.block(index).isEmpty()) {
          slots.listsOf(index, some, count, lists);
          extend(index, slots.block(index), count, kinds[edge] == JoinKind.ANTI);
        }
      }
      if (kinds[edge] == JoinKind.INNER || kinds[edge] == JoinKind.SEMI) {
        for (int i = 0; i < count; i++) {
          nodes[i] = nodes[i] == before[i] ? DROPPED : nodes[i];
        }
      }
    }
    return nodes;
  }

  /** Takes each node on by the live shapes of its list in one index. */
  private void extend(int index, JoinIndexBlock block, int count, boolean isAnti) {
    ShapeCodes shapes = codes[index];
    Children next = children[index];
    for (int i = 0; i < count; i++) {
      int node = nodes[i];
      int first = block.start(lists[i]);
      int length = node == DROPPED ? 0 : block.start(lists[i] + 1) - first;
      // Most shapes of a long list may be dead, and this passes over them without a branch.
      boolean isLong = length > MOST_STEPS;
      if (isLong) {
        liveShapes = IntArrays.grow(liveShapes, length, 0);
        length = block.copyLive(lists[i], shapes.live(), liveShapes, 0);
      }
      int steps = 0;
      for (int entry = 0; entry < length; entry++) {
        int code = shapes.of(isLong ? liveShapes[entry] : block.shape(first + entry));
        if (code != ShapeCodes.DEAD && shapes.anyMatchDecides) {
          node = isAnti ? DROPPED : next.of(node, code);
          break;
        } else if (code != ShapeCodes.DEAD && ++steps > MOST_STEPS) {
          node = size++;
          break;
        } else if (code != ShapeCodes.DEAD) {
          node = next.of(node, code);
        }
      }
      nodes[i] = node;
    }
  }

  /** The trie's edges for one index. The root is nobody's child, so 0 stands for none. */
  private final class Children {
    private static final int GRID_CODES = 16;
    private static final int GRID_NODES = 1024;

    private final Long2IntOpenHashMap hashed = new Long2IntOpenHashMap();

    /** For small codes of early nodes, which are all that most queries have. */
    private int[] grid = {};

    /** The root's children by the codes that are rows' own, and the page that was used last. */
    private final Int2ObjectMap<int[]> pages = new Int2ObjectOpenHashMap<>();

    private int pageNumber = -1;
    private int[] page;

    int of(int node, int code) {
      long cell = (long) node * GRID_CODES + code;
      int child = (code & -GRID_CODES) == 0 && cell < grid.length ? grid[(int) cell] : 0;
      return child != 0 ? child : findOrAdd(node, code);
    }

    /** Neighbouring blocks match neighbouring rows, so pages of rows miss the cache seldom. */
    private int childOfRoot(int row) {
      if (row / PAGE_ROWS != pageNumber) {
        pageNumber = row / PAGE_ROWS;
        page = pages.get(pageNumber);
        if (page == null) {
          page = new int[PAGE_ROWS];
          pages.put(pageNumber, page);
          pageCount++;
        }
      }
      if (page[row % PAGE_ROWS] == 0) {
        page[row % PAGE_ROWS] = size++;
      }
      return page[row % PAGE_ROWS];
    }

    private int findOrAdd(int node, int code) {
      if ((code & -GRID_CODES) == 0 && node < GRID_NODES) {
        if (node * GRID_CODES >= grid.length) {
          grid = Arrays.copyOf(grid, Math.min(GRID_NODES, 2 * node + 4) * GRID_CODES);
        }
        grid[node * GRID_CODES + code] = size;
        return size++;
      }
      if (node == NO_MATCHES && code < 0) {
        return childOfRoot(~code);
      }
      int child =
          hashed.putIfAbsent((long) node << Integer.SIZE | Integer.toUnsignedLong(code), size);
      return child != 0 ? child : size++;
    }
  }
}
