package org.geoquilt.node;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.metadata.CopyHistory;
import org.geoquilt.metadata.Lineage.Start;
import org.geoquilt.metadata.zookeeper.LogPosition;
import org.geoquilt.metadata.zookeeper.RejoinRule;
import org.geoquilt.metadata.zookeeper.RejoinRule.Verdict;
import org.geoquilt.node.HistoryRule.CopyReport;
import org.geoquilt.node.HistoryRule.Ruling;

/**
 * Coordinators around a model of ZooKeeper's election. They crash and pause, leave proposals
 * uncommitted, return with old, empty and foreign disks, and are forced to recover. A copy lists
 * its commits one by one, so the model knows what the rules can only infer.
 */
final class SimulatedEnsemble {
  enum Harm {
    DISKS,
    FORCE
  }

  private record Copy(
      String cluster,
      List<Long> recoveries,
      boolean recoveryInDoubt,
      List<Long> commits,
      List<Start> starts,
      LogPosition position) {
    static final Copy EMPTY = created("", LogPosition.EMPTY);

    static Copy created(String cluster, LogPosition position) {
      return new Copy(cluster, List.of(), false, List.of(), List.of(new Start(0, 0, 0)), position);
    }

    Copy at(long epoch, long transaction) {
      return new Copy(
          cluster,
          recoveries,
          recoveryInDoubt,
          commits,
          starts,
          new LogPosition(epoch, transaction));
    }

    Copy withCommit(long id) {
      return new Copy(cluster, recoveries, recoveryInDoubt, plus(commits, id), starts, position);
    }

    Copy withStart(long token) {
      Start start = new Start(starts.size(), token, commits.size());
      return new Copy(cluster, recoveries, false, commits, plus(starts, start), position);
    }

    Copy withRecovery(long token) {
      return new Copy(cluster, plus(recoveries, token), true, commits, starts, position);
    }

    private static <T> List<T> plus(List<T> list, T last) {
      return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
  }

  private static final class Server {
    final int number;
    Copy copy = Copy.EMPTY;
    Copy backup = Copy.EMPTY;
    boolean reachable = true;
    boolean voting;
    boolean forced;
    boolean noted;

    Server(int number) {
      this.number = number;
    }
  }

  private final List<Server> servers;
  private final int quorum;
  private final Random random;
  private final Set<Harm> harms;
  private final boolean comparesHistories;
  private final Set<Long> acknowledged = new HashSet<>();

  /** Whether a copy lost an acknowledged commit that no operator had given up. */
  boolean lost;

  boolean refused;

  /** How many copies were set aside with acknowledged commits that no other had. */
  int givenUp;

  SimulatedEnsemble(int seed, Set<Harm> harms, boolean comparesHistories) {
    servers = IntStream.rangeClosed(1, seed % 2 == 0 ? 3 : 5).mapToObj(Server::new).toList();
    quorum = servers.size() / 2 + 1;
    random = new Random(seed);
    this.harms = harms;
    this.comparesHistories = comparesHistories;
  }

  void step() {
    Server server = servers.get(random.nextInt(servers.size()));
    switch (random.nextInt(20)) {
      case 0 -> crash(server);
      case 1 -> server.reachable = false;
      case 2, 3, 4, 5 -> server.reachable = true;
      case 6 -> server.forced |= !server.voting && harms.contains(Harm.FORCE);
      case 7 -> server.backup = server.copy;
      case 8 -> {
        if (random.nextInt(4) == 0) {
          servers.forEach(this::crash);
        }
      }
      case 9 -> write(false);
      case 10, 11, 12, 13, 14, 15 -> tryRejoin(server);
      default -> write(true);
    }
  }

  /** Whether all vote, once all run and have had time. */
  boolean heals() {
    servers.forEach(server -> server.reachable = true);
    for (int round = 0; round < 4; round++) {
      servers.forEach(this::tryRejoin);
    }
    return servers.stream().allMatch(server -> server.voting);
  }

  private void crash(Server server) {
    server.reachable = server.voting = server.forced = server.noted = false;
    if (harms.contains(Harm.DISKS) && random.nextInt(3) == 0) {
      Copy own = server.copy;
      server.copy =
          switch (random.nextInt(6)) {
            case 0 -> Copy.EMPTY;
            case 1 -> foreign();
            default -> server.backup;
          };
      server.backup = own;
    }
  }

  private Copy foreign() {
    long commit = random.nextLong();
    acknowledged.add(commit);
    return Copy.created("of " + commit, new LogPosition(random.nextInt(1, 50), 1))
        .withStart(commit)
        .withCommit(commit);
  }

  /** As if each coordinator had noted every commit that it holds. */
  private CopyReport report(Server server) {
    Copy copy = server.copy;
    CopyHistory history =
        CopyHistory.of(copy.cluster, copy.recoveries, copy.commits.size(), copy.starts)
            .withRecoveryInDoubt(copy.recoveryInDoubt)
            .committedUpTo(copy.commits.stream().takeWhile(acknowledged::contains).count());
    return new CopyReport(server.number, server.voting, copy.position, history);
  }

  private void tryRejoin(Server server) {
    if (!server.reachable || server.voting) {
      return;
    }
    List<Server> others = servers.stream().filter(one -> one != server && one.reachable).toList();
    others.forEach(other -> tell(other, server));
    switch (decide(server, others.stream().map(this::report).toList())) {
      case Ruling.Refuse _ -> refused = true;
      case Ruling.Proceed(Verdict verdict, boolean displaced) -> {
        server.voting =
            verdict instanceof Verdict.Vote
                || (verdict instanceof Verdict.CommitThrough && write(true));
        if (server.voting && displaced) {
          lost |= others.stream().noneMatch(other -> mayReplace(other.copy, server.copy));
          givenUp += others.stream().noneMatch(other -> covers(other.copy, server.copy)) ? 1 : 0;
          server.copy = Copy.EMPTY;
        }
      }
    }
  }

  private Ruling decide(Server server, List<CopyReport> others) {
    Set<Integer> givenUp =
        servers.stream()
            .filter(other -> server.forced && !other.reachable)
            .map(other -> other.number)
            .collect(toSet());
    if (comparesHistories) {
      return HistoryRule.decide(report(server), others, servers.size(), givenUp);
    }
    List<RejoinRule.Report> positions = others.stream().map(CopyReport::inElection).toList();
    return new Ruling.Proceed(
        RejoinRule.decide(report(server).inElection(), positions, servers.size(), givenUp), false);
  }

  private void tell(Server listener, Server speaker) {
    if (comparesHistories && HistoryRule.mustWithdraw(report(listener), report(speaker))) {
      listener.voting = false;
    }
  }

  private boolean covers(Copy next, Copy old) {
    return old.commits.stream().filter(acknowledged::contains).allMatch(next.commits::contains);
  }

  private boolean mayReplace(Copy next, Copy old) {
    return covers(next, old)
        || (next.recoveries.size() > old.recoveries.size()
            && next.cluster.equals(old.cluster)
            && next.recoveries.containsAll(old.recoveries)
            && acknowledged.contains(next.recoveries.get(old.recoveries.size())));
  }

  /** Some bare quorum elects its freshest, who logs a write that the rest may never get. */
  private boolean write(boolean commits) {
    List<Server> voters =
        new ArrayList<>(servers.stream().filter(one -> one.voting && one.reachable).toList());
    if (voters.size() < quorum) {
      return false;
    }
    Collections.shuffle(voters, random);
    List<Server> electors = voters.subList(0, quorum);
    Server leader = Collections.max(electors, Comparator.comparing(one -> one.copy.position));
    for (Server elector : electors) {
      if (comparesHistories && !HistoryRule.mayFollow(report(elector), report(leader))) {
        tell(leader, elector);
        tell(elector, leader);
        return false;
      }
    }
    Copy elected = leader.copy;
    acknowledged.addAll(elected.commits);
    acknowledged.addAll(elected.recoveries);
    lost |= electors.stream().anyMatch(elector -> !covers(elected, elector.copy));
    long epoch = elected.position.epoch() + 1;
    electors.forEach(elector -> elector.copy = elected.at(epoch, 0));
    leader.copy = next(elected, electors, commits).at(epoch, 1);
    if (commits) {
      acknowledged.addAll(leader.copy.commits);
      acknowledged.addAll(leader.copy.recoveries);
      electors.forEach(elector -> elector.copy = leader.copy);
    }
    return true;
  }

  /** A coordinator notes its start, and its recovery, before the catalog gets another version. */
  private Copy next(Copy copy, List<Server> electors, boolean commits) {
    if (copy.cluster.isEmpty()) {
      return Copy.created("of " + random.nextLong(), copy.position);
    }
    for (Server server : electors) {
      if (!server.noted) {
        if (server.forced) {
          server.forced = !commits;
          return copy.withRecovery(random.nextLong());
        }
        server.noted = commits;
        return copy.withStart(random.nextLong());
      }
    }
    return copy.starts.size() == 1
        ? copy.withStart(random.nextLong())
        : copy.withCommit(random.nextLong());
  }
}
