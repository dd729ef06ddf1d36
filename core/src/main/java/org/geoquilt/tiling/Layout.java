package org.geoquilt.tiling;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Range partitioning along the Hilbert curve: the one tiling that all tables share: tiles in key
 * order that cover every key exactly once.
 */
public final class Layout {
  /** The layout of a new cluster, until the controller has workers to place it on. */
  public static final Layout UNPLACED = new Layout(List.of(new Tile(Cell.ROOT, 0, List.of())));

  private final List<Tile> tiles;
  private final double weight;
  private final double rowWeight;
  private final Supplier<ReplicaSetIndex> index =
      Suppliers.memoize(() -> new ReplicaSetIndex(this));
  private final Supplier<List<Shard>> shards = Suppliers.memoize(this::findShards);
  private final Supplier<List<ReadCopy>> readCopies = Suppliers.memoize(this::findReadCopies);
  private final Supplier<Map<String, KeyRanges>> holdings = Suppliers.memoize(this::findHoldings);

  public Layout(List<Tile> tiles) {
    this.tiles = List.copyOf(tiles);
    weight = tiles.stream().mapToDouble(Tile::weight).sum();
    rowWeight = tiles.stream().mapToDouble(Tile::rowWeight).sum();
    long next = 0;
    for (Tile tile : tiles) {
      if (tile.cell().firstKey() != next) {
        throw new IllegalArgumentException("a gap or an overlap before tile " + tile.cell());
      }
      next = tile.cell().endKey();
    }
    if (next != Grid.KEY_LIMIT) {
      throw new IllegalArgumentException("the tiles stop at key " + next);
    }
  }

  public List<Tile> tiles() {
    return tiles;
  }

  /** The distinct sets of replicas, in the order of their first keys. They are found once. */
  public List<ReplicaSet> replicaSets() {
    return replicaSets(KeyRanges.ALL);
  }

  /**
   * The sets that hold any of the keys, each with just those keys and their weight. This walks no
   * tiles.
   */
  public List<ReplicaSet> replicaSets(KeyRanges ranges) {
    return index.get().within(ranges);
  }

  /**
   * The shards, which cover every key once. They are found once. Tiles that are in no shard yet are
   * listed as one shard for each set of replicas.
   */
  public List<Shard> shards() {
    return shards.get();
  }

  private List<Shard> findShards() {
    record Key(int id, List<String> replicas) {}
    Map<Key, List<Tile>> grouped = new LinkedHashMap<>();
    for (Tile tile : tiles) {
      grouped
          .computeIfAbsent(new Key(tile.shard(), tile.replicas()), _ -> new ArrayList<>())
          .add(tile);
    }
    List<Shard> found = new ArrayList<>();
    grouped.forEach(
        (key, members) ->
            found.add(
                new Shard(
                    key.id,
                    KeyRanges.of(members.stream().map(Tile::cell).toList()),
                    members.stream().mapToDouble(Tile::weight).sum(),
                    key.replicas)));
    return List.copyOf(found);
  }

  /** The tiles that have readers, as one copy for each set of holders. They are found once. */
  public List<ReadCopy> readCopies() {
    return readCopies.get();
  }

  private List<ReadCopy> findReadCopies() {
    record Holders(List<String> replicas, List<String> readers) {}
    Map<Holders, List<Cell>> grouped = new LinkedHashMap<>();
    for (Tile tile : tiles) {
      if (!tile.readers().isEmpty()) {
        grouped
            .computeIfAbsent(new Holders(tile.replicas(), tile.readers()), _ -> new ArrayList<>())
            .add(tile.cell());
      }
    }
    List<ReadCopy> found = new ArrayList<>();
    grouped.forEach(
        (holders, cells) ->
            found.add(new ReadCopy(holders.replicas, holders.readers, KeyRanges.of(cells))));
    return List.copyOf(found);
  }

  /** Returns this layout with one more reader of the tiles that lie within some keys. */
  public Layout withReader(String worker, KeyRanges keys) {
    return withReaders(
        tile ->
            keys.contains(tile.cell())
                ? Stream.concat(tile.readers().stream(), Stream.of(worker)).toList()
                : tile.readers());
  }

  /** Returns this layout with only those readers of each tile that pass a test. */
  public Layout keepingReaders(BiPredicate<Tile, String> test) {
    return withReaders(
        tile -> tile.readers().stream().filter(reader -> test.test(tile, reader)).toList());
  }

  /**
   * Returns this layout with the readers of an earlier one, at the tiles that keep all but one of
   * their replicas. So a drain or a repair does not bring a region's heat back. A worker that is no
   * longer a replica of any tile reads none.
   */
  public Layout withReadersOf(Layout earlier) {
    Set<String> staying = index.get().rangesByWorker().keySet();
    return withReaders(
        tile -> {
          int position = earlier.indexOf(tile.cell().firstKey());
          Tile old = earlier.tiles.get(position);
          boolean stays =
              !old.readers().isEmpty()
                  && old.replicas().stream().filter(tile.replicas()::contains).count()
                      >= old.replicas().size() - 1
                  && earlier.touching(KeyRanges.of(tile.cell())).stream()
                      .allMatch(each -> each.readers().equals(old.readers()));
          return stays ? old.readers().stream().filter(staying::contains).toList() : List.of();
        });
  }

