package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Shard;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Tile placement, by partitioning and local search: decides the layout that some workers should
 * have for some rows.
 *
 * <p>The workers form {@link MirrorGroups}, and each group holds one region of the map. {@link
 * TileSplitter} makes the tiles. Their regions are then chosen twice. The fresh choice divides the
 * tiles by {@link EquitableSplit}, deals out the {@link DenseAreas}, improves that by {@link
 * GainLoss}, and cuts each region into shards. The amended choice keeps the present shards, and
 * moves as few whole ones as it can, by the same gain and loss. It is taken unless it is much worse
 * than the fresh one. A large cluster first tries to replace only the replicas that are gone.
 *
 * <p>The weights that all this goes by are a guess from the rows. Once queries have shown where the
 * work really lies, {@link #follow} moves shards by that.
 */
public final class Placement {
  public static final int REPLICAS = 3;

  /** Placing tiles leaves no region above this multiple of the mean load. */
  private static final double MOST_LOAD_BY_TILES = 1.03;

  /** The same for moving whole shards, each of which is a twelfth of a region. */
  private static final double MOST_LOAD_BY_SHARDS = 1.07;

  /** The same for moving shards by measured work. */
  private static final double MOST_LOAD_BY_WORK = 1.05;

  /**
   * The same where the workers have time to spare. A move costs its takers more than that gains.
   */
  private static final double MOST_LOAD_WITH_HEADROOM = 1.4;

  /** Shards move by measured work only if that takes this part off the greatest load. */
  private static final double LEAST_RELIEF = 0.04;

  /** Ties must not draw shards together that are dearer than this, and were spread for it. */
  private static final double HOT_DEARNESS = 1.5;

  /** An amended layout may cut this many times the tied work that a fresh one cuts. */
  private static final double MOST_CUT = 1.5;

  /** Cutting this much more of the tied work is never a reason to copy every row. */
  private static final double NEGLIGIBLE_CUT = 0.01;

  /** A fresh layout is also taken if it copies less than this part of what the amended one does. */
  private static final double WORTH_NEW_SHARDS = 0.8;

  /** How often the shards of a region that stays too heavy are halved. */
  private static final int MOST_HALVINGS = 2;

  /** Where the work is great, tiles split, and the smaller ones show better just where that is. */
  private static final int ESTIMATES = 2;

  /**
   * A layout that could be chosen.
   *
   * @param cut the fraction of the tied work that lies in several regions
   * @param greatestLoad of a region, as a multiple of the mean
   */
  private record Candidate(Layout layout, double cut, double greatestLoad) {}

  /** The regions of some shards, and those among them whose loads count. */
  private record Regions(GainLoss all, BitSet judged) {
    Regions(GainLoss all) {
      this(all, new BitSet());
      judged.set(0, all.regions());
    }

    double greatestLoad() {
      return judged.stream().mapToDouble(all::load).max().orElse(0);
    }
  }

  private final Layout current;
  private final MirrorGroups groups;

  /** The new tiles, in the shards and on the workers where their rows are now. */
  private final Layout tiles;

  private final AffinityGraph graph;
  private final double[] storedByTile;
  private final ShardCutter cutter;
  private final DenseAreas denseAreas;

  private Placement(Layout current, MirrorGroups groups, Layout tiles, Sample stored, Sample all) {
    this.current = current;
    this.groups = groups;
    this.tiles = tiles;
    graph = TileGraph.of(tiles, all, groups.size());
    storedByTile = stored.weigh(tiles.cells());
    cutter = new ShardCutter(graph, groups.domains().workers().size());
    denseAreas = new DenseAreas(tiles, graph, all, groups.size());
  }

  /**
   * The layout to move to.
   *
   * @param stored the rows that lie where the current layout says, and cost something to move
   * @param incoming the rows that are about to be written
   * @param hosts the failure domain of each worker that may hold tiles, of which there must be one
   * @param minTiles the fewest tiles to make
   */
  public static Layout plan(
      Layout current, Sample stored, Sample incoming, Map<String, String> hosts, int minTiles) {
    Sample all = Sample.merge(List.of(stored, incoming));
    // The first rows need not keep the groups in which the workers happened to join.
    boolean areFirst = current.weight() == 0 && stored.weight() == 0 && incoming.weight() > 0;
    MirrorGroups groups =
        new MirrorGroups(areFirst ? Layout.UNPLACED : current, new FailureDomains(hosts));
    Sample pairs = groups.size() < DenseAreas.LEAST_REGIONS ? Sample.NONE : Overlaps.of(all);
    boolean mostlyNew = stored.weight() <= incoming.weight();
    Layout tiles = TileSplitter.cut(TileCosts.forCopying(current), all, hosts.size(), minTiles);
    for (int round = 0; round < ESTIMATES && mostlyNew; round++) {
      tiles = TileSplitter.cut(TileCosts.estimated(tiles, all, pairs), all, hosts.size(), minTiles);
    }
    Placement placement = new Placement(current, groups, tiles, stored, all);
    Candidate fresh = placement.fresh(pairs);
    if (stored.weight() <= incoming.weight() / 4 || !hasShards(current)) {
      return fresh.layout;
    }
    if (groups.size() >= DenseAreas.LEAST_REGIONS && placement.hasRegionForEachGroup()) {
      Layout inPlace = TileSplitter.cutInPlace(current, all, hosts.size(), minTiles);
      Placement repair = new Placement(current, groups, inPlace, stored, all);
      Candidate least = repair.amended(repair::dealOrphans, Double.POSITIVE_INFINITY);
      if (repair.better(least, fresh).equals(least)
          && LayoutDrift.of(least.layout, all, hosts, minTiles) != LayoutDrift.PLACEMENT) {
        return least.layout;
      }
    }
    return placement.better(placement.amended(placement::moveWhole, MOST_LOAD_BY_SHARDS), fresh)
        .layout;
  }

  /**
   * Moves whole shards from the regions that were measured to be busiest, and splits those that are
   * too hot to move whole. It returns the current layout unless that helps notably.
   *
   * @param current a layout that has not {@linkplain LayoutDrift#PLACEMENT drifted}
   * @param stored the rows that lie there
   */
  public static Layout follow(
      Layout current, Sample stored, MeasuredWork work, Map<String, String> hosts, int minTiles) {
    Sample rows = work.withTracedKeys(stored);
    Layout tiles = current.reweighed(rows);
    for (int round = 0; round < ESTIMATES; round++) {
      double[] byTile = work.byTile(tiles);
      if (Arrays.stream(byTile).sum() == 0) {
        return current;
      }
      tiles =
          TileSplitter.cutInPlace(WorkWeights.blended(tiles, byTile), rows, hosts.size(), minTiles);
    }
    FailureDomains domains = new FailureDomains(hosts);
    Placement placement =
        new Placement(current, new MirrorGroups(current, domains), tiles, stored, stored);
    double before =
        placement
            .byWork(placement.cutter.lasting(tiles), work, Double.POSITIVE_INFINITY)
            .greatestLoad();
    if (before <= LayoutDrift.MOST_LOAD) {
      // The measurements are no more exact than that.
      return current;
    }
    double mostLoad = Math.clamp(work.headroom(), MOST_LOAD_BY_WORK, MOST_LOAD_WITH_HEADROOM);
    Candidate after =
        placement.amended(shards -> placement.byWork(shards, work, mostLoad), mostLoad);
    if (after.greatestLoad >= (1 - LEAST_RELIEF) * before) {
      return current;
    }
    Layout recorded = WorkWeights.recorded(after.layout, new MirrorGroups(after.layout, domains));
    Layout target = TileSplitter.refined(recorded, stored, hosts.size(), minTiles);
    // A layout that would be placed anew at once is not worth moving to.
    return LayoutDrift.of(target, stored, hosts, minTiles) == LayoutDrift.PLACEMENT
        ? current
        : target;
  }

  private Regions byWork(List<int[]> shards, MeasuredWork work, double mostLoad) {
    List<List<String>> holders = holders(shards);
    double[] weights = sums(shards, tile -> WorkWeights.workOf(tiles.tiles().get(tile)));
    AffinityGraph coarse =
        graph.coarsened(shards).withWeights(groups.workOfMirrors(holders, weights));
    int[] before = holders.stream().mapToInt(groups::holding).toArray();
    GainLoss regions = new GainLoss(coarse, copyCosts(shards), groups, before, work::capacity);
    BitSet givers = new BitSet();
    IntStream.range(0, groups.size())
        .filter(at -> work.areHot(groups.mirrors(at)))
        .forEach(givers::set);
    if (!givers.isEmpty()) {
      WorkLeveller.level(
          coarse, regions, sums(shards, tile -> storedByTile[tile]), mostLoad, givers);
    }
    return new Regions(regions, givers);
  }

  private static double[] sums(List<int[]> shards, IntToDoubleFunction ofTile) {
    return shards.stream()
        .mapToDouble(shard -> Arrays.stream(shard).mapToDouble(ofTile).sum())
        .toArray();
  }

  /** Whether every tile is in a shard. Releases up to 0.2 had none. */
  static boolean hasShards(Layout layout) {
    return layout.shards().stream().noneMatch(shard -> shard.id() == Shard.NONE);
  }

  private boolean hasRegionForEachGroup() {
    return current.replicaSets().stream()
            .map(set -> groups.holding(set.replicas()))
            .filter(group -> group != MirrorGroups.NONE)
            .distinct()
            .count()
        == groups.size();
  }

  private Candidate better(Candidate amended, Candidate fresh) {
    double tolerance = MOST_LOAD_BY_SHARDS - MOST_LOAD_BY_TILES;
    double mostCut = MOST_CUT * fresh.cut + NEGLIGIBLE_CUT;
    double presentCut = presentCut();
    // Only moves by measured work cut more than that, and their islands are there on purpose.
    mostCut = presentCut > mostCut ? presentCut + mostCut - fresh.cut : mostCut;
    boolean isGoodEnough =
        amended.layout.workers().equals(groups.domains().workers())
            && amended.cut <= mostCut
            && amended.greatestLoad
                <= Math.max(LayoutDrift.MOST_LOAD, fresh.greatestLoad + tolerance);
    return isGoodEnough
            && WORTH_NEW_SHARDS * amended.layout.weightCopiedFrom(current)
                <= fresh.layout.weightCopiedFrom(current)
        ? amended
        : fresh;
  }

  private double presentCut() {
    return cut(tiles.tiles().stream().mapToInt(tile -> groups.holding(tile.replicas())).toArray());
  }

  private double cut(int[] regionOfTile) {
    return graph.coarsened(singleTiles()).cut(regionOfTile);
  }

  private Candidate fresh(Sample pairs) {
    double[] pairsByTile = pairs.times(groups.size()).weigh(tiles.cells());
    int[] divided = graph.numbered(matched(denseAreas.divide(pairsByTile)));
    CopyCosts costs = copyCosts(singleTiles());
    GainLoss regions =
        new GainLoss(graph, costs, groups, StripedSlices.evened(graph, divided, groups.size()));
    LoadLeveller.level(graph, regions, MOST_LOAD_BY_TILES);
    regions.reinsert(MOST_LOAD_BY_TILES, new BitSet());
    List<int[]> shards = new ArrayList<>();
    for (int region = 0; region < groups.size(); region++) {
      shards.addAll(cutter.cut(regions.nodesOf(region).toIntArray(), REPLICAS));
    }
    int[] regionOfShard = shards.stream().mapToInt(shard -> regions.regionOf(shard[0])).toArray();
    return candidate(
        shards,
        regionOfShard,
        Collections.nCopies(shards.size(), List.of()),
        regions.greatestLoad());
  }

  /** Puts regions in the order of the groups, greedily giving each to the one that lacks least. */
  private List<int[]> matched(List<int[]> regions) {
    record Match(int region, int group, double cost) {}
    CopyCosts costs = copyCosts(regions);
    List<Match> matches = new ArrayList<>();
    for (int region = 0; region < regions.size(); region++) {
      for (int group = 0; group < groups.size(); group++) {
        matches.add(new Match(region, group, costs.of(region, groups.mirrors(group))));
      }
    }
    matches.sort(Comparator.comparingDouble(Match::cost));
    int[][] byGroup = new int[groups.size()][];
    BitSet taken = new BitSet();
    for (Match match : matches) {
      if (byGroup[match.group] == null && !taken.get(match.region)) {
        byGroup[match.group] = regions.get(match.region);
        taken.set(match.region);
      }
    }
    return List.of(byGroup);
  }

  private Candidate amended(Function<List<int[]>, Regions> mover, double mostLoad) {
    List<int[]> shards = cutter.lasting(tiles);
    Regions regions = mover.apply(shards);
    for (int round = 0; round < MOST_HALVINGS && regions.greatestLoad() > mostLoad; round++) {
      List<int[]> finer = new ArrayList<>();
      for (int shard = 0; shard < shards.size(); shard++) {
        int region = regions.all.regionOf(shard);
        boolean tooHeavy = regions.judged.get(region) && regions.all.load(region) > mostLoad;
        finer.addAll(tooHeavy ? cutter.cut(shards.get(shard), 2) : List.of(shards.get(shard)));
      }
      shards = finer;
      regions = mover.apply(shards);
    }
    return candidate(shards, regions.all.assignment(), holders(shards), regions.greatestLoad());
  }

  /** Returns the graph of some shards, weighed by the work that spares leave to their mirrors. */
  private AffinityGraph ofMirrors(List<int[]> shards) {
    double[] weights = shards.stream().mapToDouble(graph::weight).toArray();
    return graph.coarsened(shards).withWeights(groups.workOfMirrors(holders(shards), weights));
  }

  /**
   * Replaces only the replicas that are gone. A group that gives keys away must export them and
   * then derive its rims and totals anew, which holds up every wide query. A large cluster has
   * enough regions to take a shard each. See journal/thin-repairs.md.
   */
  private Regions dealOrphans(List<int[]> shards) {
    AffinityGraph coarse = ofMirrors(shards);
    int[] before = holders(shards).stream().mapToInt(groups::holding).toArray();
    int[] dealt = RegionChanges.dealOrphans(coarse, before, groups.size());
    return new Regions(new GainLoss(coarse, copyCosts(shards), groups, dealt));
  }

  private Regions moveWhole(List<int[]> shards) {
    double[] weights = shards.stream().mapToDouble(graph::weight).toArray();
    AffinityGraph coarse = ofMirrors(shards);
    int[] before = holders(shards).stream().mapToInt(groups::holding).toArray();
    BitSet dense = denseAreas.among(shards);
    int[] changed = RegionChanges.apply(coarse, before, groups.size(), dense);
    GainLoss regions = new GainLoss(coarse, copyCosts(shards), groups, changed);
    LoadLeveller.level(coarse, regions, MOST_LOAD_BY_SHARDS);
    BitSet settled = (BitSet) dense.clone();
    double[] rows = sums(shards, tile -> tiles.tiles().get(tile).rowWeight());
    IntStream.range(0, rows.length)
        .filter(at -> weights[at] > HOT_DEARNESS * rows[at])
        .forEach(settled::set);
    regions.reinsert(MOST_LOAD_BY_SHARDS, settled);
    return new Regions(regions);
  }

  private List<int[]> singleTiles() {
    return IntStream.range(0, graph.size()).mapToObj(tile -> new int[] {tile}).toList();
  }

  private List<List<String>> holders(List<int[]> shards) {
    return shards.stream().map(shard -> tiles.tiles().get(shard[0]).replicas()).toList();
  }

  private CopyCosts copyCosts(List<int[]> nodes) {
    return new CopyCosts(tiles, storedByTile, nodes);
  }

  private Candidate candidate(
      List<int[]> shards, int[] regionOfShard, List<List<String>> holders, double greatestLoad) {
    List<List<String>> replicas =
        ShardReplicas.choose(
            graph.coarsened(shards), groups, copyCosts(shards), regionOfShard, holders);
    int[] regionOfTile =
        Arrays.stream(graph.numbered(shards)).map(shard -> regionOfShard[shard]).toArray();
    return new Candidate(layout(shards, replicas), cut(regionOfTile), greatestLoad);
  }

  /** A shard keeps its id if it keeps its keys, and otherwise gets a new one. */
  private Layout layout(List<int[]> shards, List<List<String>> replicas) {
    Map<Integer, KeyRanges> keysById = new HashMap<>();
    current.shards().forEach(shard -> keysById.merge(shard.id(), shard.keys(), KeyRanges::union));
    int lastId = Collections.max(keysById.keySet());
    Map<KeyRanges, Integer> ids = new HashMap<>();
    keysById.forEach((id, keys) -> ids.put(keys, id));
    Tile[] placed = tiles.tiles().toArray(Tile[]::new);
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Cell> cells =
          Arrays.stream(shards.get(shard)).mapToObj(tile -> placed[tile].cell()).toList();
      int id = ids.getOrDefault(KeyRanges.of(cells), Shard.NONE);
      id = id == Shard.NONE ? ++lastId : id;
      List<String> names = List.copyOf(replicas.get(shard));
      for (int tile : shards.get(shard)) {
        placed[tile] = placed[tile].withShard(id).withReplicas(names);
      }
    }
    return new Layout(List.of(placed));
  }
}
