package org.geoquilt.bench.timeline;

import java.util.Comparator;
import java.util.List;

/**
 * When the tasks of one query were answered, and what they waited for. Times are in milliseconds,
 * and moments count from the start of the query, after it was parsed.
 *
 * @param firstSent when planning and admission were over
 * @param half when half of its tasks had been answered; {@code most} is the same for nine in ten
 * @param usual the mean of the tasks that were answered by then
 * @param last the task that was answered last
 * @param givenUp how many attempts failed or lost to a hedge
 */
record QueryTimeline(
    double elapsed,
    double firstSent,
    double half,
    double most,
    Attempt usual,
    Attempt last,
    int tasks,
    int givenUp,
    double workersCpu,
    double gatewayCpu) {
  /**
   * One answered task.
   *
   * @param queued until its first turn on a core
   * @param stalled on its worker but neither queued nor computing: it waited for a later turn, a
   *     collection, the disk, or tasks that it had delegated
   */
  record Attempt(
      String worker,
      double sent,
      double answered,
      double queued,
      double cpu,
      double stalled,
      double delegated) {
    /** Returns the time in the network and in the event loops at its two ends. */
    double transit() {
      return answered - sent - queued - cpu - stalled;
    }

    static Attempt meanOf(List<Attempt> all) {
      return new Attempt(
          "",
          Quantiles.mean(all, Attempt::sent),
          Quantiles.mean(all, Attempt::answered),
          Quantiles.mean(all, Attempt::queued),
          Quantiles.mean(all, Attempt::cpu),
          Quantiles.mean(all, Attempt::stalled),
          Quantiles.mean(all, Attempt::delegated));
    }
  }

  /** At least one task must have been answered. */
  static QueryTimeline of(
      double elapsed, List<Attempt> answered, int givenUp, double workersCpu, double gatewayCpu) {
    List<Attempt> inOrder =
        answered.stream().sorted(Comparator.comparingDouble(Attempt::answered)).toList();
    int most = Quantiles.rank(inOrder.size(), 0.9);
    return new QueryTimeline(
        elapsed,
        inOrder.stream().mapToDouble(Attempt::sent).min().orElseThrow(),
        inOrder.get(Quantiles.rank(inOrder.size(), 0.5)).answered(),
        inOrder.get(most).answered(),
        Attempt.meanOf(inOrder.subList(0, most + 1)),
        inOrder.getLast(),
        inOrder.size(),
        givenUp,
        workersCpu,
        gatewayCpu);
  }
}
