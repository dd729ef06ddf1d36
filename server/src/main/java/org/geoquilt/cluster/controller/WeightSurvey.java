package org.geoquilt.cluster.controller;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.Sampler;

/**
 * Systematic sampling: a worker weighs the rows that it holds. Weights are measured rather than
 * added up load by load, so aborts, deletions and small loads need no bookkeeping. Rows lie in key
 * order, so every n-th of them describes the rest almost exactly.
 */
public final class WeightSurvey {
  /**
   * Asks for a sample of some tables in some ranges.
   *
   * @param tables for each table, its log, which may be abridged
   * @param detail the size of the answer, in a {@link Sampler}'s workers
   */
  record Request(List<ChangeLog> tables, KeyRanges ranges, int detail) {}

  static final RpcMethod.Unary<Request, Sample> METHOD =
      new RpcMethod.Unary<>("control/Survey", Request.class, Sample.class);

  /** Rows read of each table, for each unit of detail. */
  private static final int ROWS = 1024;

  private static final int BYTES_PER_VERTEX = 2 * Double.BYTES;

  private static final Executor READER = Thread.ofPlatform().daemon().name("survey")::start;

  private final KeyRanges ranges;
  private final Sampler sampler;

  private WeightSurvey(Request request) {
    ranges = request.ranges;
    sampler = new Sampler(request.detail);
  }

  /** Lets the controller survey this worker. */
  public static void serve(RpcServer server, SegmentStore store) {
    server.serve(
        METHOD,
        request ->
            store
                .disk()
                .unlessHung(
                    () -> CompletableFuture.supplyAsync(() -> answer(store, request), READER)));
  }

  static Sample answer(SegmentStore store, Request request) {
    WeightSurvey survey = new WeightSurvey(request);
    try (SegmentRefs refs = store.newRefs()) {
      for (ChangeLog log : request.tables) {
        refs.catchUp(log, 0);
        survey.weigh(refs.view(log).rows(), ROWS * request.detail);
      }
    }
    return survey.sampler.sample();
  }

  private record Run(Segment segment, int from, int to) {}

  private void weigh(List<Split> splits, int reads) {
    List<Run> runs = splits.stream().flatMap(split -> runs(split).stream()).toList();
    long stride = Math.max(1, runs.stream().mapToLong(run -> run.to - run.from).sum() / reads);
    long skip = stride / 2;
    for (Run run : runs) {
      for (; skip < run.to - run.from; skip += stride) {
        weighWhole(run.segment, run.from + (int) skip, (double) stride);
      }
      skip -= run.to - run.from;
    }
    splits.stream().filter(split -> !split.segment().onlyPoints()).forEach(this::weighGiants);
  }

  /** The rows whose home is in the ranges. */
  private List<Run> runs(Split split) {
    KeyRanges keys = split.ranges().intersection(ranges);
    Segment segment = split.segment();
    return IntStream.range(0, keys.size())
        .mapToObj(
            range ->
                new Run(
                    segment,
                    segment.firstRowFrom(keys.firstKey(range)),
                    segment.firstRowFrom(keys.endKey(range))))
        .toList();
  }

  private void weighWhole(Segment segment, int row, double count) {
    sampler.addPixels(segment.homeKey(row), segment.rasterBytes(row), count);
    SpatialForm form = segment.form(row);
    if (form != SpatialForm.GIANT) {
      int vertices =
          form == SpatialForm.ORDINARY ? (int) (segment.shapeBytes(row) / BYTES_PER_VERTEX) : 0;
      sampler.add(presence(segment, row, List.of()), vertices, count);
    }
  }

  /** Giants are too few and too heavy to be sampled. */
  private void weighGiants(Split split) {
    Segment segment = split.segment();
    KeyRanges keys = split.ranges().intersection(ranges);
    for (int row = 0; row < segment.rows(); row++) {
      if (segment.form(row) == SpatialForm.GIANT) {
        List<Fragment> here =
            segment.fragments(row).stream()
                .filter(fragment -> keys.contains(fragment.cell().firstKey()))
                .toList();
        sampler.add(presence(segment, row, here), 0);
      }
    }
  }

  private static Presence presence(Segment segment, int row, List<Fragment> fragments) {
    double[] corners = new double[4];
    segment.readBoxes(row, row + 1, corners);
    Box box = new Box(corners[0], corners[1], corners[2], corners[3]);
    return new Presence(segment.form(row), segment.homeKey(row), box, fragments, KeyRanges.NONE);
  }
}
