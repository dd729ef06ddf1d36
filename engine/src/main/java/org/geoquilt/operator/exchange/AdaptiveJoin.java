package org.geoquilt.operator.exchange;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.exchange.MapOutput.Span;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Chooses the exchange of an equi-join from the measured sizes of its sides, as Spark's adaptive
 * execution does: a side that is small is broadcast, and otherwise both are partitioned by hash.
 * The right side runs first, and once, whatever is chosen. Both sides must be repeatable.
 */
final class AdaptiveJoin {
  private final Join join;
  private final JoinKeys keys;
  private final Shuffles shuffles;
  private final StageLauncher stages;
  private final ExchangeLimits limits;

  AdaptiveJoin(Join join, Shuffles shuffles) {
    this.join = join;
    this.keys = JoinKeys.of(join);
    this.shuffles = shuffles;
    this.stages = shuffles.stages();
    this.limits = shuffles.limits();
  }

  List<PlanFragment> run(List<PlanFragment> left, List<PlanFragment> right) {
    MapOutputs build = write("right side of a join", withoutRepeats(right), keys.right());
    Optional<Plan> fewRight =
        canDivideLeft() ? stages.collectIfFew(build, limits.ofBroadcast()) : Optional.empty();
    if (fewRight.isPresent()) {
      return PlanFragment.then(left, rows -> joined(rows, fewRight.get()));
    }
    MapOutputs probe = write("left side of a join", left, keys.left());
    if (build.size().plus(probe.size()).fitsIn(limits.ofBroadcast())) {
      return atGateway(probe, build);
    }
    List<PlanFragment.Host> hosts = stages.readersOf(List.of(probe, build));
    Optional<MapOutputs> moved = stages.inFiles(build, hosts);
    if (moved.isEmpty()) {
      return atGateway(probe, build);
    }
    MapOutputs rightFiles = moved.get();
    Optional<Plan> fewLeft =
        canDivideRight() && !rightFiles.outputs().isEmpty()
            ? stages.collectIfFew(probe, limits.ofBroadcast())
            : Optional.empty();
    return fewLeft.isPresent()
        ? PlanFragment.then(Shuffles.inPlace(rightFiles), rows -> swapped(fewLeft.get(), rows))
        : stages
            .inFiles(probe, hosts)
            .map(leftFiles -> partitioned(leftFiles, rightFiles, hosts))
            .orElseGet(() -> atGateway(probe, rightFiles));
  }

  /** For sides that are small, or that have more rows at the gateway than it can send. */
  private List<PlanFragment> atGateway(MapOutputs probe, MapOutputs build) {
    Plan rightRows = stages.atGateway(build).getFirst().plan();
    return PlanFragment.then(stages.atGateway(probe), rows -> joined(rows, rightRows));
  }

  private MapOutputs write(String purpose, List<PlanFragment> side, List<Expr> by) {
    return stages.write(
        purpose, side, new Partitioning.Hash(by), stages.context.workers(), limits.ofBroadcast());
  }

  /** Where only a key's presence counts, a task sends even a hot key about once. */
  private List<PlanFragment> withoutRepeats(List<PlanFragment> right) {
    List<Expr> columns = PlanBuilder.columns(join.right());
    if (join.kind().outputsRight()
        || !keys.residual().equals(Expr.TRUE)
        || !Set.copyOf(keys.right()).equals(Set.copyOf(columns))) {
      return right;
    }
    List<Integer> all = PlanBuilder.positions(0, columns.size());
    return PlanFragment.then(
        right, rows -> new PartialAggregate(rows, all, List.of(), rows.types()));
  }

  /** Whether any part of the left rows may be joined apart, with all the right rows of its keys. */
  private boolean canDivideLeft() {
    return join.kind() != JoinKind.RIGHT && join.kind() != JoinKind.FULL;
  }

  private boolean canDivideRight() {
    return join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT;
  }

  /** One task for each span of partitions, but several for one that a hot key has swollen. */
  private List<PlanFragment> partitioned(
      MapOutputs leftFiles, MapOutputs rightFiles, List<PlanFragment.Host> hosts) {
    List<Span> spans = Span.cut(leftFiles.partitions(), hosts.size());
    long share =
        Math.ceilDiv(leftFiles.size().bytes() + rightFiles.size().bytes() + 1, spans.size());
    long hot = Math.max(limits.hotBytes(), share + share / 2);
    Map<Span, MapOutputs> lefts = sources(leftFiles, spans, hot);
    Map<Span, MapOutputs> rights = sources(rightFiles, spans, hot);
    List<PlanFragment> tasks = new ArrayList<>();
    for (Span span : spans) {
      MapOutputs left = lefts.get(span);
      MapOutputs right = rights.get(span);
      long leftBytes = left.bytes(span);
      long rightBytes = right.bytes(span);
      boolean splitsLeft =
          canDivideLeft() && leftBytes > hot && (leftBytes >= rightBytes || !canDivideRight());
      boolean splitsRight = canDivideRight() && rightBytes > hot && !splitsLeft;
      for (MapOutputs probe : splitsLeft ? split(left, span, share) : List.of(left)) {
        for (MapOutputs build : splitsRight ? split(right, span, share) : List.of(right)) {
          Plan rows =
              join.kind().outputsRight() && build.bytes(span) > probe.bytes(span)
                  ? swapped(probe.pull(span), build.pull(span))
                  : joined(probe.pull(span), build.pull(span));
          tasks.add(new PlanFragment.OnWorker(rows, hosts.get(tasks.size() % hosts.size())));
        }
      }
    }
    return tasks;
  }

  /** Where each span is read. A hot one skips any second level, where a few relays would get it. */
  private Map<Span, MapOutputs> sources(MapOutputs files, List<Span> spans, long hot) {
    List<Span> cold = spans.stream().filter(span -> files.bytes(span) <= hot).toList();
    MapOutputs relayed = shuffles.relayed(files, cold, UnaryOperator.identity());
    return Maps.toMap(spans, span -> cold.contains(span) ? relayed : files);
  }

  /** The shuffle files with rows in the span, in groups that have about a share of bytes there. */
  private static List<MapOutputs> split(MapOutputs files, Span span, long share) {
    List<MapOutputs> groups = new ArrayList<>();
    List<MapOutput> group = new ArrayList<>();
    long bytes = 0;
    for (MapOutput output : files.having(span).outputs()) {
      if (!group.isEmpty() && bytes + output.bytes(span) > share) {
        groups.add(files.with(group));
        group = new ArrayList<>();
        bytes = 0;
      }
      group.add(output);
      bytes += output.bytes(span);
    }
    groups.add(files.with(group));
    return groups;
  }

  private Join joined(Plan left, Plan right) {
    return new Join(join.kind(), left, right, join.condition());
  }

  /** The same join, with its hash table on the left rows. */
  private Plan swapped(Plan left, Plan right) {
    Join written = joined(left, right);
    JoinKind mirrored =
        switch (join.kind()) {
          case LEFT -> JoinKind.RIGHT;
          case RIGHT -> JoinKind.LEFT;
          case INNER, FULL -> join.kind();
          case SEMI, ANTI -> throw new IllegalStateException("it has no mirror image");
        };
    return written.unswap(written.swap(mirrored));
  }
}
