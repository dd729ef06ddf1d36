package org.geoquilt.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.metadata.zookeeper.RejoinRule.Report;
import org.geoquilt.metadata.zookeeper.RejoinRule.Verdict;
import org.junit.jupiter.api.Test;

/**
 * Servers crash, lose their disks and restart at random, around a model of ZooKeeper's election.
 */
class RejoinRuleTest {
  private static final class Server {
    boolean running = true;
    boolean voting = true;
    long stored;
  }

  private static final class Model {
    final List<Server> servers = new ArrayList<>();
    final Random random;
    final boolean withRule;
    long committed;
    boolean lost;

    Model(int size, int seed, boolean withRule) {
      this.withRule = withRule;
      random = new Random(seed);
      for (int i = 0; i < size; i++) {
        servers.add(new Server());
      }
    }

    void step() {
      Server server = servers.get(random.nextInt(servers.size()));
      switch (random.nextInt(8)) {
        case 0 -> crash(server);
        case 1, 2 -> server.running = true;
        case 3, 4, 5 -> tryRejoin(server);
        default -> commit();
      }
    }

    /** A disk may go back, as long as some other disk still has every commit. */
    void crash(Server server) {
      server.running = false;
      server.voting = false;
      if (servers.stream().anyMatch(other -> other != server && isSafeCopy(other))) {
        server.stored = random.nextLong(server.stored + 1);
      }
    }

    boolean isSafeCopy(Server server) {
      return server.stored == committed
          && servers.stream().filter(other -> other.stored == committed).count()
              > servers.size() / 2;
    }

    void tryRejoin(Server server) {
      if (server.running && !server.voting) {
        List<Report> others =
            servers.stream().filter(s -> s != server && s.running).map(this::report).toList();
        server.voting =
            !withRule
                || switch (RejoinRule.decide(report(server), others, servers.size())) {
                  case Verdict.Vote _ -> true;
                  case Verdict.CommitThrough _ -> commit();
                  case Verdict.Await _ -> false;
                };
      }
    }

    Report report(Server server) {
      return new Report(
          servers.indexOf(server) + 1, server.voting, new LogPosition(1, server.stored));
    }

    /** Some bare quorum of the voters elects its freshest, and commits a write. */
    boolean commit() {
      List<Server> voters = new ArrayList<>(servers.stream().filter(s -> s.voting).toList());
      int quorum = servers.size() / 2 + 1;
      if (voters.size() < quorum) {
        return false;
      }
      Collections.shuffle(voters, random);
      List<Server> electors = voters.subList(0, quorum);
      lost |= electors.stream().noneMatch(server -> server.stored == committed);
      committed++;
      electors.forEach(server -> server.stored = committed);
      return true;
    }
  }

  private static Model run(int seed, boolean withRule) {
    Model model = new Model(seed % 2 == 0 ? 3 : 5, seed, withRule);
    for (int step = 0; step < 200; step++) {
      model.step();
    }
    return model;
  }

  @Test
  void noCommitIsLostAndAllVoteOnceAllRun() {
    for (int seed = 0; seed < 5000; seed++) {
      Model model = run(seed, true);
      model.servers.forEach(server -> server.running = true);
      model.servers.forEach(model::tryRejoin);
      model.servers.forEach(model::tryRejoin);

      assertThat(model.lost).as("seed %d", seed).isFalse();
      assertThat(model.servers).as("seed %d", seed).allMatch(server -> server.voting);
    }
  }

  @Test
  void withoutTheRuleTheModelLosesCommits() {
    assertThat(IntStream.range(0, 100)).anyMatch(seed -> run(seed, false).lost);
  }

  @Test
  void testLaggardBehindADeadLinkStepsBackForAServerThatThenJoinsTheFreshest() {
    Report freshest = new Report(1, true, new LogPosition(1, 9));
    Report laggard = new Report(2, true, new LogPosition(1, 3));
    Report self = new Report(3, false, new LogPosition(1, 8));
    assertThat(RejoinRule.decide(self, List.of(freshest, laggard), 3))
        .isInstanceOf(Verdict.CommitThrough.class);
    assertThat(RejoinRule.laggards(self, List.of(freshest, laggard), 3)).containsExactly(2);
    assertThat(RejoinRule.laggards(self, List.of(freshest, laggard), 5)).isEmpty();

    Report withdrawn = new Report(2, false, laggard.position());
    assertThat(RejoinRule.decide(self, List.of(freshest, withdrawn), 3))
        .isInstanceOf(Verdict.Vote.class);
    assertThat(RejoinRule.decide(withdrawn, List.of(freshest, self), 3))
        .isInstanceOf(Verdict.Await.class);
  }
}
