package org.geoquilt.metadata.zookeeper;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Recovery from amnesia: when a server that has just started may vote. Its disk may be empty or an
 * old copy, and it cannot tell. If it then formed a quorum with a server that had merely lagged, a
 * write that only it and a third had stored would be lost.
 *
 * <p>So it votes only once every quorum that it could join is sure to hold every committed write:
 *
 * <ul>
 *   <li>after the others have committed a write without it, since a quorum of them then has all;
 *   <li>or, having heard from every server, if none is ahead of it;
 *   <li>or, having heard from every server, if it is one of a bare quorum that includes the server
 *       furthest ahead and all that vote already. The rest follow by the first rule.
 * </ul>
 */
public final class RejoinRule {
  /** What one server says of itself. */
  public record Report(int number, boolean voting, LogPosition position) {}

  public sealed interface Verdict {
    record Vote() implements Verdict {}

    /** It may vote if it can commit a write through these servers. */
    record CommitThrough(List<Integer> voters) implements Verdict {}

    record Await(List<Integer> servers) implements Verdict {}
  }

  private static final Comparator<Report> FRESHEST_FIRST =
      Comparator.comparing(Report::position).reversed().thenComparingInt(Report::number);

  private RejoinRule() {}

  /** The others are those that answered, of an ensemble of this size. */
  public static Verdict decide(Report self, List<Report> others, int size) {
    return decide(self, others, size, Set.of());
  }

  /** The excused servers did not answer, and are known, or taken, to hold nothing of use. */
  public static Verdict decide(Report self, List<Report> others, int size, Set<Integer> excused) {
    int quorum = size / 2 + 1;
    List<Integer> voters = others.stream().filter(Report::voting).map(Report::number).toList();
    List<Integer> silent =
        IntStream.rangeClosed(1, size)
            .filter(number -> number != self.number && !excused.contains(number))
            .filter(number -> others.stream().noneMatch(other -> other.number == number))
            .boxed()
            .toList();
    if (silent.isEmpty()
        && others.stream().allMatch(other -> other.position.compareTo(self.position) <= 0)) {
      return new Verdict.Vote();
    } else if (voters.size() >= quorum) {
      return new Verdict.CommitThrough(voters);
    } else if (!silent.isEmpty()) {
      return new Verdict.Await(silent);
    }
    List<Report> ranked = new ArrayList<>(others);
    ranked.add(self);
    ranked.sort(FRESHEST_FIRST);
    Set<Integer> first = new HashSet<>(voters);
    for (int rank = 0; first.size() < quorum && rank < ranked.size(); rank++) {
      first.add(ranked.get(rank).number);
    }
    return first.contains(self.number)
        ? new Verdict.Vote()
        : new Verdict.Await(first.stream().sorted().toList());
  }

  /**
   * Returns the voters that should stop voting, if they are enough for a quorum and form none, as
   * beside a dead link. This server must not vote beside them, since it could make a quorum with
   * one that lags. So those that lag behind it step back, which is as safe as a restart, and the
   * third rule puts it in their place.
   */
  public static List<Integer> laggards(Report self, List<Report> others, int size) {
    return others.size() + 1 < size
        ? List.of()
        : others.stream()
            .filter(other -> other.voting && other.position.compareTo(self.position) < 0)
            .map(Report::number)
            .toList();
  }
}
