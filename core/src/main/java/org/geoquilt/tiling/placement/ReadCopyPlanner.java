package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;

/**
 * Selective replication: decides which keys of a hot region get {@linkplain ReadCopy readers}, and
 * on which workers. No tile changes its replicas.
 *
 * <p>The amount goes by utilisation, so a slow machine is relieved like a dear region. Traces only
 * say which run of tiles has that much work in the fewest rows. A wrong guess is mended in the next
 * round, by a further copy or by further readers. One instance makes one plan. See
 * journal/read-copies.md.
 */
public final class ReadCopyPlanner {
  /** Mirrors are hot above this multiple of the mean utilisation. */
  private static final double HOT_LOAD = 1.2;

  /** Below this utilisation tasks hardly wait, however uneven the work is. */
  private static final double LEAST_HOT_UTILISATION = 0.25;

  /** A plan brings givers down to this multiple of the mean, and takers no higher. */
  private static final double EVEN_LOAD = 1.05;

  /** A copy is idle if its mirrors would stay below this part of the hot limit without it. */
  private static final double COOL = 0.9;

  /** Each copy adds a task to every wide query, which a smaller part of a region is not worth. */
  private static final double LEAST_PART_OF_WORK = 0.12;

  /** In a collapse the other workers fall idle, so the mean says too little of what they bear. */
  private static final double MOST_PART_OF_WORK = 0.6;

  /** These are parts of a mean region's rows. They bound a copy's time, and a reader's disk. */
  private static final double MOST_ROWS_OF_COPY = 1.0 / 3;

  static final double MOST_ROWS_OF_READER = 0.5;

  /**
   * A smaller set is a few shards on a spare, whose heat comes from the other sets that it is in.
   */
  private static final double LEAST_ROWS_OF_GIVER = 0.2;

  private static final int MOST_COPIES_OF_REGION = 4;

  /** A lone reader would get a task of every query, and each of its pauses would delay them all. */
  private static final int LEAST_NEW_READERS = 2;

  /** Each new reader fetches from a hot mirror. */
  private static final int MOST_NEW_READERS = 4;

  private static final int MOST_READERS = 12;

  /** Some consecutive tiles of one region. */
  private record Run(int first, int end, double work, double rows) {}

  private final Layout layout;
  private final Map<String, WorkProfile> profiles;
  private final double mean;
  private final double rowsOfRegion;

  /** The utilisation that this plan has added to each worker. */
  private final Map<String, Double> added = new HashMap<>();

  private final List<ReadCopy> planned = new ArrayList<>();

  /** A worker without a profile is taken to be away. */
  public ReadCopyPlanner(Layout layout, Map<String, WorkProfile> profiles) {
    this.layout = layout;
    this.profiles = profiles;
    mean = utilisation(layout.workers());
    rowsOfRegion = Placement.REPLICAS * layout.rowWeight() / Math.max(1, layout.workers().size());
  }

  /** Returns the utilisation above which mirrors are hot. */
  public double hotLimit() {
    return Math.max(LEAST_HOT_UTILISATION, HOT_LOAD * mean);
  }

  /** Returns the part of these workers' cores that tasks hold, or 0 if all are away. */
  public double utilisation(Collection<String> workers) {
    double busy = 0;
    for (String worker : workers) {
      WorkProfile profile = profiles.get(worker);
      if (profile != null) {
        busy += (profile.utilisation() + added.getOrDefault(worker, 0.0)) * profile.cores();
      }
    }
    return busy / Math.max(1, cores(workers));
  }

  private int cores(Collection<String> workers) {
    return workers.stream()
        .filter(profiles::containsKey)
        .mapToInt(worker -> profiles.get(worker).cores())
        .sum();
  }

  /** Whether the mirrors would not be hot if they had all their readers' work as well. */
  public boolean canSpareReaders(List<String> mirrors) {
    double lent =
        copiesOf(mirrors).stream().mapToDouble(copy -> coresAt(copy, copy.readers())).sum();
    return utilisation(mirrors) + lent / Math.max(1, cores(mirrors)) < COOL * hotLimit();
  }

