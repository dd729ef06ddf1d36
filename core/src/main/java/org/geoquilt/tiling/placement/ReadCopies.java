package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Shard;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Selective replication: gives hot shards {@linkplain Tile#readers readers} on idle workers. No
 * shard changes its replicas. It assumes that routing shares a shard's reads so that its holders
 * are about equally busy.
 */
public final class ReadCopies {
  private static final double MOST_LOAD = 1.1;

  /** A shard's work is dealt to its holders in so many parts. */
  private static final int PARTS = 32;

  /** One shard, whose holders are its replicas and then its readers. */
  private record Piece(Shard shard, double work, double rows, List<String> holders) {}

  private final List<Piece> pieces = new ArrayList<>();
  private final Map<String, Double> capacities = new LinkedHashMap<>();
  private final Map<String, Double> rows = new HashMap<>();

  private ReadCopies(Layout layout, MeasuredWork work) {
    double[] byTile = work.byTile(layout);
    layout.workers().forEach(worker -> capacities.put(worker, work.capacity(List.of(worker))));
    for (Shard shard : layout.shards()) {
      List<Tile> tiles = layout.touching(shard.keys());
      Piece piece =
          new Piece(
              shard,
              tiles.stream().mapToDouble(t -> byTile[layout.indexOf(t.cell().firstKey())]).sum(),
              tiles.stream().mapToDouble(Tile::rowWeight).sum(),
              new ArrayList<>(tiles.getFirst().holders()));
      pieces.add(piece);
      piece.holders.forEach(worker -> rows.merge(worker, piece.rows, Double::sum));
    }
    // Those with the fewest choices are dealt first.
    pieces.sort(Comparator.comparingDouble(piece -> piece.work));
  }

  /** Returns the layout with more readers, or the same one unless those help notably. */
  public static Layout plan(Layout current, Sample stored, MeasuredWork work) {
    ReadCopies copies = new ReadCopies(current.reweighed(stored), work);
    double mostRows =
        WorkLeveller.MOST_ROWS * Placement.REPLICAS * stored.weight() / current.workers().size();
    double before = Collections.max(copies.loads().values());
    for (int step = 0; step < 4 * current.workers().size() && copies.addOne(mostRows); ) {
      step++;
    }
    if (Collections.max(copies.loads().values()) > 0.96 * before) {
      return current;
    }
    Tile[] tiles = current.tiles().toArray(Tile[]::new);
    for (Piece piece : copies.pieces) {
      List<String> readers =
          piece.holders.subList(piece.shard.replicas().size(), piece.holders.size());
      for (Tile tile : current.touching(piece.shard.keys())) {
        tiles[current.indexOf(tile.cell().firstKey())] = tile.withReaders(readers);
      }
    }
    return new Layout(List.of(tiles));
  }

  private boolean addOne(double mostRows) {
    Map<String, Double> loads = loads();
    double mean = loads.values().stream().mapToDouble(Double::doubleValue).average().orElseThrow();
    String busiest = Collections.max(loads.keySet(), Comparator.comparing(loads::get));
    Optional<Piece> hottest =
        pieces.stream()
            .filter(piece -> piece.holders.contains(busiest) && piece.work > 0)
            .filter(piece -> piece.holders.stream().allMatch(other -> loads.get(other) > mean))
            .max(Comparator.comparingDouble(piece -> piece.work / piece.holders.size()));
    if (loads.get(busiest) <= MOST_LOAD * mean || hottest.isEmpty()) {
      return false;
    }
    Piece piece = hottest.get();
    Optional<String> idlest =
        loads.keySet().stream()
            .filter(worker -> loads.get(worker) < mean && rows.get(worker) + piece.rows <= mostRows)
            .min(Comparator.comparing(loads::get));
    idlest.ifPresent(piece.holders::add);
    idlest.ifPresent(worker -> rows.merge(worker, piece.rows, Double::sum));
    return idlest.isPresent();
  }

  private Map<String, Double> loads() {
    Map<String, Double> loads = new LinkedHashMap<>();
    capacities.keySet().forEach(worker -> loads.put(worker, 0.0));
    for (int part = 0; part < PARTS; part++) {
      for (Piece piece : pieces) {
        String idlest = Collections.min(piece.holders, Comparator.comparing(loads::get));
        loads.merge(idlest, piece.work / PARTS / capacities.get(idlest), Double::sum);
      }
    }
    return loads;
  }
}
