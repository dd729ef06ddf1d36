package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.geoquilt.geometry.Box;

/**
 * What placement divides: <em>nodes</em>, which are tiles or whole shards. Each has a weight and a
 * box, lies next to others, and is <em>tied</em> to others by borders and by shapes. Nodes are
 * numbered from 0, and boxes are in the grid's steps. Immutable.
 */
final class AffinityGraph {
  /**
   * A tile or a shard.
   *
   * @param weight never zero
   * @param box around its sampled rows; empty if there are none
   * @param site where it counts as lying; never empty
   * @param stripeKeys the number of its keys if it is one of the {@link StripedSlices}, else 0
   */
  record Node(double weight, Box box, Box site, long stripeKeys) {
    Node plus(Node other) {
      return new Node(
          weight + other.weight,
          box.union(other.box),
          site.union(other.site),
          stripeKeys + other.stripeKeys);
    }
  }

  /** Nodes that had better be in one region, and the work at stake. A mean node's ties sum to 1. */
  record Tie(int[] nodes, double weight) {}

  private final List<Node> nodes;
  private final List<IntList> neighbours;
  private final List<Tie> ties;
  private final List<List<Tie>> tiesByNode;

  AffinityGraph(List<Node> nodes, List<IntList> neighbours, List<Tie> ties) {
    this.nodes = nodes;
    this.neighbours = neighbours;
    this.ties = ties;
    tiesByNode = Stream.<List<Tie>>generate(ArrayList::new).limit(nodes.size()).toList();
    for (Tie tie : ties) {
      for (int node : tie.nodes) {
        tiesByNode.get(node).add(tie);
      }
    }
  }

  /**
   * The graph whose nodes are these clusters, which between them have every node once. Each tie is
   * measured against the other ties of its clusters, so that the shape of a region counts as much
   * in a city as in a desert.
   */
  AffinityGraph coarsened(List<int[]> clusters) {
    int[] clusterOf = numbered(clusters);
    List<Node> merged = new ArrayList<>();
    List<IntList> adjacent = new ArrayList<>();
    for (int[] cluster : clusters) {
      merged.add(Arrays.stream(cluster).mapToObj(nodes::get).reduce(Node::plus).orElseThrow());
      adjacent.add(
          IntArrayList.toList(
              Arrays.stream(cluster)
                  .flatMap(node -> neighbours(node).intStream())
                  .map(node -> clusterOf[node])
                  .filter(other -> other != clusterOf[cluster[0]])
                  .distinct()));
    }
    return new AffinityGraph(merged, adjacent, tiesBetween(clusterOf, clusters.size()));
  }

  private List<Tie> tiesBetween(int[] clusterOf, int clusters) {
    Map<IntList, Double> weights = new LinkedHashMap<>();
    double[] totals = new double[clusters];
    for (Tie tie : ties) {
      int[] ends =
          Arrays.stream(tie.nodes).map(node -> clusterOf[node]).distinct().sorted().toArray();
      if (ends.length > 1) {
        weights.merge(IntList.of(ends), tie.weight, Double::sum);
        Arrays.stream(ends).forEach(cluster -> totals[cluster] += tie.weight);
      }
    }
    List<Tie> between = new ArrayList<>();
    weights.forEach(
        (ends, weight) -> {
          double total = ends.intStream().mapToDouble(end -> totals[end]).average().orElseThrow();
          between.add(new Tie(ends.toIntArray(), total > 0 ? weight / total : 0));
        });
    return between;
  }

  /** For each node, the position of the cluster that has it. */
  int[] numbered(List<int[]> clusters) {
    int[] clusterOf = new int[size()];
    for (int cluster = 0; cluster < clusters.size(); cluster++) {
      for (int node : clusters.get(cluster)) {
        clusterOf[node] = cluster;
      }
    }
    return clusterOf;
  }

  AffinityGraph withWeights(double[] weights) {
    List<Node> weighed = new ArrayList<>();
    for (Node node : nodes) {
      weighed.add(new Node(weights[weighed.size()], node.box, node.site, node.stripeKeys));
    }
    return new AffinityGraph(weighed, neighbours, ties);
  }

  int size() {
    return nodes.size();
  }

  double weight(int node) {
    return nodes.get(node).weight;
  }

  double weight(int[] some) {
    return Arrays.stream(some).mapToDouble(this::weight).sum();
  }

  double totalWeight() {
    return nodes.stream().mapToDouble(Node::weight).sum();
  }

  Box box(int node) {
    return nodes.get(node).box;
  }

  Box site(int node) {
    return nodes.get(node).site;
  }

  long stripeKeys(int node) {
    return nodes.get(node).stripeKeys;
  }

  /** Whether gain and loss may move the node. Striped slices are dealt out instead. */
  boolean isMovable(int node) {
    return stripeKeys(node) == 0;
  }

  IntList neighbours(int node) {
    return neighbours.get(node);
  }

  /** Returns the ties all of whose nodes are among these. */
  List<Tie> tiesWithin(int[] some) {
    BitSet within = new BitSet();
    Arrays.stream(some).forEach(within::set);
    List<Tie> found = new ArrayList<>();
    for (int node : some) {
      for (Tie tie : tiesByNode.get(node)) {
        if (tie.nodes[0] == node && Arrays.stream(tie.nodes).allMatch(within::get)) {
          found.add(tie);
        }
      }
    }
    return found;
  }

  /** For each region, the work that the node shares with other nodes of that region. */
  Int2DoubleMap shared(int node, int[] regionOf) {
    Int2DoubleOpenHashMap shared = new Int2DoubleOpenHashMap();
    IntList counted = new IntArrayList();
    for (Tie tie : tiesByNode.get(node)) {
      counted.clear();
      for (int other : tie.nodes) {
        if (other != node && !counted.contains(regionOf[other])) {
          counted.add(regionOf[other]);
          shared.addTo(regionOf[other], tie.weight);
        }
      }
    }
    return shared;
  }

  /** The work that the node shares with some other nodes. */
  double sharedWith(int node, IntPredicate others) {
    double shared = 0;
    for (Tie tie : tiesByNode.get(node)) {
      for (int other : tie.nodes) {
        if (other != node && others.test(other)) {
          shared += tie.weight;
          break;
        }
      }
    }
    return shared;
  }

  /** The fraction of all tied work that lies in more than one region. */
  double cut(int[] regionOf) {
    double cut = 0;
    double total = Double.MIN_NORMAL;
    for (Tie tie : ties) {
      int first = regionOf[tie.nodes[0]];
      cut += Arrays.stream(tie.nodes).allMatch(node -> regionOf[node] == first) ? 0 : tie.weight;
      total += tie.weight;
    }
    return cut / total;
  }
}
