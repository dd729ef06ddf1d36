package org.geoquilt.metadata.lease;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** The catalog's record of each time that an operator accepted that commits may have been lost. */
public final class ForcedRecoveries {
  public static final long IDS_SKIPPED = 100_000_000;

  private ForcedRecoveries() {}

  /**
   * Adds one and skips its ids, unless another writer comes first. It ends every open write, which
   * may have read lost commits, and whose session has outlived the outage.
   *
   * @param alongside gives a further step of that transaction, from the head's version
   */
  public static boolean tryToAdd(
      CatalogEntries entries, Leases leases, LongFunction<StoreOperation> alongside) {
    CatalogEntries.Read<CatalogProto.Identity> before =
        entries.read(CatalogEntries.TOP, CatalogProto.Identity.parser()).orElseThrow();
    CatalogEntries.Read<CatalogProto.Scalar> counter = leases.counter();
    CatalogEntries.Read<CatalogProto.Root> head =
        entries.read(CatalogEntries.HEAD, CatalogProto.Root.parser()).orElseThrow();
    CatalogProto.Identity.Builder after =
        before.value().toBuilder().setRecoveries(before.value().getRecoveries() + 1);
    after
        .addLatestRecoveriesBuilder()
        .setToken(ThreadLocalRandom.current().nextLong())
        .setInDoubt(true)
        .setVersion(head.value().getVersion())
        .setFirstSkippedId(leases.firstOpenId());
    List<StoreOperation> steps = new ArrayList<>(leases.endingAllWrites());
    steps.addAll(
        List.of(
            Leases.advance(counter, IDS_SKIPPED),
            alongside.apply(head.value().getVersion()),
            new StoreOperation.Replace(
                CatalogEntries.HEAD,
                CatalogEntries.encode(
                    head.value().toBuilder().setTimeline(after.getRecoveries()).build()),
                head.revision()),
            new StoreOperation.Replace(
                CatalogEntries.TOP, CatalogEntries.encode(after.build()), before.revision())));
    return entries.apply(steps);
  }

  /** Whether nothing in a copy shows that its last one was committed. */
  public static boolean isInDoubt(CatalogProto.Identity identity) {
    int count = identity.getLatestRecoveriesCount();
    return count > 0 && identity.getLatestRecoveries(count - 1).getInDoubt();
  }

  /** The step, if one is needed, that records that the last one has been read from a quorum. */
  public static List<StoreOperation> confirming(CatalogEntries entries) {
    return entries
        .read(CatalogEntries.TOP, CatalogProto.Identity.parser())
        .filter(before -> isInDoubt(before.value()))
        .map(
            before -> {
              CatalogProto.Identity.Builder after = before.value().toBuilder();
              after.getLatestRecoveriesBuilderList().getLast().clearInDoubt();
              return List.<StoreOperation>of(
                  new StoreOperation.Replace(
                      CatalogEntries.TOP, CatalogEntries.encode(after.build()), before.revision()));
            })
        .orElse(List.of());
  }

  /** The version from which the catalog went on after each. An earlier release did not say. */
  public static List<Long> forks(CatalogProto.Identity identity) {
    int counted = identity.getRecoveries() - identity.getLatestRecoveriesCount();
    List<Long> forks = new ArrayList<>(Collections.nCopies(counted, Long.MAX_VALUE));
    identity
        .getLatestRecoveriesList()
        .forEach(each -> forks.add(each.hasVersion() ? each.getVersion() : Long.MAX_VALUE));
    return forks;
  }

  /** In order. Those that an earlier release only counted have 0. */
  public static List<Long> tokens(CatalogProto.Identity identity) {
    int counted = identity.getRecoveries() - identity.getLatestRecoveriesCount();
    List<Long> tokens = new ArrayList<>(Collections.nCopies(counted, 0L));
    identity.getLatestRecoveriesList().forEach(recovery -> tokens.add(recovery.getToken()));
    return tokens;
  }

  /**
   * The ids that a history that was given up may have committed: those that were skipped, and those
   * of the writes that were open when the two parted.
   */
  static RangeSet<Long> skippedIds(CatalogProto.Identity identity) {
    return skippedIds(identity, 0);
  }

  /** Returns the same for the recoveries after the first {@code passedOver}. */
  static RangeSet<Long> skippedIds(CatalogProto.Identity identity, long passedOver) {
    int counted = identity.getRecoveries() - identity.getLatestRecoveriesCount();
    return ImmutableRangeSet.unionOf(
        identity.getLatestRecoveriesList().stream()
            .skip(Math.max(0, passedOver - counted))
            .map(CatalogProto.Identity.Recovery::getFirstSkippedId)
            .map(first -> Range.closedOpen(first, first + IDS_SKIPPED))
            .toList());
  }
}
