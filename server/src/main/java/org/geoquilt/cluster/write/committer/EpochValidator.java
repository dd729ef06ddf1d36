package org.geoquilt.cluster.write.committer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.GroupCommit;
import org.geoquilt.cluster.write.load.ReadSet;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.search.RowSearch;
import org.geoquilt.cluster.write.search.UniqueKey;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.label.LabelLookup;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.label.ProducerLabel;

/**
 * Backward validation of small loads, without a query: it checks each against the commits since its
 * snapshot and against the loads before it in its epoch, by definition, label, row and key. It
 * remembers the rows and keys of the epochs that it is told of. For one thread.
 */
final class EpochValidator {
  /** About 12 MiB: a dozen seconds of 20,000 new keys a second. */
  private static final long MAX_REMEMBERED = 1 << 18;

  /**
   * What is remembered of one table. Deletions are ordered by {@link Table#deletions}, which counts
   * them anew in each timeline, after a forced recovery.
   */
  private record History(
      int timeline, WriteHistory<Long> deletedRows, WriteHistory<SmallLoad.RowState> keys) {
    long size() {
      return deletedRows.size() + keys.size();
    }
  }

  /** Something that only one load of an epoch may write. */
  private sealed interface Claim {}

  private record LabelClaim(String label) implements Claim {}

  private record ProducerClaim(String producer) implements Claim {}

  private record RowClaim(long table, long rowId) implements Claim {}

  private record KeyClaim(long table, long hash) implements Claim {}

  /**
   * What is to become of some loads. Those that are in neither part collide with an admitted one,
   * and must be checked again once its fate is known.
   *
   * @param rejected by the ids of their tickets
   */
  record Decision(List<SmallLoad> admitted, Map<Long, CommitVerdict> rejected) {}

  private final Map<Long, History> histories = new HashMap<>();

  /**
   * Decides which loads may follow the head together. The token and labels were read after it.
   *
   * @param inFlight the loads of other epochs, which will probably commit first
   */
  Decision decide(
      List<SmallLoad> loads,
      List<SmallLoad> inFlight,
      Snapshot head,
      long token,
      LabelLookup labels) {
    return decideBy(loads, inFlight, head, token, request -> checkLabel(request, labels));
  }

  /** Decides as if no label had committed. */
  Decision decideWithoutLabels(
      List<SmallLoad> loads, List<SmallLoad> inFlight, Snapshot head, long token) {
    return decideBy(loads, inFlight, head, token, _ -> Optional.empty());
  }

  private Decision decideBy(
      List<SmallLoad> loads,
      List<SmallLoad> inFlight,
      Snapshot head,
      long token,
      Function<LoadRequest, Optional<CommitVerdict>> labelCheck) {
    Decision decision = new Decision(new ArrayList<>(), new LinkedHashMap<>());
    Set<Claim> taken = new HashSet<>();
    inFlight.stream()
        .filter(load -> load.edits().stream().allMatch(edit -> tableFor(edit, head).isPresent()))
        .forEach(load -> taken.addAll(claims(load, head)));
    for (SmallLoad load : loads) {
      Optional<CommitVerdict> objection =
          load.ticket().token() != token
              ? Optional.of(new CommitVerdict.Fenced(token))
              : labelCheck
                  .apply(load.request())
                  .or(() -> checkSequences(load, head))
                  .or(
                      () ->
                          load.edits().stream()
                              .flatMap(edit -> check(edit, head).stream())
                              .findFirst())
                  .or(() -> checkReads(load, head));
      if (objection.isPresent()) {
        decision.rejected().put(load.ticket().id(), objection.get());
        continue;
      }
      List<Claim> claims = claims(load, head);
      if (Stream.concat(claims.stream(), comparedRows(load)).noneMatch(taken::contains)) {
        taken.addAll(claims);
        decision.admitted().add(load);
      }
    }
    return decision;
  }

  private static Optional<CommitVerdict> checkLabel(LoadRequest request, LabelLookup labels) {
    try {
      labels.check(request);
      return Optional.empty();
    } catch (SqlException refusal) {
      if (refusal.state() == SqlState.UNAVAILABLE) {
        throw refusal;
      }
      return Optional.of(CommitVerdict.Refused.of(refusal));
    }
  }

  /** Only the load's own commit can tell whether a restart repeats its numbers. */
  private static Optional<CommitVerdict> checkSequences(SmallLoad load, Snapshot head) {
    return load.origins().stream().anyMatch(origin -> origin.isOutdatedAt(head))
        ? Optional.of(new CommitVerdict.Declined())
        : Optional.empty();
  }

  /** Returns the edit's table, unless it has been dropped or defined otherwise. */
  private static Optional<Table> tableFor(SmallLoad.Edit edit, Snapshot head) {
    return head.table(edit.table().id())
        .filter(table -> Table.Definition.of(table, head.namespace()).equals(edit.table()));
  }

