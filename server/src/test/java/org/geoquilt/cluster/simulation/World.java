package org.geoquilt.cluster.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.layer.LayerManifest;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/** The simulated cluster: its workers, its catalog, and the network to both. */
public final class World implements Replicas {
  private static final int WORKERS = 5;

  private final Timeline time = new Timeline();
  private final RandomGenerator random;
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final Map<String, SimulatedWorker> workers = new TreeMap<>();
  private final List<Link> links = new ArrayList<>();
  private final Referee referee;
  private int mergedParts;

  /** The chance that a message is lost or late. Some runs have a good network, some a bad one. */
  private double lossRate;

  /** Whether orders to discard wait in a queue, so that the tiles may be back by their turn. */
  private final boolean slowDiscards;

  private long longestDiscardDelay = 3000;
  private boolean hasReaders;

  World(long seed) {
    random = new SplittableRandom(seed);
    slowDiscards = random.nextBoolean();
    lossRate = random.nextBoolean() ? 0.01 : random.nextDouble(0.12);
    // A fast clock, so that tables count as quiet while loads are still under way.
    LongSupplier hurried = () -> 4 * time.nanos();
    for (int number = 0; number < WORKERS; number++) {
      workers.put(
          "w" + number, new SimulatedWorker("w" + number, ensemble, () -> ++mergedParts, hurried));
    }
    referee = new Referee(new Catalog(ensemble.connect()), workers, workers().getFirst());
  }

  public Timeline time() {
    return time;
  }

  public RandomGenerator random() {
    return random;
  }

  public SimulatedWorker worker(String name) {
    return workers.get(name);
  }

  List<SimulatedWorker> workers() {
    return List.copyOf(workers.values());
  }

  List<Link> links() {
    return links;
  }

  Referee referee() {
    return referee;
  }

  /** Makes the first version, without faults. */
  void begin(UnaryOperator<Snapshot> first) {
    try (Catalog catalog = new Catalog(ensemble.connect());
        Lease lease = catalog.openWrite()) {
      catalog.update(lease, empty -> new CatalogChange(first.apply(empty)));
    }
    referee.observe();
    workers.values().forEach(worker -> time.spawn(() -> keepMerging(worker)));
  }

  /** A new node's way to the catalog. */
  Link connect() {
    Link link = new Link(this, ensemble.connect());
    links.add(link);
    return link;
  }

  public Catalog newCatalog() {
    return new Catalog(connect());
  }

  /** The pause comes before each transaction leaves, and so after all that it was decided on. */
  public Catalog newSharedCatalog(Runnable pause) {
    return new Catalog(connect().shared(pause));
  }

  /** Whether a message comes to grief. */
  public boolean loses() {
    return random.nextDouble() < lossRate;
  }

  /** How long a message takes: mostly nothing, and now and then as long as a paused process. */
  public long latency() {
    if (random.nextInt(4) > 0) {
      return 0;
    }
    return random.nextLong(random.nextInt(8) == 0 && loses() ? 3000 : 40);
  }

  void delayDiscardsFor(long milliseconds) {
    longestDiscardDelay = milliseconds;
  }

  void healNetwork() {
    lossRate = 0;
  }

  /** Until the network is healed. */
  public boolean isStormy() {
    return lossRate > 0;
  }

  /** Another layout: some quadrants split or merged, and given to workers at random. */
  public Layout shuffled(Layout layout) {
    List<Tile> tiles = new ArrayList<>();
    for (Cell quadrant : Cell.ROOT.children()) {
      List<Tile> present = layout.touching(KeyRanges.of(quadrant));
      if (present.getFirst().cell().level() > 0 && random.nextBoolean()) {
        present.forEach(tile -> tiles.add(withAnyReaders(tile)));
        continue;
      }
      for (Cell cell : random.nextInt(4) == 0 ? quadrant.children() : List.of(quadrant)) {
        List<String> names = new ArrayList<>(workers.keySet());
        Collections.shuffle(names, random);
        tiles.add(withAnyReaders(new Tile(cell, 1, names.subList(0, 3))));
      }
    }
    return new Layout(tiles);
  }

  private Tile withAnyReaders(Tile tile) {
    if (!hasReaders) {
      return tile;
    }
    Tile read =
        tile.withReaders(workers.keySet().stream().filter(_ -> random.nextBoolean()).toList());
    read.readers().forEach(_ -> referee.count("readers"));
    return read;
  }

  /** From now on, each shuffled layout gives its tiles other read-only copies. */
  void addReaders() {
    hasReaders = true;
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return worker(worker).inventory(version);
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    copies.forEach(copy -> copy(worker, copy));
  }

  private void copy(String worker, Copy copy) {
    List<SimulatedWorker> reached = new ArrayList<>();
    for (String peer : copy.peers()) {
      if (!loses() && worker(peer).isReachable() && worker(worker).fetches()) {
        worker(worker).fetch(copy.log(), copy.ranges(), worker(peer));
        reached.add(worker(peer));
      }
    }
    reached.forEach(peer -> worker(worker).fetchPrefixes(copy.log(), copy.ranges(), peer));
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    try {
      worker(worker).checkpoint(order);
      referee.count("checkpoints");
    } finally {
      referee.checkNothingIsLost();
    }
  }

  /** Has a worker merge whenever it likes, until the run ends. */
  private void keepMerging(SimulatedWorker worker) {
    while (true) {
      time.sleep(random.nextLong(1, 1500));
      List<LayerManifest> before = List.copyOf(worker.disk().manifests());
      worker.merge(
          () -> referee.count("merges in memory"),
          () -> {
            referee.count("compactions");
            time.sleep(latency() + random.nextLong(300));
          });
      if (!before.equals(worker.disk().manifests())) {
        referee.checkNothingIsLost();
      }
    }
  }

  @Override
  public void discard(String worker, Discard order) {
    if (isStormy() && slowDiscards) {
      time.after(random.nextLong(longestDiscardDelay), () -> obey(worker, order));
    } else {
      obey(worker, order);
    }
  }

  private void obey(String worker, Discard order) {
    worker(worker).discard(order);
    referee.checkNothingIsLost();
  }
}
