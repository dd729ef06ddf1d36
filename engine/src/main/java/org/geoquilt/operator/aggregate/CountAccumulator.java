package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/** Counts the rows that it is given. */
final class CountAccumulator implements Accumulator {
  private final boolean weighted;
  private long[] counts = {};

  /** If weighted, each row counts as many times as its first argument says. */
  CountAccumulator(boolean weighted) {
    this.weighted = weighted;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BIGINT);
  }

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    if (weighted) {
      merge(groups, arguments);
      return;
    }
    long[] totals = counts;
    for (int group : groups) {
      totals[group]++;
    }
  }

  @Override
  public void addRuns(GroupRuns runs, List<Vector> arguments) {
    if (weighted) {
      merge(runs.groupOfRow(), arguments);
      return;
    }
    for (int run = 0; run < runs.count(); run++) {
      counts[runs.group(run)] += runs.end(run) - runs.start(run);
    }
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    if (weighted) {
      Accumulator.super.addWeighted(groups, arguments, weights);
    } else {
      merge(groups, List.of(new LongVector(weights)));
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    long[] more = ((LongVector) states.getFirst().flat()).values();
    for (int row = 0; row < groups.length; row++) {
      counts[groups[row]] += more[row];
    }
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(results(from, to));
  }

  @Override
  public Vector results(int from, int to) {
    return new LongVector(Arrays.copyOfRange(counts, from, to));
  }

  long of(int group) {
    return counts[group];
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * counts.length;
  }
}
