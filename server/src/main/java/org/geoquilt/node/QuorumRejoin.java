package org.geoquilt.node;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.LogPosition;
import org.geoquilt.metadata.zookeeper.RejoinRule;
import org.geoquilt.metadata.zookeeper.RejoinRule.Report;
import org.geoquilt.metadata.zookeeper.RejoinRule.Verdict;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;

/** Starts a coordinator's ZooKeeper server when {@link RejoinRule} allows, and not before. */
final class QuorumRejoin {
  private static final RpcMethod.Unary<EmptyMessage, Report> REPORT =
      new RpcMethod.Unary<>("gate/Report", EmptyMessage.class, Report.class);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
  private static final Duration PURGE_PAUSE = Duration.ofSeconds(30);

  private final Node node;
  private final Ensemble ensemble;
  private final int number;
  private final ZooKeeperDirectory disk;
  private final LogPosition atStart;
  private final boolean inDoubt;
  private volatile boolean intact;
  private volatile boolean voting;

  QuorumRejoin(Node node, Ensemble ensemble, int number) {
    this.node = node;
    this.ensemble = ensemble;
    this.number = number;
    disk = new ZooKeeperDirectory(node.path("zookeeper"));
    Optional<LogPosition> examined = disk.examine();
    atStart = examined.orElse(LogPosition.EMPTY);
    intact = examined.isPresent();
    inDoubt = intact && disk.isInDoubt();
    node.server().serve(REPORT, _ -> report());
  }

  private Report report() {
    return voting
        ? new Report(number, true, disk.position())
        : new Report(number, false, intact ? atStart : LogPosition.EMPTY);
  }

  /** Waits for as long as it takes, and says in the node's status for whom. */
  void awaitAndStart() {
    try (RpcClient client = new RpcClient(this::addressOf, node.options().certificates())) {
      node.retryUntil(() -> mayVote(client));
    }
    start();
  }

  /** Starts the server, whatever its disk may lack. */
  void start() {
    if (!intact) {
      disk.setAside();
    }
    voting = true;
    node.own(
        new EmbeddedZooKeeper(
            disk,
            ensemble,
            number,
            node.options().bind(),
            node.options().certificates(),
            () -> node.fail("ZooKeeper cannot go on; is the disk full?")));
    node.repeat("purge ZooKeeper's logs", PURGE_PAUSE, disk::purge);
  }

  private boolean mayVote(RpcClient client) {
    return switch (decide(askOthers(client))) {
      case Verdict.Vote _ when !intact ->
          throw new IllegalStateException(
              "the catalog in "
                  + disk.directory()
                  + " is damaged, and the other coordinators cannot replace it."
                  + " Restore it, or move it away to go on with what they have");
      case Verdict.Vote _ -> true;
      case Verdict.CommitThrough(List<Integer> voters) -> {
        await(voters, " to commit a write");
        String servers = voters.stream().map(ensemble::server).collect(joining(","));
        try (ZooKeeperStore others =
            new ZooKeeperStore(servers, ANSWER_LIMIT, node.options().certificates())) {
          boolean committed = others.canCommit();
          // The others now have all that this copy has, so one that is in doubt can go.
          intact = intact && !(committed && inDoubt);
          yield committed;
        }
      }
      case Verdict.Await(List<Integer> servers) -> {
        await(servers, ", which may hold commits that this one lacks");
        yield false;
      }
    };
  }

  /** A copy that is in doubt relies on the others if they can do without it. */
  private Verdict decide(List<Report> others) {
    Verdict ifEmpty =
        RejoinRule.decide(new Report(number, false, LogPosition.EMPTY), others, ensemble.size());
    return ifEmpty instanceof Verdict.CommitThrough && inDoubt
        ? ifEmpty
        : RejoinRule.decide(report(), others, ensemble.size());
  }

  private void await(List<Integer> servers, String why) {
    String names = servers.stream().map(Coordinator::name).collect(joining(" and "));
    node.directory().report(NodeStatus.WAITING + names + why);
  }

  private IntStream others() {
    return IntStream.rangeClosed(1, ensemble.size()).filter(other -> other != number);
  }

  private Optional<String> addressOf(String name) {
    return others()
        .filter(other -> Coordinator.name(other).equals(name))
        .mapToObj(other -> ensemble.address(other).toString())
        .findFirst();
  }

  private List<Report> askOthers(RpcClient client) {
    List<CompletableFuture<Optional<Report>>> answers =
        others()
            .mapToObj(
                other ->
                    CompletableFuture.supplyAsync(
                        () -> ask(client, other), Thread::startVirtualThread))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private static Optional<Report> ask(RpcClient client, int other) {
    try {
      return Optional.of(
          client.call(Coordinator.name(other), REPORT, new EmptyMessage(), ANSWER_LIMIT));
    } catch (RpcException | SqlException e) {
      return Optional.empty();
    }
  }
}