  private Optional<CommitVerdict> check(SmallLoad.Edit edit, Snapshot head) {
    Table table = tableFor(edit, head).orElse(null);
    if (table == null) {
      return Optional.of(new CommitVerdict.Declined());
    }
    History history = historyAt(table);
    return switch (history
        .deletedRows()
        .since(edit.seenDeletions(), RowSearch.rowIds(edit.deleted()))) {
      case WRITTEN -> Optional.of(CommitVerdict.Refused.of(GroupCommit.rowConflict(table)));
      case UNKNOWN -> Optional.of(new CommitVerdict.Outdated());
      case UNTOUCHED -> edit.keys().flatMap(checked -> checkKeys(edit, checked, table, history));
    };
  }

  /** The sender searches for the rows itself, unless they are known to be untouched. */
  private Optional<CommitVerdict> checkReads(SmallLoad load, Snapshot head) {
    for (ReadSet.Rows rows : load.reads()) {
      if (head.table(rows.table())
          .map(table -> historyAt(table).deletedRows().since(rows.seenDeletions(), rows.ids()))
          .filter(finding -> finding != WriteHistory.Finding.UNTOUCHED)
          .isPresent()) {
        return Optional.of(new CommitVerdict.Outdated());
      }
    }
    return Optional.empty();
  }

  private static Optional<CommitVerdict> checkKeys(
      SmallLoad.Edit edit, SmallLoad.CheckedKeys checked, Table table, History history) {
    // Numbers that came fresh from a counter can collide only with values that a client chose.
    if (!checked.chosen() && checked.keyWrites() == table.keyWrites()) {
      return Optional.empty();
    }
    return switch (history.keys().since(checked.state(), keyHashes(edit, table))) {
      // Two keys may share a hash, and the other row may have been deleted again.
      case WRITTEN -> Optional.of(new CommitVerdict.Declined());
      case UNKNOWN -> Optional.of(new CommitVerdict.Outdated());
      case UNTOUCHED -> Optional.empty();
    };
  }

  private static List<Claim> claims(SmallLoad load, Snapshot head) {
    List<Claim> claims = new ArrayList<>();
    Optional.ofNullable(load.request().label()).map(LabelClaim::new).ifPresent(claims::add);
    ProducerLabel.parse(load.request().label())
        .ifPresent(label -> claims.add(new ProducerClaim(label.producer())));
    for (SmallLoad.Edit edit : load.edits()) {
      long table = edit.table().id();
      for (long rowId : RowSearch.rowIds(edit.deleted())) {
        claims.add(new RowClaim(table, rowId));
      }
      for (long hash : keyHashes(edit, head.table(table).orElseThrow())) {
        claims.add(new KeyClaim(table, hash));
      }
    }
    return claims;
  }

  /**
   * Returns the rows that no load before this one may change. A later load may, and many may
   * compare one row, so these are not taken.
   */
  private static Stream<Claim> comparedRows(SmallLoad load) {
    return load.reads().stream()
        .flatMap(rows -> Arrays.stream(rows.ids()).mapToObj(id -> new RowClaim(rows.table(), id)));
  }

  private static long[] keyHashes(SmallLoad.Edit edit, Table table) {
    return edit.keys().isEmpty()
        ? new long[0]
        : UniqueKey.of(table).stream()
            .flatMapToLong(key -> edit.added().stream().flatMapToLong(key::hashes))
            .toArray();
  }

  private History historyAt(Table table) {
    SmallLoad.RowState state = SmallLoad.RowState.of(table);
    int timeline = table.log().timeline();
    History history = histories.get(table.id());
    if (history == null || history.timeline() != timeline) {
      history =
          new History(timeline, new WriteHistory<>(table.deletions()), new WriteHistory<>(state));
      histories.put(table.id(), history);
    }
    history.deletedRows().observe(table.deletions());
    history.keys().observe(state);
    return history;
  }

  /** Remembers what an epoch that has committed did to one table. */
  void remember(Table before, Table after, List<SmallLoad.Edit> edits) {
    History history = historyAt(before);
    history
        .deletedRows()
        .add(
            after.deletions(),
            RowSearch.rowIds(edits.stream().flatMap(edit -> edit.deleted().stream()).toList()));
    history
        .keys()
        .add(
            SmallLoad.RowState.of(after),
            edits.stream().flatMapToLong(edit -> Arrays.stream(keyHashes(edit, before))).toArray());
  }

  /** Forgets the tables that are gone, and an eighth of every history while they are too large. */
  void trim(Snapshot head) {
    histories.keySet().removeIf(id -> head.table(id).isEmpty());
    while (histories.values().stream().mapToLong(History::size).sum() > MAX_REMEMBERED) {
      for (History history : histories.values()) {
        Stream.of(history.deletedRows(), history.keys())
            .forEach(each -> each.trimTo(each.size() * 7 / 8));
      }
    }
  }
}
