package org.geoquilt.join.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.LiveRows;

/**
 * Dictionary-encoded adjacency lists: for each probe of one block, the rows of the shapes that it
 * matches. Probes with the same shapes share one list, so this takes one or two bytes a point. The
 * lists never change.
 */
public final class JoinIndexBlock {
  static final JoinIndexBlock NONE = new Builder(1).build();

  /** The list of each point. At most one of these is there, and neither if all have list 0. */
  private final byte[] narrowLists;

  private final char[] wideLists;
  private final int[] starts;
  private final int[] shapes;

  // The arrays' lengths tell these too, but reading each would be one more cache miss.
  private final int listCount;
  private final boolean isEmpty;

  /**
   * True only if the probes are points, and each lies in the interior of every shape on its list.
   */
  private boolean isAllInterior;

  /** Null until {@link IndexSummaries} has made and counted it. */
  BlockSummary summary;

  private JoinIndexBlock(byte[] narrowLists, char[] wideLists, int[] starts, int[] shapes) {
    this.narrowLists = narrowLists;
    this.wideLists = wideLists;
    this.starts = starts;
    this.shapes = shapes;
    listCount = starts.length - 1;
    isEmpty = shapes.length == 0;
  }

  static JoinIndexBlock of(char[] lists, int[] starts, int[] shapes) {
    int count = starts.length - 1;
    return new JoinIndexBlock(
        count > 1 && count <= 1 << Byte.SIZE ? narrow(lists) : null,
        count > 1 << Byte.SIZE ? lists : null,
        starts,
        shapes);
  }

  /** Notes, before the block is shared, that no point lies on an edge. */
  JoinIndexBlock allInterior(boolean isSo) {
    isAllInterior = isSo;
    return this;
  }

  boolean isAllInterior() {
    return isAllInterior;
  }

  /** Returns its pairs whose points lie in one part of their shapes, or null if it cannot tell. */
  JoinIndexBlock narrowedTo(Where where) {
    if (!isAllInterior && !isEmpty) {
      return null;
    }
    return isEmpty || where == Where.BOUNDARY
        ? NONE
        : new JoinIndexBlock(narrowLists, wideLists, starts, shapes);
  }

