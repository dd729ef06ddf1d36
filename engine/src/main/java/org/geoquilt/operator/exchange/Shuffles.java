package org.geoquilt.operator.exchange;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.exchange.MapOutput.Span;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;

/**
 * Chooses how rows that were written for an exchange reach their readers, from their measured size:
 * all at the gateway, straight from worker to worker, through a second level, or up a tree.
 *
 * <p>A shuffle file is only a memo. If its worker is dead or silent, a replica makes it again from
 * the same snapshot. So only rows that are the same each time are partitioned, and the others go to
 * the gateway.
 */
record Shuffles(StageLauncher stages, ExchangeLimits limits) {
  /** A stream of this size costs more to copy once more than to open. */
  private static final long LARGE_STREAM_BYTES = 1 << 20;

  /** A level of a tree that leaves more of its bytes than this is the last. */
  private static final double WORTHWHILE_REDUCTION = 0.75;

  /** The same, for rows of which the gateway takes only a hundredth as many bytes. */
  Shuffles sparingTheGateway() {
    return new Shuffles(stages, limits.withBytes(limits.bytes() / 100));
  }

  /** The rows of a {@link Shuffle}: one fragment at the gateway, or one for each span in order. */
  List<PlanFragment> shuffle(
      List<PlanFragment> relation, Partitioning partitioning, UnaryOperator<Plan> combiner) {
    return exchange(relation, partitioning, files -> amongWorkers(files, combiner, false));
  }

  /** The same for a sort, whose ranges are small and so may be several for each worker. */
  List<PlanFragment> forSorting(List<PlanFragment> relation, Partitioning.Range range) {
    return exchange(
        relation, range, (MapOutputs files) -> amongWorkers(files, UnaryOperator.identity(), true));
  }

  private List<PlanFragment> exchange(
      List<PlanFragment> relation,
      Partitioning partitioning,
      Function<MapOutputs, List<PlanFragment>> ifMany) {
    if (PlanFragment.areAtGateway(relation)) {
      return relation;
    }
    int workers = stages.context.workers();
    Exchange.Size few = limits.ofShuffle(workers);
    MapOutputs written =
        partitioning instanceof Partitioning.Range
            ? stages.write("sample for ranges", relation, partitioning, 1, few)
            : stages.write("partition by hash", relation, partitioning, workers, few);
    return written.size().fitsIn(few) ? stages.atGateway(written) : ifMany.apply(written);
  }

  /** All the rows as one fragment at the gateway, however many. They need not be repeatable. */
  List<PlanFragment> toGateway(List<PlanFragment> relation) {
    return PlanFragment.areAtGateway(relation)
        ? relation
        : stages.atGateway(
            stages.write("gather", relation, new Partitioning.Single(), 1, limits.ofGather()));
  }

  /** Rows in ranges of a sort order, unless so few that they may as well stay on their workers. */
  List<PlanFragment> inRangesIfMany(List<PlanFragment> relation, Partitioning.Range range) {
    MapOutputs written = stages.write("sample for ranges", relation, range, 1, Exchange.Size.NONE);
    if (written.outputs().isEmpty()) {
      return stages.atGateway(written);
    }
    return written.size().bytes() <= limits.sharedBytes()
        ? inPlace(written)
        : amongWorkers(written, UnaryOperator.identity(), false);
  }

  private List<PlanFragment> amongWorkers(
      MapOutputs written, UnaryOperator<Plan> combiner, boolean inSmallRanges) {
    List<PlanFragment.Host> hosts = stages.readersOf(List.of(written));
    Optional<MapOutputs> moved = stages.inFiles(written, hosts);
    if (moved.isEmpty()) {
      return stages.atGateway(written);
    }
    MapOutputs files = moved.get();
    if (inSmallRanges) {
      // A worker with idle cores has written several files, and can sort as many ranges at once.
      stages.limitAhead(2 * Math.max(hosts.size(), files.outputs().size()));
    }
    int count = inSmallRanges ? limits.sortedRanges(files.size(), hosts.size()) : hosts.size();
    if (written.partitioning() instanceof Partitioning.Range range) {
      files = inRanges(files, range, count);
    }
    return readers(
        files, ImmutableList.copyOf(Iterables.limit(Iterables.cycle(hosts), count)), combiner);
  }

