package org.geoquilt.tiling.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.geometry.Box;

/**
 * The connected components of each region, and the box around each. A region usually has one. They
 * are what an R*-tree's pages are to its entries.
 */
final class ConnectedComponents {
  /** Compared by identity. */
  private static final class Component {
    final IntList nodes = new IntArrayList();
    final int region;
    Box box = Box.EMPTY;

    Component(int region) {
      this.region = region;
    }
  }

  /** How much a component's box would grow, as parts of the grown box's area and margin. */
  record Growth(double overlap, double spread) {}

  private final AffinityGraph graph;
  private final Component[] componentOf;

  ConnectedComponents(AffinityGraph graph, int[] regionOf) {
    this.graph = graph;
    componentOf = new Component[regionOf.length];
    for (int seed = 0; seed < regionOf.length; seed++) {
      if (componentOf[seed] == null) {
        fill(seed, regionOf);
      }
    }
  }

  private void fill(int seed, int[] regionOf) {
    Component component = new Component(regionOf[seed]);
    add(seed, component);
    for (int next = 0; next < component.nodes.size(); next++) {
      for (int other : graph.neighbours(component.nodes.getInt(next)).toIntArray()) {
        if (componentOf[other] == null && regionOf[other] == component.region) {
          add(other, component);
        }
      }
    }
  }

  private void add(int node, Component component) {
    componentOf[node] = component;
    component.nodes.add(node);
    component.box = component.box.union(graph.box(node));
  }

  void move(int node, int region) {
    Component left = componentOf[node];
    Component joined = home(node, region);
    left.box = boxWithout(node, left);
    left.nodes.rem(node);
    add(node, joined);
  }

  /** The region's component that the node is in or next to, or else a new one. */
  private Component home(int node, int region) {
    return nearby(node).stream()
        .filter(component -> component.region == region)
        .findFirst()
        .orElseGet(() -> new Component(region));
  }

  private List<Component> nearby(int node) {
    List<Component> nearby = new ArrayList<>(List.of(componentOf[node]));
    for (int other : graph.neighbours(node).toIntArray()) {
      if (!nearby.contains(componentOf[other])) {
        nearby.add(componentOf[other]);
      }
    }
    return nearby;
  }

  /** If the node were taken out and given to the region. Only its neighbours' overlap counts. */
  Growth growth(int node, int region) {
    Component home = home(node, region);
    Box before = boxWithout(node, home);
    Box after = before.union(graph.box(node));
    if (before.isEmpty() || after.equals(before)) {
      return new Growth(0, 0);
    }
    double overlap = 0;
    for (Component other : nearby(node)) {
      if (other.region != region) {
        Box box = boxWithout(node, other);
        overlap += after.intersection(box).area() - before.intersection(box).area();
      }
    }
    return new Growth(overlap / after.area(), 1 - before.margin() / after.margin());
  }

  /** The same box, unless the node is at its edge. */
  private Box boxWithout(int node, Component component) {
    if (!component.equals(componentOf[node])
        || component.box.contains(graph.box(node).widen(0, 0))) {
      return component.box;
    }
    Box box = Box.EMPTY;
    for (int other : component.nodes.toIntArray()) {
      box = other == node ? box : box.union(graph.box(other));
    }
    return box;
  }
}