  /** Returns how many cores the copy's readers among some workers spend on it, by their traces. */
  private double coresAt(ReadCopy copy, List<String> workers) {
    double cores = 0;
    for (String reader :
        workers.stream().filter(copy.readers()::contains).filter(profiles::containsKey).toList()) {
      WorkProfile profile = profiles.get(reader);
      Sample places = profile.places();
      double there = 0;
      for (int entry = 0; entry < places.keys().length; entry++) {
        there += copy.keys().contains(places.keys()[entry]) ? places.weights()[entry] : 0;
      }
      cores += there > 0 ? profile.utilisation() * profile.cores() * there / places.weight() : 0;
    }
    return cores;
  }

  private List<ReadCopy> copiesOf(List<String> mirrors) {
    return layout.readCopies().stream().filter(copy -> copy.replicas().equals(mirrors)).toList();
  }

  /**
   * Returns the copies to make, each with only its new readers. No worker is in two of them.
   *
   * @param givers the sets of replicas that have been hot for long enough
   * @param takers the workers that can fetch rows now
   * @param beingFetched the keys that get readers already, whose effect is not known yet
   */
  public List<ReadCopy> plan(Set<List<String>> givers, Set<String> takers, KeyRanges beingFetched) {
    Set<String> free = new TreeSet<>(takers);
    free.retainAll(profiles.keySet());
    double[] work = new MeasuredWork(profiles, Set.of()).byTile(layout);
    List<ReplicaSet> hottestFirst =
        layout.replicaSets().stream()
            .filter(set -> givers.contains(set.replicas()))
            .filter(set -> utilisation(set.replicas()) > hotLimit())
            .filter(set -> rowsAt(set.keys()) >= LEAST_ROWS_OF_GIVER * rowsOfRegion)
            .sorted(Comparator.comparingDouble(set -> -utilisation(set.replicas())))
            .toList();
    hottestFirst.forEach(set -> set.replicas().forEach(free::remove));
    for (ReplicaSet set : hottestFirst) {
      causeOfHeat(set.replicas())
          .ifPresentOrElse(
              copy -> relieveReaders(copy, beingFetched, free), () -> lend(set, work, free));
    }
    return List.copyOf(planned);
  }

  /**
   * Returns the copy that makes these mirrors hot, if any does. Either they read it, and would not
   * be hot otherwise, or it is their own, and its readers' groups are full. If such mirrors lent
   * more tiles, each copy would bring about the next.
   */
  private Optional<ReadCopy> causeOfHeat(List<String> mirrors) {
    ToDoubleFunction<ReadCopy> read = copy -> coresAt(copy, mirrors);
    double reading = layout.readCopies().stream().mapToDouble(read).sum();
    return utilisation(mirrors) - reading / cores(mirrors) <= hotLimit()
        ? layout.readCopies().stream().max(Comparator.comparingDouble(read))
        : copiesOf(mirrors).stream()
            .filter(copy -> utilisation(groupsOfReaders(copy)) > hotLimit())
            .findFirst();
  }

  private Set<String> groupsOfReaders(ReadCopy copy) {
    Set<String> workers = new TreeSet<>(copy.readers());
    copy.readers().forEach(reader -> workers.addAll(layout.mirrorsOf(reader)));
    return workers;
  }

  private void relieveReaders(ReadCopy copy, KeyRanges beingFetched, Set<String> free) {
    if (copy.readers().size() + MOST_NEW_READERS <= MOST_READERS
        && !beingFetched.intersects(copy.keys())
        && planned.stream().noneMatch(other -> other.keys().equals(copy.keys()))) {
      Set<String> groups = groupsOfReaders(copy);
      double excess = Math.max(0, utilisation(groups) - EVEN_LOAD * mean);
      addReaders(copy.replicas(), copy.keys(), excess * cores(groups), free);
    }
  }

  private void lend(ReplicaSet set, double[] workOfTiles, Set<String> free) {
    List<Tile> tiles =
        new ArrayList<>(
            layout.touching(set.keys()).stream().filter(tile -> tile.readers().isEmpty()).toList());
    double all = tiles.stream().mapToDouble(tile -> workOf(tile, workOfTiles)).sum();
    double load = utilisation(set.replicas());
    double wanted = all * Math.min(MOST_PART_OF_WORK, 1 - EVEN_LOAD * mean / load);
    for (int copies = copiesOf(set.replicas()).size();
        copies < MOST_COPIES_OF_REGION && all > 0 && wanted >= LEAST_PART_OF_WORK * all;
        copies++) {
      Optional<Run> run = bestRun(tiles, workOfTiles, wanted);
      if (run.isEmpty()) {
        return;
      }
      List<Tile> lent = tiles.subList(run.get().first, run.get().end);
      KeyRanges keys = KeyRanges.of(lent.stream().map(Tile::cell).toList());
      double cores = run.get().work / all * load * cores(set.replicas());
      if (!addReaders(set.replicas(), keys, cores, free)) {
        return;
      }
      lent.clear();
      wanted -= run.get().work;
    }
  }

