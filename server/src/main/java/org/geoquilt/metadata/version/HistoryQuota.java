package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Snapshot;

/**
 * Max-min fair eviction from history, whose revisions every node holds in its heap. Beyond a limit,
 * the owner who takes the most gives up the oldest revisions of that owner's busiest relation. So
 * nobody's changes cost another role its history. What a named snapshot needs is never given up.
 *
 * @param maxRetiredTables bounds the dropped, truncated and rewritten tables whose rows are kept
 * @param maxCharacters bounds the earlier definitions
 */
public record HistoryQuota(long maxRetiredTables, long maxCharacters) {
  public static final HistoryQuota USUAL = new HistoryQuota(1000, 16_000_000);

  /** A definition counts as at least so many characters, which allows 20,000 of them. */
  private static final int LEAST_CHARACTERS = 800;

  /** Returns the snapshot's history within the limits. */
  public History apply(Snapshot latest) {
    History history = latest.history();
    History fewerRows =
        evict(history, HistoryQuota::retiredTables, maxRetiredTables, Revision::withoutRows);
    History rest = evict(fewerRows, HistoryQuota::characters, maxCharacters, HistoryQuota::blank);
    if (rest.equals(history)) {
      return history;
    }
    long lastBlanked =
        Sets.difference(Set.copyOf(rest.revisions()), Set.copyOf(fewerRows.revisions())).stream()
            .mapToLong(Revision::version)
            .max()
            .orElse(0);
    return withoutRepeatedBlanks(rest)
        .withoutUnreachable(latest.namespace())
        .lackingBefore(lastBlanked);
  }

  private static long retiredTables(Revision revision) {
    return revision.retired().filter(table -> !table.log().isEmpty()).isPresent() ? 1 : 0;
  }

  private static long characters(Revision revision) {
    return revision
        .before()
        .map(old -> Math.max(LEAST_CHARACTERS, DefinitionQuota.size(old)))
        .orElse(0L);
  }

  /** The object's history then begins with this revision, as if that had created it. */
  private static Revision blank(Revision revision) {
    return new Revision(revision.version(), revision.oid(), Optional.empty(), false);
  }

  /** Evicts a tenth more than it must, so that a busy table does not cause a commit each time. */
  private static History evict(
      History history,
      ToLongFunction<Revision> weight,
      long limit,
      UnaryOperator<Revision> eviction) {
    if (history.revisions().stream().mapToLong(weight).sum() <= limit) {
      return history;
    }
    Set<List<Long>> named =
        history.expiring(Long.MAX_VALUE).revisions().stream()
            .filter(revision -> weight.applyAsLong(revision) > 0)
            .map(HistoryQuota::key)
            .collect(Collectors.toSet());
    List<Revision> candidates =
        history.revisions().stream()
            .filter(revision -> weight.applyAsLong(revision) > 0 && !named.contains(key(revision)))
            .toList();
    long total = candidates.stream().mapToLong(weight).sum();
    if (total <= limit) {
      return history;
    }

    List<Revision> byRelation =
        greediestFirst(candidates, weight, old -> List.of(old.owningRole(), old.name()));
    Set<List<Long>> evicted = new HashSet<>();
    for (Revision revision : greediestFirst(byRelation, weight, CatalogObject::owningRole)) {
      if (total <= limit - limit / 10) {
        break;
      }
      evicted.add(key(revision));
      total -= weight.applyAsLong(revision);
    }
    return history.withRevisions(
        Lists.transform(
            history.revisions(),
            each -> evicted.contains(key(each)) ? eviction.apply(each) : each));
  }

  private static List<Long> key(Revision revision) {
    return List.of(revision.version(), revision.oid());
  }

  /**
   * Returns the revisions in the order in which they go if the heaviest group always gives up its
   * first one. That is the order of the weight that each has together with those after it in its
   * group.
   */
  private static List<Revision> greediestFirst(
      List<Revision> revisions,
      ToLongFunction<Revision> weight,
      Function<CatalogObject, Object> group) {
    Map<Object, Long> totals = new HashMap<>();
    Map<Revision, Long> remaining = new HashMap<>();
    for (Revision each : revisions.reversed()) {
      remaining.put(
          each,
          totals.merge(
              group.apply(each.before().orElseThrow()), weight.applyAsLong(each), Long::sum));
    }
    return revisions.stream()
        .sorted(Comparator.comparing(remaining::get, Comparator.reverseOrder()))
        .toList();
  }

  /** A blank revision says nothing if the object's next one is blank too. */
  private static History withoutRepeatedBlanks(History history) {
    Map<Long, Revision> next = new HashMap<>();
    List<Revision> kept = new ArrayList<>();
    for (Revision revision : history.revisions().reversed()) {
      Revision later = next.put(revision.oid(), revision);
      if (revision.before().isPresent() || later == null || later.before().isPresent()) {
        kept.add(revision);
      }
    }
    return history.withRevisions(kept.reversed());
  }
}