  private Layout withReaders(Function<Tile, List<String>> readers) {
    return new Layout(tiles.stream().map(tile -> tile.withReaders(readers.apply(tile))).toList());
  }

  /** The position of the tile that holds the key. */
  public int indexOf(long key) {
    int low = 0;
    int high = tiles.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (tiles.get(middle).cell().firstKey() <= key) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The tiles that hold any of the keys, in key order. */
  public List<Tile> touching(KeyRanges ranges) {
    List<Tile> touched = new ArrayList<>();
    int next = 0;
    for (int range = 0; range < ranges.size(); range++) {
      int first = Math.max(next, indexOf(ranges.firstKey(range)));
      next = indexOf(ranges.endKey(range) - 1) + 1;
      touched.addAll(tiles.subList(first, next));
    }
    return touched;
  }

  /** The size of {@link #touching(KeyRanges)}, without a walk over the tiles. */
  public int countTouching(KeyRanges ranges) {
    int count = 0;
    int next = 0;
    for (int range = 0; range < ranges.size(); range++) {
      int first = Math.max(next, indexOf(ranges.firstKey(range)));
      next = indexOf(ranges.endKey(range) - 1) + 1;
      count += next - first;
    }
    return count;
  }

  /** The positions of the tiles that hold any point of a box, in any slice, in key order. */
  public int[] touching(Box box) {
    IntArrayList positions = new IntArrayList();
    if (!box.isEmpty()) {
      collect(Cell.around(box), box, positions);
    }
    return positions.toIntArray();
  }

  private void collect(Cell cell, Box box, IntArrayList positions) {
    int position = indexOf(cell.firstKey());
    if (tiles.get(position).cell().level() <= cell.level()) {
      positions.add(position);
      return;
    }
    for (Cell child : cell.children()) {
      if (child.box().intersects(box)) {
        collect(child, box, positions);
      }
    }
  }

  public List<Cell> cells() {
    return tiles.stream().map(Tile::cell).toList();
  }

  /** For each worker, by name, the keys of which it is a replica or a reader. */
  public Map<String, KeyRanges> rangesByWorker() {
    return holdings.get();
  }

  private Map<String, KeyRanges> findHoldings() {
    Map<String, KeyRanges> held = new LinkedHashMap<>(index.get().rangesByWorker());
    for (ReadCopy copy : readCopies()) {
      copy.readers().forEach(reader -> held.merge(reader, copy.keys(), KeyRanges::union));
    }
    return Collections.unmodifiableMap(held);
  }

  /** The same tiles on the same workers, as dear as before, with the rows of a sample. */
  public Layout reweighed(Sample sample) {
    double[] weights = sample.weigh(cells());
    List<Tile> weighed = new ArrayList<>();
    for (Tile tile : tiles) {
      double weight = weights[weighed.size()] * tile.dearness();
      weighed.add(
          new Tile(
              tile.cell(), weight, tile.dearness(), tile.shard(), tile.replicas(), tile.readers()));
    }
    return new Layout(weighed);
  }

  /** The work of some rows: their weights, each times the dearness of its tile. */
  public Sample workOf(Sample rows) {
    double[] work = new double[rows.keys().length];
    int position = 0;
    for (int entry = 0; entry < work.length; entry++) {
      while (tiles.get(position).cell().endKey() <= rows.keys()[entry]) {
        position++;
      }
      work[entry] = rows.weights()[entry] * tiles.get(position).dearness();
    }
    return new Sample(rows.keys(), work, rows.shapes());
  }

  /** The workers that have any replica. */
  public Set<String> workers() {
    return rangesByWorker().keySet();
  }

  /** Returns the other workers that hold any of a worker's tiles. */
  public Set<String> mirrorsOf(String worker) {
    return replicaSets().stream()
        .map(ReplicaSet::replicas)
        .filter(replicas -> replicas.contains(worker))
        .flatMap(List::stream)
        .filter(other -> !other.equals(worker))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public double weight() {
    return weight;
  }

  public double rowWeight() {
    return rowWeight;
  }

  /** The weight that workers must fetch to get here from an earlier layout, each copy counted. */
  public double weightCopiedFrom(Layout earlier) {
    Map<String, KeyRanges> held = earlier.rangesByWorker();
    double copied = 0;
    for (Tile tile : tiles) {
      for (String worker : tile.replicas()) {
        copied +=
            held.getOrDefault(worker, KeyRanges.NONE).contains(tile.cell()) ? 0 : tile.rowWeight();
      }
    }
    return copied;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Layout layout && tiles.equals(layout.tiles);
  }

  @Override
  public int hashCode() {
    return tiles.hashCode();
  }

  @Override
  public String toString() {
    return "Layout" + tiles;
  }
}