  private double workOf(Tile tile, double[] workOfTiles) {
    return workOfTiles[layout.indexOf(tile.cell().firstKey())];
  }

  /**
   * Returns the run with the fewest rows that has the wanted work, or else the one with the most
   * work. A run along the curve is compact, and so needs small rims and cuts few chunks.
   */
  private Optional<Run> bestRun(List<Tile> tiles, double[] workOfTiles, double wanted) {
    double[] works = tiles.stream().mapToDouble(tile -> workOf(tile, workOfTiles)).toArray();
    List<Run> runs = new ArrayList<>();
    for (int first = 0; first < works.length; first++) {
      double work = 0;
      double rows = 0;
      int end = first;
      while (end < works.length
          && work < wanted
          && rows + tiles.get(end).rowWeight() <= MOST_ROWS_OF_COPY * rowsOfRegion) {
        rows += tiles.get(end).rowWeight();
        work += works[end++];
      }
      runs.add(new Run(first, end, work, rows));
    }
    return runs.stream()
        .filter(run -> run.work > 0)
        .min(
            Comparator.comparingDouble((Run run) -> -Math.min(run.work, wanted))
                .thenComparingDouble(Run::rows));
  }

  /**
   * Adds readers from the idlest groups until those have room for so many cores of work. A reader's
   * mirrors take over its own tasks, so the room is that of its whole group.
   */
  private boolean addReaders(List<String> mirrors, KeyRanges keys, double cores, Set<String> free) {
    double rows = rowsAt(keys);
    // Copies of one region have different readers, or they would be taken for one.
    Set<String> barred = new HashSet<>(mirrors);
    copiesOf(mirrors).forEach(copy -> barred.addAll(copy.readers()));
    Map<String, List<String>> groups = new HashMap<>();
    for (String worker : free) {
      if (!barred.contains(worker)
          && rowsReadBy(worker) + rows <= MOST_ROWS_OF_READER * rowsOfRegion) {
        List<String> group = new ArrayList<>(layout.mirrorsOf(worker));
        group.add(worker);
        groups.put(worker, group);
      }
    }
    groups.values().removeIf(group -> utilisation(group) >= EVEN_LOAD * mean);
    List<String> readers = new ArrayList<>();
    Set<String> sharing = new HashSet<>();
    while (!groups.isEmpty()
        && readers.size() < MOST_NEW_READERS
        && (readers.size() < LEAST_NEW_READERS || roomOf(sharing) < cores)) {
      String idlest =
          Collections.min(
              groups.keySet(),
              Comparator.<String, Boolean>comparing(sharing::contains)
                  .thenComparingDouble(worker -> utilisation(groups.get(worker)))
                  .thenComparingDouble(this::rowsReadBy)
                  .thenComparingDouble(worker -> utilisation(List.of(worker)))
                  .thenComparing(Comparator.naturalOrder()));
      readers.add(idlest);
      sharing.addAll(groups.remove(idlest));
    }
    if (!readers.isEmpty()) {
      sharing.forEach(worker -> added.merge(worker, cores / cores(sharing), Double::sum));
      readers.forEach(free::remove);
      planned.add(new ReadCopy(mirrors, readers, keys));
    }
    return !readers.isEmpty();
  }

  private double roomOf(Set<String> workers) {
    return (EVEN_LOAD * mean - utilisation(workers)) * cores(workers);
  }

  private double rowsReadBy(String worker) {
    return layout.readCopies().stream()
        .filter(copy -> copy.readers().contains(worker))
        .mapToDouble(copy -> rowsAt(copy.keys()))
        .sum();
  }

  private double rowsAt(KeyRanges keys) {
    return layout.touching(keys).stream().mapToDouble(Tile::rowWeight).sum();
  }
}