  /** One fragment for each span of the files' partitions, in order. */
  List<PlanFragment> readers(
      MapOutputs written, List<PlanFragment.Host> hosts, UnaryOperator<Plan> combiner) {
    List<Span> spans = Span.cut(written.partitions(), hosts.size());
    MapOutputs files = relayed(written, spans, combiner);
    List<PlanFragment> readers = new ArrayList<>();
    for (Span span : spans) {
      readers.add(new PlanFragment.OnWorker(files.pull(span), hosts.get(readers.size())));
    }
    return readers;
  }

  /** Each worker reads its own file again, now that the bounds can be known. */
  private MapOutputs inRanges(MapOutputs sampled, Partitioning.Range range, int count) {
    Partitioning.Range bounded = RangeSample.bounded(range, sampled, count);
    return stages.write(
        "partition by ranges",
        inPlace(sampled),
        bounded,
        bounded.bounds().size() + 1,
        Exchange.Size.NONE);
  }

  /** The rows of each shuffle file, on its own worker. There must be one. */
  static List<PlanFragment> inPlace(MapOutputs files) {
    return files.outputs().stream()
        .<PlanFragment>map(output -> new PlanFragment.OnWorker(output.pull(), output.host()))
        .toList();
  }

  /**
   * A two-level exchange, as in Lambada, if the direct one would be very many small streams. The
   * writers form a square. Each takes one band of the partitions from all in its row, and combines
   * and writes it again. So a reader needs only one column, and n² streams become 2n√n.
   *
   * @param wanted the spans, in order, that will each be read by one task; others may be left out
   */
  MapOutputs relayed(MapOutputs files, List<Span> wanted, UnaryOperator<Plan> combiner) {
    LongSummaryStatistics streams =
        wanted.stream()
            .flatMapToLong(span -> files.outputs().stream().mapToLong(output -> output.bytes(span)))
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    if (streams.getCount() <= (long) limits.directStreams() * wanted.size()
        || streams.getAverage() >= LARGE_STREAM_BYTES) {
      return files;
    }
    int writers = files.outputs().size();
    List<PlanFragment> relays = new ArrayList<>();
    for (Span row : Span.cut(writers, (int) Math.ceil(Math.sqrt(writers)))) {
      MapOutputs peers = files.with(row.of(files.outputs()));
      Iterator<MapOutput> relay = peers.outputs().iterator();
      for (Span band : Span.cut(wanted.size(), peers.outputs().size())) {
        List<Plan> pulls = Span.joined(band.of(wanted)).stream().<Plan>map(peers::pull).toList();
        relays.add(
            new PlanFragment.OnWorker(
                combiner.apply(PlanFragment.union(pulls)), relay.next().host()));
      }
    }
    return stages.write(
        "second level", relays, files.partitioning(), files.partitions(), Exchange.Size.NONE);
  }

  /**
   * A tree of merges: the rows for the gateway, combined by groups of workers for as long as they
   * are too many for it. Every output is read whole and once, so the rows need not be repeatable.
   */
  List<PlanFragment> merged(List<PlanFragment> relation, UnaryOperator<Plan> combiner) {
    if (PlanFragment.areAtGateway(relation)) {
      return relation;
    }
    Partitioning single = new Partitioning.Single();
    MapOutputs level = stages.write("gather", relation, single, 1, limits.ofGather());
    double mostBytes = Double.POSITIVE_INFINITY;
    while (!level.size().fitsIn(limits.ofGather())
        && level.outputs().size() > limits.fanIn()
        && level.size().bytes() <= mostBytes) {
      mostBytes = WORTHWHILE_REDUCTION * level.size().bytes();
      Optional<MapOutputs> moved = stages.inFiles(level, level.hosts());
      if (moved.isEmpty()) {
        break;
      }
      MapOutputs files = moved.get();
      List<PlanFragment> merges = new ArrayList<>();
      int count = files.outputs().size();
      for (Span group : Span.cut(count, Math.ceilDiv(count, limits.fanIn()))) {
        List<MapOutput> children = group.of(files.outputs());
        Plan rows = combiner.apply(files.with(children).pull(new Span(0, 1)));
        // Another child at each level, so that no worker merges on all of them.
        PlanFragment.Host host = children.get(count % children.size()).host();
        merges.add(new PlanFragment.OnWorker(rows, host));
      }
      level = stages.write("level of a merge tree", merges, single, 1, Exchange.Size.NONE);
    }
    return stages.atGateway(level);
  }
}
