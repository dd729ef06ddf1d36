package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.tiling.Layout;

/**
 * Decides whether history must give way on disks that are short of space. It must only if they
 * would be short without all that is stored for a while, and if it takes room enough to matter.
 * Otherwise the writes that find no room are refused: they can be sent again, and history cannot be
 * brought back.
 */
final class DiskShortage {
  /** History is worth giving up if it takes over this share of the wanted space. */
  private static final double LEAST_HISTORY = 0.05;

  /** History's reserve is this share of the wanted free space, so at most a tenth of a disk. */
  static final double RESERVE = 0.5;

  private final Supplier<Map<String, DiskSurvey.Use>> survey;

  DiskShortage(Supplier<Map<String, DiskSurvey.Use>> survey) {
    this.survey = survey;
  }

  /** Looks into a shortage that the workers have reported, and says whether history must go. */
  boolean confirm(Layout layout) {
    // The nodes do not measure at one instant, so a single survey can miss a file.
    return Stream.generate(survey).limit(2).allMatch(uses -> mustGiveWay(uses, layout));
  }

  private static boolean mustGiveWay(Map<String, DiskSurvey.Use> uses, Layout layout) {
    return ReplicaReports.lacksQuorumWithout(
            Maps.filterValues(uses, use -> isFull(use, uses)).keySet(), layout)
        && uses.values().stream().anyMatch(use -> isFull(use, uses) && wouldGain(use, uses));
  }

  private static boolean isFull(DiskSurvey.Use node, Map<String, DiskSurvey.Use> all) {
    return roomOf(node, all) < wantedBy(node, all);
  }

  /** A quota is as large as all that was on the disk when it was met. */
  private static long wantedBy(DiskSurvey.Use node, Map<String, DiskSurvey.Use> all) {
    return node.hasMetAQuota()
        ? WatchedDisk.wantedBytes(
            onDiskOf(node, all, DiskSurvey.Use::peakBytes), node.lastingBytes())
        : node.wantedBytes();
  }

  private static long roomOf(DiskSurvey.Use node, Map<String, DiskSurvey.Use> all) {
    return node.hasMetAQuota()
        ? onDiskOf(node, all, use -> use.peakBytes() - use.lastingBytes())
        : node.freeBytes() + onDiskOf(node, all, DiskSurvey.Use::passingBytes);
  }

  /**
   * On a disk that takes no write at all, dropping even a small table must free its room. That does
   * not hold while more is there only for a while, since any user can make temporary tables. A
   * quota is met without warning, perhaps by rows that had to give way, so history keeps its
   * reserve there.
   */
  private static boolean wouldGain(DiskSurvey.Use node, Map<String, DiskSurvey.Use> all) {
    long history = historyOn(node, all);
    double least = node.hasMetAQuota() ? RESERVE : LEAST_HISTORY;
    return history > least * wantedBy(node, all)
        || (node.isUnwritable() && history > onDiskOf(node, all, DiskSurvey.Use::passingBytes));
  }

  static long historyOn(DiskSurvey.Use node, Map<String, DiskSurvey.Use> all) {
    return onDiskOf(node, all, DiskSurvey.Use::historyBytes);
  }

  static long onDiskOf(
      DiskSurvey.Use node, Map<String, DiskSurvey.Use> all, ToLongFunction<DiskSurvey.Use> bytes) {
    return all.values().stream()
        .filter(use -> use.disk().equals(node.disk()))
        .mapToLong(bytes)
        .sum();
  }
}
