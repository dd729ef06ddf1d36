package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.exchange.MapOutput.Span;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Rank;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * Runs a {@link Rank} as a distributed tag sort, in which only the keys travel:
 *
 * <ol>
 *   <li>Each task leaves its rows in a shuffle file, with their keys apart. The files, laid end to
 *       end, give each row a <em>position</em>.
 *   <li>Keys and positions are exchanged by ranges of the keys.
 *   <li>Each range is sorted and counted, and the pairs of position and rank are exchanged by
 *       ranges of the positions.
 *   <li>Each file is read again on its own worker, beside its ranks.
 * </ol>
 *
 * <p>Only the first files cannot be made again, since positions hold for one order of their rows.
 * The others follow from those. See journal/ranks-in-place.md.
 */
record KeyRanking(Rank plan, Shuffles shuffles) {
  /** So many keys are sorted in the room of one whole row. */
  private static final int KEYS_A_ROW = 4;

  /** The positions whose ranks one task holds at a time. */
  private record Positions(MapOutput file, long first, int rows) {}

  List<PlanFragment> run(List<PlanFragment> relation) {
    if (PlanFragment.areAtGateway(relation)) {
      return sortedWhole(relation);
    }
    StageLauncher stages = shuffles.stages();
    Partitioning.Range range = new Partitioning.Range(plan.keys());
    Exchange.Size few = shuffles.limits().ofShuffle(stages.context.workers());
    MapOutputs written =
        stages.write(
            "keep for ranking",
            relation,
            new Partitioning.KeysApart(range, plan.shunned()),
            1,
            few);
    if (written.size().fitsIn(few)) {
      return sortedWhole(stages.atGateway(written));
    }
    List<PlanFragment.Host> hosts = stages.readersOf(List.of(written));
    return stages
        .inFiles(written, hosts)
        .map(files -> inPlace(files, keysInRanges(files, range, hosts.size()), hosts))
        .orElseGet(() -> sortedWhole(stages.atGateway(written)));
  }

  private List<PlanFragment> sortedWhole(List<PlanFragment> atGateway) {
    return PlanFragment.then(
        atGateway, rows -> new Exchange.Counted(new Sort(rows, plan.keys(), Long.MAX_VALUE), 0));
  }

  private MapOutputs keysInRanges(MapOutputs files, Partitioning.Range range, int readers) {
    List<Type> keyTypes = range.keyTypes(files.types());
    List<PlanFragment> keys = new ArrayList<>();
    long position = 0;
    for (MapOutput file : files.outputs()) {
      Plan own = file.pullAsWritten(ShuffleWriter.KEYS_STREAM, keyTypes);
      keys.add(new PlanFragment.OnWorker(new Exchange.Counted(own, position), file.host()));
      position += file.report().size().rows();
    }
    int count =
        shuffles.limits().sortedRanges(new Exchange.Size(position / KEYS_A_ROW, 0), readers);
    Batch bounds = RangeSample.bounded(range, files, count).bounds();
    return shuffles
        .stages()
        .write(
            "keys by ranges",
            keys,
            new Partitioning.Range(range.orderOfKeys(), bounds),
            bounds.size() + 1,
            Exchange.Size.NONE);
  }

  private List<PlanFragment> inPlace(
      MapOutputs files, MapOutputs keys, List<PlanFragment.Host> hosts) {
    List<Positions> windows = windows(files);
    long[] starts = windows.stream().skip(1).mapToLong(Positions::first).toArray();
    Partitioning byPosition =
        new Partitioning.Range(
            SortKey.ascending(List.of(0)),
            new Batch(starts.length, List.of(new LongVector(starts))));
    MapOutputs ranks =
        direct(
            shuffles
                .stages()
                .write(
                    "ranks by positions",
                    rankers(keys, hosts),
                    byPosition,
                    windows.size(),
                    Exchange.Size.NONE));
    List<PlanFragment> ranked = new ArrayList<>();
    int next = 0;
    for (MapOutput file : files.outputs()) {
      List<Exchange.RankWindow> own = new ArrayList<>();
      for (; next < windows.size() && windows.get(next).file.equals(file); next++) {
        Positions window = windows.get(next);
        own.add(
            new Exchange.RankWindow(
                ranks.pull(new Span(next, next + 1)), window.first, window.rows));
      }
      ranked.add(
          new PlanFragment.OnWorker(
              new Exchange.Ranked(file.pullAsWritten(0, files.types()), own), file.host()));
    }
    return ranked;
  }

  /**
   * Each sorts some ranges, one after another. Positions break ties, so a second run agrees with
   * the first.
   */
  private List<PlanFragment> rankers(MapOutputs written, List<PlanFragment.Host> hosts) {
    MapOutputs keys = direct(written);
    int position = plan.keys().size();
    List<SortKey> order =
        PlanBuilder.concat(
            new Partitioning.Range(plan.keys()).orderOfKeys(),
            SortKey.ascending(List.of(position)));
    List<Expr> pair =
        List.of(new Expr.Input(position, Type.BIGINT), new Expr.Input(position + 1, Type.BIGINT));
    List<PlanFragment> rankers = new ArrayList<>();
    long rank = 0;
    for (Span span : Span.cut(keys.partitions(), hosts.size())) {
      List<Plan> ranges = new ArrayList<>();
      for (int range = span.from(); range < span.to(); range++) {
        Plan sorted = new Sort(keys.pull(new Span(range, range + 1)), order, Long.MAX_VALUE);
        ranges.add(new Project(new Exchange.Counted(sorted, rank), pair));
        for (MapOutput output : written.outputs()) {
          rank += output.report().rows()[range];
        }
      }
      rankers.add(new PlanFragment.OnWorker(PlanFragment.union(ranges), hosts.get(rankers.size())));
    }
    return rankers;
  }

  /** Returns the files from which each partition is to be read by itself. */
  private MapOutputs direct(MapOutputs files) {
    return shuffles.relayed(
        files, Span.cut(files.partitions(), files.partitions()), UnaryOperator.identity());
  }

  private List<Positions> windows(MapOutputs files) {
    List<Positions> windows = new ArrayList<>();
    long position = 0;
    for (MapOutput file : files.outputs()) {
      long end = position + file.report().size().rows();
      int most = shuffles.limits().rankedAtOnce(end - position);
      for (; position < end; position += windows.getLast().rows) {
        windows.add(new Positions(file, position, (int) Math.min(most, end - position)));
      }
    }
    return windows;
  }
}
