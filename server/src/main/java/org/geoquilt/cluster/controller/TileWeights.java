package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.routing.ReplicaSelector;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Knows where the rows lie: the committed ones by a {@link WeightSurvey} of the workers, and those
 * of loads in progress by the samples that they announced. Forgetting either costs only balance.
 */
final class TileWeights {
  private static final Duration SURVEY_LIMIT = Duration.ofSeconds(30);

  /** The detail of all workers' answers together, unless that leaves each less than one unit. */
  private static final int TOTAL_DETAIL = 256;

  private static final int MOST_DETAIL = 4;

  private final WorkerFanOut fanOut;
  private final BiFunction<String, WeightSurvey.Request, Sample> surveys;
  private final Map<Long, Sample> announced = new HashMap<>();
  private List<ChangeLog> surveyedLogs = List.of();
  private Sample surveyed = Sample.NONE;

  TileWeights(WorkerFanOut fanOut, BiFunction<String, WeightSurvey.Request, Sample> surveys) {
    this.fanOut = fanOut;
    this.surveys = surveys;
  }

  /** Adds rows to a load in progress, keeping about as much detail as one of its samples has. */
  void announce(long load, Sample rows) {
    announced.merge(
        load,
        rows,
        (before, more) ->
            Sample.merge(List.of(before, more))
                .thinned(Math.max(before.keys().length, 2 * more.keys().length)));
  }

  /** Forgets the loads that have ended. */
  void keepOnly(List<Long> openWrites) {
    announced.keySet().retainAll(openWrites);
  }

  boolean anyAnnounced() {
    return !announced.isEmpty();
  }

  /** The rows of the snapshot and those announced. */
  Sample weigh(Snapshot snapshot, ReplicaReports reports) {
    if (!snapshot.logs().equals(surveyedLogs)) {
      surveyed = snapshot.logs().isEmpty() ? Sample.NONE : survey(snapshot, reports);
      surveyedLogs = snapshot.logs();
    }
    List<Sample> samples = new ArrayList<>(announced.values());
    samples.add(surveyed);
    return Sample.merge(samples);
  }

  /**
   * What one replica fails to weigh is asked of the next. If none can, the recorded weight stands.
   */
  private Sample survey(Snapshot snapshot, ReplicaReports reports) {
    Set<String> usable = new HashSet<>(reports.inventories().keySet());
    Map<String, KeyRanges> lacking = reports.lacking(snapshot.logs());
    List<ChangeLog> tables = snapshot.logs().stream().map(ChangeLog::abridged).toList();
    int detail = Math.clamp(TOTAL_DETAIL / Math.max(1, usable.size()), 1, MOST_DETAIL);
    List<Sample> samples = new ArrayList<>();
    KeyRanges left = KeyRanges.ALL;
    for (int round = 0; round < Placement.REPLICAS && !left.isEmpty(); round++) {
      Map<String, KeyRanges> shares =
          ReplicaSelector.divide(snapshot.layout(), left, usable, lacking).shares();
      Map<String, Sample> answers =
          fanOut.each(
              shares.keySet(),
              SURVEY_LIMIT,
              worker ->
                  surveys.apply(
                      worker, new WeightSurvey.Request(tables, shares.get(worker), detail)));
      samples.addAll(answers.values());
      usable.removeAll(Sets.difference(shares.keySet(), answers.keySet()));
      left = answers.keySet().stream().map(shares::get).reduce(left, KeyRanges::minus);
    }
    samples.add(asRecorded(snapshot.layout().touching(left)));
    return Sample.merge(samples);
  }

  private static Sample asRecorded(List<Tile> tiles) {
    return new Sample(
        tiles.stream().mapToLong(tile -> tile.cell().firstKey()).toArray(),
        tiles.stream().mapToDouble(Tile::rowWeight).toArray(),
        List.of());
  }
}
