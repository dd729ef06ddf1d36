package org.geoquilt.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.metadata.CopyHistory;
import org.geoquilt.metadata.zookeeper.LogPosition;
import org.geoquilt.metadata.zookeeper.RejoinRule;
import org.geoquilt.metadata.zookeeper.RejoinRule.Report;
import org.geoquilt.metadata.zookeeper.RejoinRule.Verdict;

/**
 * Fork resolution: keeps an election from overwriting a copy of the catalog with one from another
 * history. An election compares only positions, so the histories are compared before it.
 *
 * <ul>
 *   <li>A copy of another cluster than a quorum's takes no part.
 *   <li>Of the rest, the one to go on from has every commit of the others that no operator has
 *       given up. If there is none, nobody votes.
 *   <li>A copy whose log does not lead to that one counts as empty, and is kept aside before its
 *       server votes. {@link RejoinRule} then says when each may.
 * </ul>
 */
final class HistoryRule {
  /** What one coordinator says of itself. */
  record CopyReport(int number, boolean voting, LogPosition position, CopyHistory history) {
    Report inElection() {
      return new Report(number, voting, position);
    }

    Report emptied() {
      return new Report(number, false, LogPosition.EMPTY);
    }

    @Override
    public String toString() {
      return history.equals(CopyHistory.NONE)
          ? Coordinator.name(number) + " has none"
          : "%s has version %d of cluster %s"
              .formatted(Coordinator.name(number), history.version(), history.cluster());
    }

    boolean mayBeat(CopyReport other) {
      return position.compareTo(other.position) >= 0;
    }
  }

  sealed interface Ruling {
    /** As the verdict says, but without its own copy if that is displaced. */
    record Proceed(Verdict verdict, boolean displaced) implements Ruling {}

    /** It must not vote, and its copy must stay as it is. */
    record Refuse(String reason) implements Ruling {}
  }

  private static final Ruling FOREIGN =
      new Ruling.Refuse(
          "another cluster's catalog is among the coordinators' copies. Give each coordinator that"
              + " has it its own directory again, or an empty one");
  private static final Ruling FORKED =
      new Ruling.Refuse(
          "the coordinators' copies of the catalog have different histories, each with commits of"
              + " its own. Stop them all, and move away the directories of the history to give up");
  private static final Ruling AHEAD =
      new Ruling.Refuse(
          "the other coordinators run on a catalog that lacks commits of this copy. To go on from"
              + " this one, stop them all and start them together; to give it up, move it away");

  private static final Comparator<CopyReport> FRESHEST_FIRST =
      Comparator.comparing(CopyReport::position).reversed().thenComparingInt(CopyReport::number);

  private HistoryRule() {}

  /** The others are those that answered. Nobody waits for those that an operator has given up. */
  static Ruling decide(CopyReport self, List<CopyReport> others, int size, Set<Integer> givenUp) {
    int quorum = size / 2 + 1;
    List<CopyReport> voters = others.stream().filter(CopyReport::voting).toList();
    boolean serving = voters.size() >= quorum;
    if (!serving && 1 + others.size() + givenUp.size() < size) {
      return new Ruling.Proceed(
          RejoinRule.decide(
              self.inElection(),
              others.stream().map(CopyReport::inElection).toList(),
              size,
              givenUp),
          false);
    }
    List<CopyReport> compared = new ArrayList<>(serving ? voters : others);
    compared.add(self);
    List<CopyReport> foreign = foreign(compared, quorum);
    if (foreign.contains(self) || foreign.stream().anyMatch(CopyReport::voting)) {
      return FOREIGN;
    }
    compared.removeAll(foreign);
    CopyReport best = best(compared, quorum).orElse(null);
    if (best == null) {
      return FORKED;
    } else if (voters.stream().anyMatch(voter -> isDisplaced(voter, best) && voter.mayBeat(best))) {
      return AHEAD;
    }
    Set<Integer> excused = new HashSet<>(givenUp);
    foreign.forEach(copy -> excused.add(copy.number));
    List<Report> reports =
        others.stream()
            .filter(other -> !foreign.contains(other))
            .map(other -> serving ? other.inElection() : counted(other, best))
            .toList();
    return new Ruling.Proceed(
        RejoinRule.decide(counted(self, best), reports, size, excused), isDisplaced(self, best));
  }

  /** If they are of several clusters: those that are not of a quorum's, or all without one. */
  private static List<CopyReport> foreign(List<CopyReport> copies, int quorum) {
    List<CopyReport> named = copies.stream().filter(copy -> !copy.history.isBlank()).toList();
    Map<String, Long> holders =
        named.stream().collect(groupingBy(copy -> copy.history.cluster(), counting()));
    return named.stream()
        .filter(copy -> holders.size() > 1 && holders.get(copy.history.cluster()) < quorum)
        .toList();
  }

  private static Optional<CopyReport> best(List<CopyReport> copies, int quorum) {
    return copies.stream()
        .filter(
            candidate ->
                copies.stream()
                    .allMatch(copy -> mayYield(copy, confirmed(copy, copies, quorum), candidate)))
        .min(FRESHEST_FIRST);
  }

  /** What a quorum has logged is committed. */
  private static CopyHistory confirmed(CopyReport copy, List<CopyReport> all, int quorum) {
    Stream<CopyReport> holders =
        all.stream().filter(other -> copy.history.isWhollyCoveredBy(other.history));
    return holders.count() >= quorum
        ? copy.history.committedUpTo(copy.history.version())
        : copy.history;
  }

  /** A last version that may be only a proposal is dropped if an election would, and not else. */
  private static boolean mayYield(CopyReport copy, CopyHistory known, CopyReport to) {
    return known.isSupersededBy(to.history)
        || known.isWhollyCoveredBy(to.history)
        || (known.isCoveredBy(to.history) && !copy.mayBeat(to));
  }

  private static boolean isDisplaced(CopyReport copy, CopyReport best) {
    return !copy.history.leadsTo(best.history)
        || (copy.mayBeat(best) && !best.history.leadsTo(copy.history));
  }

  private static Report counted(CopyReport copy, CopyReport best) {
    return !copy.voting && isDisplaced(copy, best) ? copy.emptied() : copy.inElection();
  }

  /**
   * Whether a server may take the copy of the one that was elected. This is the last defence, for
   * servers that voted before a fork could be seen, such as one that was paused and given up.
   */
  static boolean mayFollow(CopyReport self, CopyReport leader) {
    return self.history.isCoveredBy(leader.history);
  }

  /** Whether a server that is in no quorum must stop voting, and begin again as one that starts. */
  static boolean mustWithdraw(CopyReport self, CopyReport other) {
    return self.history.isSupersededBy(other.history)
        || (self.mayBeat(other)
            && self.history.isWhollyCoveredBy(other.history)
            && !other.history.isCoveredBy(self.history));
  }
}