  /**
   * For this machine alone: the lengths of the four arrays, their values, padding, and a last byte
   * that is 1 if all points are known to be interior.
   */
  byte[] encode() {
    byte[] narrow = narrowLists == null ? new byte[0] : narrowLists;
    char[] wide = wideLists == null ? new char[0] : wideLists;
    ByteBuffer out = ByteBuffer.allocate(bytes()).order(ByteOrder.nativeOrder());
    int[] lengths = {narrow.length, wide.length, starts.length, shapes.length};
    int ints = out.asIntBuffer().put(lengths).put(starts).put(shapes).position();
    out.position(Integer.BYTES * ints).put(narrow).asCharBuffer().put(wide);
    return out.put(out.limit() - 1, (byte) (isAllInterior ? 1 : 0)).array();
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
            narrow.length == 0 ? null : narrow, wide.length == 0 ? null : wide, starts, shapes)
        .allInterior(encoded[encoded.length - 1] == 1);
  }

  private static byte[] narrow(char[] lists) {
    byte[] narrow = new byte[lists.length];
    for (int point = 0; point < lists.length; point++) {
      narrow[point] = (byte) lists[point];
    }
    return narrow;
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public int lists() {
    return listCount;
  }

  /** Returns the number of probes, unless there is only one list. */
  int probes() {
    return narrowLists != null ? narrowLists.length : wideLists.length;
  }

  /** Returns a list's first entry. Its last is the one before the next list's first. */
  public int start(int list) {
    return starts[list];
  }

  public int shape(int entry) {
    return shapes[entry];
  }

  /** Returns the rows of the shapes that have any match, ascending. */
  int[] distinctShapes() {
    int[] distinct = new IntOpenHashSet(shapes).toIntArray();
    Arrays.sort(distinct);
    return distinct;
  }

  /** Writes the lists of the first probes. There must be more than one list. */
  public void readLists(int[] probes, int count, int[] lists) {
    if (narrowLists != null) {
      for (int i = 0; i < count; i++) {
        lists[i] = Byte.toUnsignedInt(narrowLists[probes[i]]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        lists[i] = wideLists[probes[i]];
      }
    }
  }

  /** Like {@link #readLists}, but it adds a multiple of each list's number. */
  public void addLists(int[] probes, int count, int factor, int[] sums) {
    if (narrowLists != null) {
      for (int i = 0; i < count; i++) {
        sums[i] += factor * Byte.toUnsignedInt(narrowLists[probes[i]]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        sums[i] += factor * wideLists[probes[i]];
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
    BlockSummary inverse = summary;
    if (inverse != null
        && inverse.shapes() <= to - from
        && inverse.addPairs(rows, from, to, firstRow, liveShapes, pairs)) {
      return;
    }
    int lastList = -1;
    int lastStart = 0;
    int lastCount = 0;
    for (int probe = from; probe < to; probe++) {
      int list = listOf(rows[probe] - firstRow);
      int size = pairs.size;
      // Neighbours mostly share a list, and then its live shapes are copied from the last probe.
      if (list != lastList) {
        lastList = list;
        lastStart = size;
        lastCount = addLive(list, probe, liveShapes, pairs);
        pairs.reserve(to - probe);
      } else if (lastCount == 1) {
        pairs.probes[size] = probe;
        pairs.rows[size] = pairs.rows[lastStart];
      } else if (lastCount > 1) {
        pairs.reserve(lastCount);
        for (int i = 0; i < lastCount; i++) {
          pairs.probes[size + i] = probe;
          pairs.rows[size + i] = pairs.rows[lastStart + i];
        }
      }
      pairs.size = size + lastCount;
    }
  }

  /**
   * Adds the live pairs of points that lie in many blocks, a few in each. Each step of the lookup
   * is a loop over all of them, so that their cache misses overlap.
   *
   * @param blocks the block of each of the first probes
   * @param rows the row of every probe, by its position
   */
  public static void addScatteredPairs(
      JoinIndexBlock[] blocks,
      int[] probes,
      int count,
      int[] rows,
      LiveRows liveShapes,
      PairList pairs) {
    int[] firsts = new int[count];
    int[] ends = new int[count];
    for (int i = 0; i < count; i++) {
      ends[i] = blocks[i].listOf(rows[probes[i]] & (BlockRows.SIZE - 1));
    }
    int total = 0;
    for (int i = 0; i < count; i++) {
      firsts[i] = blocks[i].starts[ends[i]];
      ends[i] = blocks[i].starts[ends[i] + 1];
      total += ends[i] - firsts[i];
    }
    pairs.reserve(total);
    int at = pairs.size;
    for (int i = 0; i < count; i++) {
      for (int entry = firsts[i]; entry < ends[i]; entry++) {
        pairs.probes[at] = probes[i];
        pairs.rows[at++] = blocks[i].shapes[entry];
      }
    }
    int kept = pairs.size;
    for (int pair = pairs.size; pair < at; pair++) {
      pairs.probes[kept] = pairs.probes[pair];
      pairs.rows[kept] = pairs.rows[pair];
      kept += liveShapes.bit(pairs.rows[pair]);
    }
    pairs.size = kept;
  }

  /** Writes a probe's pairs after the list's end, and returns their number. */
  private int addLive(int list, int probe, LiveRows liveShapes, PairList pairs) {
    pairs.reserve(starts[list + 1] - starts[list]);
    int end = copyLive(list, liveShapes, pairs.rows, pairs.size);
    Arrays.fill(pairs.probes, pairs.size, end, probe);
    return end - pairs.size;
  }

  /** Copies a list's live shapes to an array from a place on, and returns where they end. */
  public int copyLive(int list, LiveRows liveShapes, int[] rows, int at) {
    return liveShapes.copyLive(shapes, starts[list], starts[list + 1], rows, at);
  }

  public int listOf(int probe) {
    return narrowLists != null
        ? Byte.toUnsignedInt(narrowLists[probe])
        : wideLists != null ? wideLists[probe] : 0;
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
