package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.storage.Segment;

/**
 * Dictionary-encoded adjacency lists: for each probe of one block, the rows of the shapes that it
 * matches. Probes with the same shapes share one list, so this takes one or two bytes a point.
 * Immutable.
 */
public final class JoinIndexBlock {
  static final JoinIndexBlock NONE = new Builder(1).build();

  /** The list of each point. At most one of these is there, and neither if all have list 0. */
  private final byte[] narrowLists;

  private final char[] wideLists;
  private final int[] starts;
  private final int[] shapes;

  private JoinIndexBlock(byte[] narrowLists, char[] wideLists, int[] starts, int[] shapes) {
    this.narrowLists = narrowLists;
    this.wideLists = wideLists;
    this.starts = starts;
    this.shapes = shapes;
  }

  private static JoinIndexBlock of(char[] lists, int[] starts, int[] shapes) {
    int count = starts.length - 1;
    return new JoinIndexBlock(
        count > 1 && count <= 1 << Byte.SIZE ? narrow(lists) : null,
        count > 1 << Byte.SIZE ? lists : null,
        starts,
        shapes);
  }

  /** For this process alone: the lengths of the four arrays, and then their values. */
  byte[] encode() {
    byte[] narrow = narrowLists == null ? new byte[0] : narrowLists;
    char[] wide = wideLists == null ? new char[0] : wideLists;
    ByteBuffer out = ByteBuffer.allocate(bytes()).order(ByteOrder.nativeOrder());
    int[] lengths = {narrow.length, wide.length, starts.length, shapes.length};
    int ints = out.asIntBuffer().put(lengths).put(starts).put(shapes).position();
    out.position(Integer.BYTES * ints).put(narrow).asCharBuffer().put(wide);
    return out.array();
  }

  static JoinIndexBlock decode(byte[] encoded) {
    ByteBuffer in = ByteBuffer.wrap(encoded).order(ByteOrder.nativeOrder());
    IntBuffer ints = in.asIntBuffer();
    byte[] narrow = new byte[ints.get()];
    char[] wide = new char[ints.get()];
    int[] starts = new int[ints.get()];
    int[] shapes = new int[ints.get()];
    ints.get(starts).get(shapes);
    in.position(Integer.BYTES * ints.position()).get(narrow).asCharBuffer().get(wide);
    return new JoinIndexBlock(
        narrow.length == 0 ? null : narrow, wide.length == 0 ? null : wide, starts, shapes);
  }

  private static byte[] narrow(char[] lists) {
    byte[] narrow = new byte[lists.length];
    for (int point = 0; point < lists.length; point++) {
      narrow[point] = (byte) lists[point];
    }
    return narrow;
  }

  public boolean isEmpty() {
    return shapes.length == 0;
  }

  public int lists() {
    return starts.length - 1;
  }

  BlockSummary summarise() {
    int probes =
        narrowLists != null ? narrowLists.length : wideLists != null ? wideLists.length : 0;
    int[] groupsOfList = new int[lists()];
    Arrays.fill(groupsOfList, probes == 0 ? -1 : 0);
    for (int probe = 0; probe < probes; probe++) {
      groupsOfList[listOf(probe)] |= 1 << (probe / Segment.GROUP_ROWS);
    }
    Int2IntMap groupsOfShape = new Int2IntOpenHashMap();
    for (int list = 0; list < groupsOfList.length; list++) {
      for (int i = starts[list]; i < starts[list + 1]; i++) {
        groupsOfShape.put(shapes[i], groupsOfShape.get(shapes[i]) | groupsOfList[list]);
      }
    }
    return new BlockSummary(groupsOfShape);
  }

  /** Divides the classes of the first rows by their lists, which multiplies their number. */
  public void refine(int[] rows, int count, int firstRow, int[] classes) {
    int lists = lists();
    if (narrowLists != null) {
      for (int i = 0; i < count; i++) {
        classes[i] = classes[i] * lists + Byte.toUnsignedInt(narrowLists[rows[i] - firstRow]);
      }
    } else if (wideLists != null) {
      for (int i = 0; i < count; i++) {
        classes[i] = classes[i] * lists + wideLists[rows[i] - firstRow];
      }
    }
  }

  int bytes() {
    return 128
        + Integer.BYTES * (starts.length + shapes.length)
        + (narrowLists == null ? 0 : narrowLists.length)
        + (wideLists == null ? 0 : Character.BYTES * wideLists.length);
  }

  /**
   * Adds the live pairs of the probes [from, to), whose rows are in the block that starts at this
   * row.
   */
  public void addPairs(
      int[] rows, int from, int to, int firstRow, LiveRows liveShapes, PairList pairs) {
    // Looking through the lists first pays when there are fewer of them than probes.
    if (lists() > to - from) {
      addEach(rows, from, to, firstRow, liveShapes, pairs);
      return;
    }
    int[] liveStarts = new int[starts.length];
    int[] live = new int[shapes.length + 1];
    int longest = keepLive(liveShapes, liveStarts, live);
    if (longest == 1) {
      addSingles(rows, from, to, firstRow, singles(liveStarts, live), pairs);
    } else if (longest > 1) {
      addLists(rows, from, to, firstRow, liveStarts, live, pairs);
    }
  }

