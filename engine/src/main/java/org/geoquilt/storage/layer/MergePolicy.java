package org.geoquilt.storage.layer;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.geoquilt.geometry.KeyRanges;

/**
 * Size-tiered compaction: chooses neighbouring layers that should become one.
 *
 * <p>Layers merge when the largest segment among them is not much larger than the others together.
 * A table so keeps a logarithmic number of segments, and a row is rewritten a logarithmic number of
 * times. A table that is left alone merges further. But a large segment is never rewritten for a
 * few rows, or for rows at other keys, since that throws away the join indexes that queries have
 * built on it.
 *
 * @param leastSegments fewer than this wait for more
 * @param ratio the largest segment may have so many times the rows of the others
 * @param smallRows or so many rows, which cost less to rewrite than to keep apart
 */
record MergePolicy(
    int leastSegments, int ratio, long smallRows, long mostRows, long mostBytes, Joining joining) {
  /**
   * Which segments for different keys, such as a move leaves, are joined. That gains little for
   * points. But a join probes each segment of shapes, and cannot pre-aggregate by shapes that may
   * be in two. See journal/warm-starts.md.
   */
  enum Joining {
    /** Small segments, by their sizes. */
    BY_SIZE,

    /** Also small segments of shapes, whatever their sizes. */
    SMALL_SHAPES,

    /** Also large segments of shapes, and with them goes all that was derived from them. */
    ALL_SHAPES
  }

  /** A change with more rows than this on a worker keeps its files until they merge on disk. */
  static final long MOST_ROWS_IN_MEMORY = 1 << 15;

  static final long MOST_BYTES_IN_MEMORY = 2 << 20;

  static final MergePolicy IN_MEMORY =
      new MergePolicy(3, 2, 64, MOST_ROWS_IN_MEMORY, MOST_BYTES_IN_MEMORY, Joining.BY_SIZE);

  /** Until a table has been left alone for this long, more loads are expected. */
  static final Duration QUIET = Duration.ofSeconds(2);

  /** A table that has been left alone for this long merges as far as it ever will. */
  static final Duration SETTLED = Duration.ofMinutes(2);

  /** Until so long after a copy from a peer, more copies are expected. */
  private static final Duration COPYING = Duration.ofSeconds(10);

  /** Keeps a segment's row numbers inside an int. */
  static final long MOST_ROWS = 1 << 29;

  /** Tombstones are applied when they name this share of the table's rows. */
  private static final double MOST_DELETED = 0.1;

  /** A segment is rewritten when this share of its rows has moved away or was truncated. */
  private static final double MOST_SURPLUS = 1.0 / 3;

  /** Or when it has any such row, and is no larger than this. */
  private static final long SMALL_BYTES = 256 << 10;

  /** Too much has been derived from a larger segment to rewrite it for rows at other keys. */
  private static final long LARGE_BYTES = 4 << 20;

  /** So many large segments may lie beside the largest, before they merge like any others. */
  private static final int MOST_APART = 6;

  /** For a table whose last change was so long ago. */
  static MergePolicy onDisk(Duration unchanged, Joining joining) {
    if (unchanged.compareTo(QUIET) < 0) {
      return new MergePolicy(3, 2, 256, MOST_ROWS, Long.MAX_VALUE, joining);
    }
    return unchanged.compareTo(SETTLED) < 0
        ? new MergePolicy(2, 8, 1 << 12, MOST_ROWS, Long.MAX_VALUE, joining)
        : new MergePolicy(2, 8, 1 << 16, MOST_ROWS, Long.MAX_VALUE, joining);
  }

  /** Decides by the age of a table's last copy, and by the {@link #consolidationDelay} for it. */
  static Joining joining(Duration sinceCopy, Duration consolidationDelay) {
    if (sinceCopy.compareTo(COPYING) < 0) {
      return Joining.BY_SIZE;
    }
    return sinceCopy.compareTo(consolidationDelay) < 0 ? Joining.SMALL_SHAPES : Joining.ALL_SHAPES;
  }

  /**
   * Returns how long large segments stay as they are after a move at this time. Mirrors move
   * together, and the spread keeps them from losing their derived data together.
   */
  static Duration consolidationDelay(long now) {
    return SETTLED.plusMillis(Math.floorMod(HashCommon.mix(now), 4 * SETTLED.toMillis()));
  }

  MergePolicy upTo(long bytes) {
    return new MergePolicy(leastSegments, ratio, smallRows, mostRows, bytes, joining);
  }

  /**
   * The segments of some layers, added up.
   *
   * @param apart those of the rows that are no reason for a merge; see {@link #rowsApart}
   */
  private record Tally(
      int ofRows,
      int ofTombstones,
      long rows,
      long largest,
      long bytes,
      long apart,
      boolean splitsShapes) {
    static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0, false);

    static Tally of(List<Layer> band, Function<Piece, LayerFiles.Size> sizes) {
      List<Piece> pieces = Layer.joining(band).unarchived();
      Tally tally = new Tally(0, 0, 0, 0, 0, band.size() > 1 ? rowsApart(pieces, sizes) : 0, false);
      List<KeyRanges> ofShapes = new ArrayList<>();
      for (Piece piece : pieces) {
        LayerFiles.Size size = sizes.apply(piece);
        boolean tombstones = piece.part().tombstones();
        boolean splits = false;
        if (!tombstones && !size.onlyPoints()) {
          splits =
              size.segments() > 1
                  || (band.size() > 1 && !ofShapes.stream().allMatch(piece.keys()::intersects));
          ofShapes.add(piece.keys());
        }
        tally =
            tally.plus(
                new Tally(
                    tombstones ? 0 : size.segments(),
                    tombstones ? size.segments() : 0,
                    size.rows(),
                    size.rows() / Math.max(1, size.segments()),
                    size.bytes(),
                    0,
                    splits));
      }
      return tally;
    }

    /** Counts the rows at other keys than those of the largest piece, if that is large. */
    private static long rowsApart(List<Piece> pieces, Function<Piece, LayerFiles.Size> sizes) {
      Piece largest =
          pieces.stream()
              .max(Comparator.comparingLong(piece -> sizes.apply(piece).bytes()))
              .orElse(null);
      if (largest == null || sizes.apply(largest).bytes() <= LARGE_BYTES) {
        return 0;
      }
      List<LayerFiles.Size> others =
          pieces.stream()
              .filter(piece -> !piece.keys().intersects(largest.keys()))
              .map(sizes)
              .toList();
      return others.stream().filter(size -> size.bytes() > LARGE_BYTES).count() > MOST_APART
          ? 0
          : others.stream().mapToLong(LayerFiles.Size::rows).sum();
    }

    Tally plus(Tally other) {
      return new Tally(
          ofRows + other.ofRows,
          ofTombstones + other.ofTombstones,
          rows + other.rows,
          Math.max(largest, other.largest),
          bytes + other.bytes,
          apart + other.apart,
          splitsShapes || other.splitsShapes);
    }
  }

  /** The slices of a cover that should be rewritten, joined. */
  Optional<Layer> choose(List<Layer> slices, Function<Piece, LayerFiles.Size> sizes) {
    for (List<List<Layer>> bands : sequences(slices)) {
      List<Tally> tallies = bands.stream().map(band -> Tally.of(band, sizes)).toList();
      Optional<Layer> chosen = longest(bands, tallies, (tally, _) -> isWorthMerging(tally));
      for (int at = 0; at < bands.size() && chosen.isEmpty(); at++) {
        if (isWorthJoining(tallies.get(at))) {
          chosen = Optional.of(Layer.joining(bands.get(at)));
        }
      }
      if (chosen.isPresent()) {
        return chosen;
      }
    }
    return Optional.empty();
  }

  private boolean isWorthJoining(Tally band) {
    return band.splitsShapes
        && band.rows <= mostRows
        && (joining == Joining.ALL_SHAPES || (joining == Joining.SMALL_SHAPES && band.apart == 0));
  }

  private boolean isWorthMerging(Tally tally) {
    return Math.max(tally.ofRows, tally.ofTombstones) >= leastSegments
        && tally.rows <= mostRows
        && tally.bytes <= mostBytes
        && tally.largest <= Math.max(smallRows, ratio * (tally.rows - tally.apart - tally.largest));
  }

  /** Slices that have at most one segment among them, and so can be joined without a rewrite. */
  static Optional<Layer> chooseBlank(List<Layer> slices, Function<Piece, LayerFiles.Size> sizes) {
    return sequences(slices).stream()
        .flatMap(
            bands ->
                longest(
                    bands,
                    bands.stream().map(band -> Tally.of(band, sizes)).toList(),
                    (tally, layers) -> layers > 1 && tally.ofRows + tally.ofTombstones <= 1)
                    .stream())
        .findFirst();
  }

  /** Whether all the slices of a table should be rewritten, to be rid of its deleted rows. */
  boolean isWorthPurging(List<Layer> slices, long horizon, Function<Piece, LayerFiles.Size> sizes) {
    long rows = 0;
    long expired = 0;
    for (Layer slice : slices) {
      for (Piece piece : slice.unarchived()) {
        LayerFiles.Size size = sizes.apply(piece);
        long taken = size.rows() - size.surplusRows();
        rows += piece.part().tombstones() ? 0 : taken;
        expired += piece.part().tombstones() && slice.through() <= horizon ? taken : 0;
      }
    }
    return expired > 0 && rows <= mostRows && (expired >= MOST_DELETED * rows || rows <= smallRows);
  }

  /**
   * Whether a layer should be rewritten for the room that it wastes. In a large cluster a move
   * takes a little from many workers, and it would cost as much as a load if each rewrote its all.
   *
   * @param justMoved whether a large segment should wait, if the disk has room
   */
  static boolean isWorthShrinking(Layer layer, LayerFiles files, boolean justMoved) {
    for (Piece piece : layer.pieces()) {
      LayerFiles.Size size = files.size(piece);
      boolean hasSurplus =
          size.surplusRows() > 0 || !layer.keys().contains(files.coverage(piece.part()));
      if (hasSurplus
          && !(justMoved && size.bytes() > LARGE_BYTES && !files.isShortOfSpace())
          && (size.bytes() <= SMALL_BYTES || size.surplusRows() > MOST_SURPLUS * size.rows())) {
        return layer.pieces().stream()
            .map(files::size)
            .allMatch(other -> other.bytes() <= Math.max(SMALL_BYTES, 2 * size.bytes()));
      }
    }
    return false;
  }

  private static Optional<Layer> longest(
      List<List<Layer>> bands, List<Tally> tallies, BiPredicate<Tally, Integer> accepts) {
    List<List<Layer>> best = List.of();
    for (int first = 0; first < bands.size(); first++) {
      Tally tally = Tally.NONE;
      int layers = 0;
      for (int last = first; last < bands.size(); last++) {
        tally = tally.plus(tallies.get(last));
        layers += bands.get(last).size();
        if (last - first >= best.size() && accepts.test(tally, layers)) {
          best = bands.subList(first, last + 1);
        }
      }
    }
    return best.isEmpty()
        ? Optional.empty()
        : Optional.of(Layer.joining(best.stream().flatMap(List::stream).toList()));
  }

  /**
   * The ways to order slices so that any run of them makes a layer. First come all of them, in
   * bands whose versions overlap. A copy from a peer makes one band of all the layers beside it, so
   * then come the slices that follow each other at the same keys.
   */
  private static List<List<List<Layer>>> sequences(List<Layer> slices) {
    List<List<Layer>> bands = new ArrayList<>();
    List<List<List<Layer>>> sequences = new ArrayList<>(List.of(bands));
    Map<KeyRanges, List<List<Layer>>> byKeys = new HashMap<>();
    long reached = 0;
    for (Layer slice : slices.stream().sorted(Comparator.comparingLong(Layer::from)).toList()) {
      if (slice.from() >= reached) {
        bands.add(new ArrayList<>());
      }
      bands.getLast().add(slice);
      reached = Math.max(reached, slice.through());
      List<List<Layer>> run = byKeys.get(slice.keys());
      if (run == null || run.getLast().getFirst().through() != slice.from()) {
        run = new ArrayList<>();
        byKeys.put(slice.keys(), run);
        sequences.add(run);
      }
      run.add(List.of(slice));
    }
    return byKeys.size() > 1 ? sequences : List.of(bands);
  }
}
