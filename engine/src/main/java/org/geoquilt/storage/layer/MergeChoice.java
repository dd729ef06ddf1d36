package org.geoquilt.storage.layer;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.geometry.KeyRanges;

/**
 * Chooses the next merge of a table's synced layers. Archives come first, since they free room.
 * Then come a purge of deleted rows, a merge by size, a shrinking, and a join of blank layers.
 *
 * @param map of the synced layers at the checkpoint's version
 */
record MergeChoice(TableLayers table, TableCheckpoint checkpoint, LayerMap map, LayerFiles files) {
  /**
   * Returns a merge that is due, if there is one.
   *
   * @param busyThrough the layers up to this version are being merged already
   * @param keepsSurplus whether a large segment should keep the rows that have moved away
   */
  Optional<MergePlan> choose(
      MergePolicy policy, long mostBytes, long busyThrough, boolean keepsSurplus) {
    ChangeLog log = checkpoint.log();
    KeyRanges whole = KeyRanges.ALL.minus(map.unlayered(KeyRanges.ALL));
    List<Layer> slices =
        map.cover(whole, log.floor(), log.version()).slices().stream()
            .filter(slice -> slice.through() > busyThrough)
            .toList();
    if (slices.stream().anyMatch(slice -> slice.from() < busyThrough)) {
      return Optional.empty();
    }
    VersionHorizon horizon = checkpoint.horizon();
    Function<Layer, MergePlan> rewriting = layer -> MergePlan.ofRows(log, layer, horizon, files);
    Predicate<MergePlan> isAffordable = plan -> plan.bytes(files) <= mostBytes;
    List<Layer> sound =
        table.synced.stream()
            .filter(
                layer ->
                    layer.from() >= Math.max(log.floor(), busyThrough)
                        && layer.through() <= log.version()
                        && layer.held(files::coverage).equals(layer))
            .toList();
    boolean purges =
        busyThrough == 0 && policy.isWorthPurging(slices, horizon.pinned(), files::size);
    return sound.stream()
        .flatMap(layer -> MergePlan.ofArchives(log, layer, horizon, files).stream())
        .filter(isAffordable)
        .findFirst()
        .or(
            () ->
                purges
                    ? Optional.of(rewriting.apply(Layer.joining(slices))).filter(isAffordable)
                    : Optional.empty())
        .or(() -> policy.upTo(mostBytes).choose(slices, files::size).map(rewriting))
        .or(
            () ->
                sound.stream()
                    .filter(layer -> MergePolicy.isWorthShrinking(layer, files, keepsSurplus))
                    .map(rewriting)
                    .filter(isAffordable)
                    .findFirst())
        .or(
            () ->
                MergePolicy.chooseBlank(slices, files::size)
                    .map(layer -> MergePlan.unchanged(log, layer)));
  }
}