  private void addEach(
      int[] rows, int from, int to, int firstRow, LiveRows liveShapes, PairList pairs) {
    for (int probe = from; probe < to; probe++) {
      int list = listOf(rows[probe] - firstRow);
      pairs.reserve(starts[list + 1] - starts[list]);
      int size = pairs.size;
      for (int i = starts[list]; i < starts[list + 1]; i++) {
        pairs.probes[size] = probe;
        pairs.rows[size] = shapes[i];
        size += liveShapes.bit(shapes[i]);
      }
      pairs.size = size;
    }
  }

  private int listOf(int probe) {
    return narrowLists != null
        ? Byte.toUnsignedInt(narrowLists[probe])
        : wideLists != null ? wideLists[probe] : 0;
  }

  /** Copies the lists without their dead shapes, and returns the length of the longest. */
  private int keepLive(LiveRows liveShapes, int[] liveStarts, int[] live) {
    int count = 0;
    int longest = 0;
    for (int list = 0; list < lists(); list++) {
      for (int i = starts[list]; i < starts[list + 1]; i++) {
        live[count] = shapes[i];
        count += liveShapes.bit(shapes[i]);
      }
      liveStarts[list + 1] = count;
      longest = Math.max(longest, count - liveStarts[list]);
    }
    return longest;
  }

  /** The one shape of each list, or -1. */
  private static int[] singles(int[] starts, int[] shapes) {
    int[] only = new int[starts.length - 1];
    for (int list = 0; list < only.length; list++) {
      only[list] = starts[list] == starts[list + 1] ? -1 : shapes[starts[list]];
    }
    return only;
  }

  private void addLists(
      int[] rows, int from, int to, int firstRow, int[] liveStarts, int[] live, PairList pairs) {
    for (int probe = from; probe < to; probe++) {
      int list = listOf(rows[probe] - firstRow);
      int first = liveStarts[list];
      int count = liveStarts[list + 1] - first;
      pairs.reserve(count);
      for (int i = 0; i < count; i++) {
        pairs.probes[pairs.size + i] = probe;
        pairs.rows[pairs.size + i] = live[first + i];
      }
      pairs.size += count;
    }
  }

  /** The hot loop of most joins, with no branch on the data. */
  private void addSingles(int[] rows, int from, int to, int firstRow, int[] only, PairList pairs) {
    pairs.reserve(to - from);
    int[] probes = pairs.probes;
    int[] sideRows = pairs.rows;
    int size = pairs.size;
    for (int probe = from; probe < to; probe++) {
      int shape = only[listOf(rows[probe] - firstRow)];
      probes[size] = probe;
      sideRows[size] = shape;
      size += ~shape >>> (Integer.SIZE - 1);
    }
    pairs.size = size;
  }

  /** Takes one shape at a time. Meanwhile each list is a path in a tree whose root is no shape. */
  static final class Builder {
    private final int[] nodeOfPoint;
    private final IntArrayList parents = IntArrayList.of(0);
    private final IntArrayList shapeOfNode = IntArrayList.of(-1);

    /** The child that each node was last given. */
    private final IntArrayList children = IntArrayList.of(0);

    Builder(int points) {
      nodeOfPoint = new int[points];
    }

    void add(int shape, IntArrayList points) {
      for (int i = 0; i < points.size(); i++) {
        int point = points.getInt(i);
        int node = nodeOfPoint[point];
        if (shapeOfNode.getInt(children.getInt(node)) != shape) {
          children.set(node, parents.size());
          parents.add(node);
          shapeOfNode.add(shape);
          children.add(0);
        }
        nodeOfPoint[point] = children.getInt(node);
      }
    }

    JoinIndexBlock build() {
      int[] listOfNode = new int[parents.size()];
      Arrays.fill(listOfNode, -1);
      char[] lists = new char[nodeOfPoint.length];
      IntArrayList starts = IntArrayList.of(0);
      IntArrayList shapes = new IntArrayList();
      for (int point = 0; point < lists.length; point++) {
        int leaf = nodeOfPoint[point];
        if (listOfNode[leaf] < 0) {
          listOfNode[leaf] = starts.size() - 1;
          for (int node = leaf; node != 0; node = parents.getInt(node)) {
            shapes.add(shapeOfNode.getInt(node));
          }
          starts.add(shapes.size());
        }
        lists[point] = (char) listOfNode[leaf];
      }
      return of(lists, starts.toIntArray(), shapes.toIntArray());
    }
  }
}
