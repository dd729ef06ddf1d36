package org.geoquilt.metadata;

import com.google.protobuf.Parser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.metadata.Lineage.Start;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.lease.ForcedRecoveries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.zookeeper.StoreImage;

/**
 * Fork detection: the history that one coordinator's copy of the catalog holds. Positions in the
 * log order only the copies of one history. Another begins when coordinators start on empty or old
 * disks, and it shows in their {@linkplain Start starts}.
 *
 * @param recoveries a random token for each forced recovery, in order
 * @param recoveryInDoubt whether the last of those may have been only proposed
 * @param committed the last version that is known to have been committed. A log may end with one
 *     that was only proposed, which the other copies are right to lack
 */
public record CopyHistory(
    String cluster,
    List<Long> recoveries,
    boolean recoveryInDoubt,
    long version,
    long committed,
    List<Start> starts) {
  /** A copy without a catalog has this history. */
  public static final CopyHistory NONE =
      new CopyHistory("", List.of(), false, 0, 0, List.of(Start.CREATION));

  public CopyHistory {
    recoveries = List.copyOf(recoveries);
    starts = List.copyOf(starts);
  }

  /** Fails with XX001 if a later release wrote the copy. */
  public static CopyHistory of(StoreImage copy) {
    // In this order: a start that is not listed comes at this version or a later one.
    Optional<CatalogProto.Root> head = read(copy, CatalogEntries.HEAD, CatalogProto.Root.parser());
    Optional<CatalogProto.Identity> identity =
        read(copy, CatalogEntries.TOP, CatalogProto.Identity.parser());
    if (head.isEmpty() || identity.isEmpty()) {
      return NONE;
    }
    long pinned =
        read(copy, CopyPins.PATH, CatalogProto.CopyVersions.parser()).stream()
            .flatMap(copies -> copies.getSpansMap().values().stream())
            .mapToLong(CatalogProto.CopyVersions.Span::getFirst)
            .reduce(0, Math::max);
    return of(
            CatalogClone.identity(identity.get().getCluster(), copy),
            ForcedRecoveries.tokens(identity.get()),
            head.get().getVersion(),
            VersionLeaps.before(head.get().getVersion(), copy),
            CoordinatorStarts.listed(
                read(copy, CoordinatorStarts.PATH, CatalogProto.Starts.parser())))
        .withRecoveryInDoubt(ForcedRecoveries.isInDoubt(identity.get()))
        .committedUpTo(pinned);
  }

  /** Whoever proposes a version, or a start, has read the version before, so that is committed. */
  public static CopyHistory of(
      String cluster, List<Long> recoveries, long version, List<Start> starts) {
    return of(cluster, recoveries, version, version - 1, starts);
  }

  private static CopyHistory of(
      String cluster, List<Long> recoveries, long version, long before, List<Start> starts) {
    long committed = Math.min(version, Math.max(before, starts.getLast().version()));
    return new CopyHistory(cluster, recoveries, false, version, committed, starts);
  }

  private static <T> Optional<T> read(StoreImage copy, String path, Parser<T> type) {
    return copy.read(path).map(data -> EntryFormat.decode(path, data, type));
  }

  public CopyHistory withRecoveryInDoubt(boolean inDoubt) {
    return new CopyHistory(cluster, recoveries, inDoubt, version, committed, starts);
  }

  /** Returns this history, with the knowledge that the versions up to this one were committed. */
  public CopyHistory committedUpTo(long known) {
    return new CopyHistory(
        cluster,
        recoveries,
        recoveryInDoubt,
        version,
        Math.max(committed, Math.min(version, known)),
        starts);
  }

  /** Returns this history, with the knowledge of what a node has read of it, if anything. */
  public CopyHistory witnessedBy(Lineage seen) {
    return isSameLineAs(seen) ? committedUpTo(seen.version()) : this;
  }

  /** Whether a node has seen nothing but what this copy has. */
  public boolean accountsFor(Lineage seen) {
    return isSameLineAs(seen) && seen.version() <= version;
  }

  private boolean isSameLineAs(Lineage seen) {
    return cluster.equals(seen.cluster())
        && recoveries.size() == seen.recoveries()
        && starts.contains(seen.starts().getLast());
  }

  /** Whether it has no catalog, or one whose creation may never have been committed. */
  public boolean isBlank() {
    return version == 0 && recoveries.isEmpty() && starts.getLast().equals(Start.CREATION);
  }

  /**
   * Whether an operator has forced the other to go on without this one. A recovery that may never
   * have been made gives up no version, since this one may have gone on without it.
   */
  public boolean isSupersededBy(CopyHistory other) {
    return cluster.equals(other.cluster)
        && recoveries.size() < other.recoveries.size()
        && other.recoveries.subList(0, recoveries.size()).equals(recoveries)
        && (!other.recoveryInDoubt
            || other.recoveries.size() > recoveries.size() + 1
            || isWhollyCoveredBy(of(cluster, recoveries, other.version, other.starts)));
  }

  /** Whether the other has every version of this one that is known to have been committed. */
  public boolean isCoveredBy(CopyHistory other) {
    return isBlank() || committed <= sharedVersion(other);
  }

  /** Whether the other has every version of this one. */
  public boolean isWhollyCoveredBy(CopyHistory other) {
    return isBlank() || version <= sharedVersion(other);
  }

  /** Whether this is an earlier state of the other, or the same, so that a log leads there. */
  public boolean leadsTo(CopyHistory other) {
    return equals(NONE)
        || (version <= sharedVersion(other)
            && (other.starts.contains(starts.getLast()) || endsBefore(other)));
  }

  /** The last version that both have, or -1 if they have nothing in common. */
  private long sharedVersion(CopyHistory other) {
    if (!cluster.equals(other.cluster) || !recoveries.equals(other.recoveries)) {
      return -1;
    }
    long lastCommon =
        endsBefore(other) || other.endsBefore(this)
            ? Math.min(starts.getLast().number(), other.starts.getLast().number())
            : starts.stream()
                .filter(other.starts::contains)
                .mapToLong(Start::number)
                .max()
                .orElse(-1);
    return lastCommon < 0
        ? -1
        : Stream.concat(starts.stream(), other.starts.stream())
            .filter(start -> start.number() > lastCommon)
            .mapToLong(Start::version)
            .reduce(Math.min(version, other.version), Math::min);
  }

  /** Whether the other has forgotten the starts that would show how the two are related. */
  private boolean endsBefore(CopyHistory other) {
    return starts.getLast().number() < other.starts.getFirst().number();
  }
}
