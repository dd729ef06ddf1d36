package org.geoquilt.operator.exchange;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.operator.exchange.MapOutput.Span;
import org.geoquilt.operator.window.RangeCarries;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.RangeDivision;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowRange;

/**
 * Chooses the exchange of a window from its measured rows. Whole partitions go to the workers by
 * hash if that is even. Otherwise each worker gets a range of the sort order, and a carry.
 */
record AdaptiveWindow(Window window, Shuffles shuffles) {
  List<PlanFragment> run(List<PlanFragment> relation) {
    if (window.partition().isEmpty() || PlanFragment.areAtGateway(relation)) {
      return overRanges(relation);
    }
    StageLauncher stages = shuffles.stages();
    int workers = stages.context.workers();
    Exchange.Size few = shuffles.limits().ofShuffle(workers);
    Partitioning hash = Partitioning.Hash.of(window.partition(), window.input().types());
    MapOutputs written = stages.write("partition by hash", relation, hash, workers, few);
    Optional<MapOutputs> moved =
        written.size().fitsIn(few) ? Optional.empty() : stages.inFiles(written, written.hosts());
    if (moved.isEmpty()) {
      return whole(stages.atGateway(written));
    }
    MapOutputs files = moved.get();
    return isEven(files)
        ? whole(shuffles.readers(files, written.hosts(), UnaryOperator.identity()))
        : overRanges(Shuffles.inPlace(files));
  }

  /** Ranges cost more, so they wait for a worker with half as much again as its share. */
  private boolean isEven(MapOutputs files) {
    List<Span> spans = Span.cut(files.partitions(), files.hosts().size());
    long hot =
        Math.max(shuffles.limits().hotBytes(), 3 * files.size().bytes() / (2L * spans.size()));
    return spans.stream().allMatch(span -> files.bytes(span) <= hot);
  }

  private List<PlanFragment> whole(List<PlanFragment> partitions) {
    return PlanFragment.then(partitions, rows -> window.mapInputs(_ -> rows));
  }

  private List<PlanFragment> overRanges(List<PlanFragment> relation) {
    RangeDivision division = RangeDivision.of(window).orElseThrow();
    List<PlanFragment> ranges =
        shuffles.shuffle(
            relation, new Partitioning.Range(division.keys()), UnaryOperator.identity());
    if (ranges.size() == 1) {
      return whole(ranges);
    }
    WindowRange.Summary summary =
        new WindowRange.Summary(
            new Window(
                window.input(),
                window.partition(),
                window.order(),
                division.tieBreaks(),
                window.calls()),
            division.reach());
    StageLauncher stages = shuffles.stages();
    Values summaries =
        stages.collect(
            summary.types(), PlanFragment.then(ranges, rows -> summary.mapInputs(_ -> rows)));
    Iterator<WindowRange> steps =
        new RangeCarries(summary, stages.context).ranges(summaries.rows()).iterator();
    return PlanFragment.then(ranges, rows -> steps.next().mapInputs(_ -> rows));
  }
}
