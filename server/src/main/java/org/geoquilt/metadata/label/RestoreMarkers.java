package org.geoquilt.metadata.label;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Write intents for the records of labels and producers. A restore must change them together with
 * its rows, but they do not fit in one transaction of the store. So it writes its id into them
 * beforehand, and its commit creates one <em>marker</em>, which puts all those changes in force.
 *
 * <p>A record that a restore adds has version 0 and the restore's id. One that it frees names it in
 * {@code taken_back_by}. An instance remembers what it has read, and serves one operation.
 */
public final class RestoreMarkers {
  private final CatalogEntries entries;
  private final Map<Long, Optional<Long>> versions = new HashMap<>();
  private final Map<Long, Boolean> open = new HashMap<>();

  RestoreMarkers(CatalogEntries entries) {
    this.entries = entries;
  }

  /** Returns the step of a restore's commit that makes its changes count, as of this version. */
  public static StoreOperation creation(long restore, long version) {
    byte[] data = CatalogEntries.encode(CatalogEntries.scalar(version));
    return new StoreOperation.Create(path(restore), data, false);
  }

  private static String path(long restore) {
    return CatalogEntries.path(CatalogEntries.LABELS, "restore-" + restore);
  }

  /** Returns each of the records that an entry holds. */
  static Stream<CatalogProto.Load> attemptsIn(CatalogProto.Load stored) {
    return stored.getOtherRestoresCount() == 0
        ? Stream.of(stored)
        : Stream.concat(
            Stream.of(stored.toBuilder().clearOtherRestores().build()),
            stored.getOtherRestoresList().stream());
  }

  private static CatalogProto.Load joined(List<CatalogProto.Load> attempts) {
    return attempts.getFirst().toBuilder()
        .addAllOtherRestores(attempts.subList(1, attempts.size()))
        .build();
  }

  /** Returns the record that counts, as it is stored. */
  Optional<CatalogProto.Load> counting(CatalogProto.Load stored) {
    return attemptsIn(stored)
        .filter(this::counts)
        .min(Comparator.comparing(each -> versionOf(each).orElseThrow()));
  }

  /** Returns the same, with the version from which it counts. */
  Optional<CatalogProto.Load> committed(CatalogProto.Load stored) {
    return counting(stored)
        .map(
            load ->
                load.getVersion() > 0
                    ? load
                    : load.toBuilder().setVersion(versionOf(load).orElseThrow()).build());
  }

  /**
   * Adds the record of an open restore to an entry, unless one counts there that the restore does
   * not take back. Those of other open restores are kept, since any one may commit.
   */
  CatalogProto.Load merge(CatalogProto.Load stored, CatalogProto.Load added) {
    List<CatalogProto.Load> others =
        attemptsIn(stored)
            .filter(each -> each.getVersion() > 0 || each.getId() != added.getId())
            .filter(each -> each.getVersion() > 0 || !hasFailed(each.getId()))
            .filter(each -> !isTakenBack(each))
            .toList();
    return others.stream()
            .anyMatch(each -> counts(each) && !each.getTakenBackByList().contains(added.getId()))
        ? stored
        : added.toBuilder().addAllOtherRestores(others).build();
  }

  /** Has the records up to a version count only until an open restore commits. */
  CatalogProto.Load takingBack(CatalogProto.Load stored, long restore, long through) {
    return joined(
        attemptsIn(stored)
            .map(
                each ->
                    versionOf(each).filter(version -> version <= through).isEmpty()
                        ? each
                        : each.toBuilder()
                            .clearTakenBackBy()
                            .addAllTakenBackBy(
                                each.getTakenBackByList().stream()
                                    .filter(other -> other != restore && !hasFailed(other))
                                    .toList())
                            .addTakenBackBy(restore)
                            .build())
            .toList());
  }

  /** Returns what is left of an entry without the records that restores have taken back. */
  Optional<CatalogProto.Load> withoutTakenBack(CatalogProto.Load stored) {
    return Optional.of(attemptsIn(stored).filter(each -> !isTakenBack(each)).toList())
        .filter(left -> !left.isEmpty())
        .map(RestoreMarkers::joined);
  }

  private boolean counts(CatalogProto.Load attempt) {
    return versionOf(attempt).isPresent() && !isTakenBack(attempt);
  }

  private boolean isTakenBack(CatalogProto.Load attempt) {
    return attempt.getTakenBackByList().stream().anyMatch(restore -> marker(restore).isPresent());
  }

  private Optional<Long> versionOf(CatalogProto.Load attempt) {
    return attempt.getVersion() > 0 ? Optional.of(attempt.getVersion()) : marker(attempt.getId());
  }

  private Optional<Long> marker(long restore) {
    return versions.computeIfAbsent(restore, _ -> entries.number(path(restore)));
  }

  /** A restore that has no lease, and no marker after that, has failed. */
  private boolean hasFailed(long restore) {
    return !open.computeIfAbsent(restore, this::readLease) && marker(restore).isEmpty();
  }

  private boolean readLease(long restore) {
    versions.remove(restore);
    return entries.store().read(CatalogEntries.path(CatalogEntries.WRITES, restore)).isPresent();
  }
}
