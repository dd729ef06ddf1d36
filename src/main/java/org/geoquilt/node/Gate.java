package org.geoquilt.node;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.geoquilt.catalog.ledger.Ensemble;
import org.geoquilt.catalog.ledger.GateRule;
import org.geoquilt.catalog.ledger.GateRule.Report;
import org.geoquilt.catalog.ledger.GateRule.Verdict;
import org.geoquilt.catalog.ledger.LedgerDisk;
import org.geoquilt.catalog.ledger.LedgerServer;
import org.geoquilt.catalog.ledger.Position;
import org.geoquilt.catalog.ledger.ZooKeeperLedger;
import org.geoquilt.cluster.rpc.Nothing;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.cluster.rpc.RpcMethod;
import org.geoquilt.data.SqlException;

/** Starts a coordinator's ZooKeeper server when {@link GateRule} allows, and not before. */
final class Gate {
  private static final RpcMethod.Unary<Nothing, Report> REPORT =
      new RpcMethod.Unary<>("gate/Report", Nothing.class, Report.class);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
  private static final Duration PURGE_PAUSE = Duration.ofSeconds(30);

  private final Node node;
  private final Ensemble ensemble;
  private final int number;
  private final LedgerDisk disk;
  private final Position atStart;
  private final boolean inDoubt;
  private volatile boolean intact;
  private volatile boolean voting;

  Gate(Node node, Ensemble ensemble, int number) {
    this.node = node;
    this.ensemble = ensemble;
    this.number = number;
    disk = new LedgerDisk(node.path("zookeeper"));
    Optional<Position> examined = disk.examine();
    atStart = examined.orElse(Position.EMPTY);
    intact = examined.isPresent();
    inDoubt = intact && disk.isInDoubt();
    node.server().serve(REPORT, _ -> report());
  }

  private Report report() {
    return voting
        ? new Report(number, true, disk.position())
        : new Report(number, false, intact ? atStart : Position.EMPTY);
  }

  /** Waits for as long as it takes, and says in the node's status for whom. */
  void pass() {
    try (RpcClient client = new RpcClient(this::addressOf, node.options().certificates())) {
      node.persevere(() -> mayVote(client));
    }
    force();
  }

  /** Starts the server, whatever its disk may lack. */
  void force() {
    if (!intact) {
      disk.setAside();
    }
    voting = true;
    node.own(
        new LedgerServer(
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
        try (ZooKeeperLedger others =
            new ZooKeeperLedger(servers, ANSWER_LIMIT, node.options().certificates())) {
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
        GateRule.decide(new Report(number, false, Position.EMPTY), others, ensemble.size());
    return ifEmpty instanceof Verdict.CommitThrough && inDoubt
        ? ifEmpty
        : GateRule.decide(report(), others, ensemble.size());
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
      return Optional.of(client.call(Coordinator.name(other), REPORT, new Nothing(), ANSWER_LIMIT));
    } catch (RpcException | SqlException e) {
      return Optional.empty();
    }
  }
}
