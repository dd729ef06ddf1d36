package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.aggregate.PackedValues.Bitmap;

/**
 * Counts each group's distinct integers in a bitmap, while all values lie close together, as codes,
 * dates and most ids do. Once the bitmaps would be too sparse, it hands them to a general
 * accumulator, and only passes calls on from then.
 */
final class BitmapDistinctCount implements Accumulator {
  /** The bitmaps may take so many words, and one more for each value that was added. */
  private static final int FREE_WORDS = 1 << 17;

  private static final int MOST_WORDS = 1 << 20;

  private final Type type;
  private final Supplier<Accumulator> makeGeneral;

  /** Null while the bitmaps serve. */
  private Accumulator general;

  /** The groups' bitmaps, one after the other. */
  private long[] bits = {};

  /** Each bitmap has so many words, and the first has the values from 64 times this. */
  private int words;

  private long firstWord;
  private int capacity;
  private long added;

  BitmapDistinctCount(Type type, Supplier<Accumulator> makeGeneral) {
    this.type = type;
    this.makeGeneral = makeGeneral;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BYTEA);
  }

  @Override
  public void grow(int groups) {
    if (general == null && !fits(groups, words)) {
      giveUp();
    }
    capacity = groups;
    if (general == null) {
      bits = Arrays.copyOf(bits, groups * words);
    } else {
      general.grow(groups);
    }
  }

  private boolean fits(int groups, long wordsEach) {
    return wordsEach <= Math.min(MOST_WORDS, FREE_WORDS + added) / Math.max(1, groups);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    long[] values = ((LongVector) arguments.getFirst().flat()).values();
    added += groups.length;
    int row = general == null ? setWithinBounds(groups, values, 0) : 0;
    if (row < groups.length && general == null) {
      long least = values[row];
      long greatest = least;
      for (int i = row; i < groups.length; i++) {
        least = Math.min(least, values[i]);
        greatest = Math.max(greatest, values[i]);
      }
      if (cover(least >> 6, greatest >> 6)) {
        setWithinBounds(groups, values, row);
      }
    }
    if (general != null) {
      general.add(groups, arguments);
    }
  }

  /** Sets bits up to the first row whose value has none, and returns that row. */
  private int setWithinBounds(int[] groups, long[] values, int from) {
    long[] all = bits;
    int width = words;
    long first = firstWord;
    for (int row = from; row < groups.length; row++) {
      long word = (values[row] >> 6) - first;
      if (word < 0 || word >= width) {
        return row;
      }
      all[groups[row] * width + (int) word] |= 1L << values[row];
    }
    return groups.length;
  }

  /** Widens the bitmaps to have these words, or gives up and returns false. */
  private boolean cover(long least, long greatest) {
    long from = words == 0 ? least : Math.min(least, firstWord);
    long to = words == 0 ? greatest + 1 : Math.max(greatest + 1, firstWord + words);
    if (to - from == words) {
      return true;
    } else if (!fits(capacity, to - from)) {
      giveUp();
      return false;
    }
    // Values that keep rising or falling must not have the bitmaps copied for every batch.
    long slack = words > 0 && fits(capacity, 2 * (to - from)) ? (to - from) / 2 : 0;
    from -= from < firstWord ? slack : 0;
    to += to > firstWord + words ? slack : 0;
    int width = (int) (to - from);
    long[] wider = new long[capacity * width];
    for (int group = 0; words > 0 && group < capacity; group++) {
      System.arraycopy(bits, group * words, wider, group * width + (int) (firstWord - from), words);
    }
    bits = wider;
    words = width;
    firstWord = from;
    return true;
  }

  private void giveUp() {
    general = makeGeneral.get();
    general.grow(capacity);
    for (int group = 0; words > 0 && group < capacity; group++) {
      long[] values = bitmapOf(group).values();
      int[] groups = new int[values.length];
      Arrays.fill(groups, group);
      general.add(groups, List.of(new LongVector(values)));
    }
    bits = null;
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    for (int row = 0; row < groups.length && general == null; row++) {
      byte[] state = (byte[]) states.getFirst().get(row);
      Bitmap bitmap = PackedValues.unpackBitmap(state);
      if (bitmap == null) {
        Vector values = PackedValues.unpack(type, state);
        int[] same = new int[values.size()];
        Arrays.fill(same, groups[row]);
        add(same, List.of(values));
      } else {
        addBitmap(groups[row], bitmap);
      }
    }
    // Merging a value again changes nothing, so it does not matter where the bitmaps gave up.
    if (general != null) {
      general.merge(groups, states);
    }
  }

  private void addBitmap(int group, Bitmap bitmap) {
    long[] more = bitmap.words();
    added += more.length;
    if (cover(bitmap.firstWord(), bitmap.firstWord() + more.length - 1)) {
      int at = group * words + (int) (bitmap.firstWord() - firstWord);
      for (int word = 0; word < more.length; word++) {
        bits[at + word] |= more[word];
      }
    }
  }

  /** Returns it without the empty words at its ends. */
  private Bitmap bitmapOf(int group) {
    int from = group * words;
    int to = from + words;
    while (from < to && bits[from] == 0) {
      from++;
    }
    while (from < to && bits[to - 1] == 0) {
      to--;
    }
    return new Bitmap(firstWord + from - (long) group * words, Arrays.copyOfRange(bits, from, to));
  }

  @Override
  public List<Vector> states(int from, int to) {
    return general != null
        ? general.states(from, to)
        : List.of(
            Accumulator.tabulate(
                Type.BYTEA, from, to, group -> PackedValues.pack(bitmapOf(group))));
  }

  @Override
  public Vector results(int from, int to) {
    if (general != null) {
      return general.results(from, to);
    }
    long[] counts = new long[to - from];
    Arrays.setAll(counts, i -> bitmapOf(from + i).count());
    return new LongVector(counts);
  }

  @Override
  public long bytes() {
    return general != null ? general.bytes() : (long) Long.BYTES * bits.length;
  }
}
