package org.geoquilt.node;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.controller.ControlSettings;
import org.geoquilt.cluster.controller.Controller;
import org.geoquilt.cluster.controller.CoordinatorHealth;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.monitoring.ClusterMetrics;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.session.system.RuleConstants;

/**
 * A node that keeps a copy of the catalog, and stands for election as the controller. It runs no
 * user's SQL, so no statement can take its heap or stall ZooKeeper's threads.
 */
public final class Coordinator {

  /**
   * What only a coordinator is told.
   *
   * @param number its place in the ensemble, from 1
   * @param ensemble empty if ZooKeeper runs elsewhere
   * @param gracePeriod how long a worker may be down before its tiles are rebuilt on others
   * @param history how long replaced versions stay readable; empty to keep the cluster's setting
   * @param forceRecover whether to go on without the coordinators that do not answer, even if
   *     commits are lost
   * @param firstPassword asked for if the catalog has no users; empty to leave that to another
   */
  public record Options(
      int number,
      Optional<Ensemble> ensemble,
      Duration gracePeriod,
      Optional<Duration> history,
      boolean forceRecover,
      Optional<Supplier<String>> firstPassword) {}

  private Coordinator() {}

  /** The coordinators must find each other before there is a catalog, so their names are fixed. */
  public static String name(int number) {
    return "coordinator-" + number;
  }

  /** Of the gateway that a coordinator runs beside itself. */
  public static String gatewayName(int number) {
    return name(number) + "-gateway";
  }

  /**
   * Returns when it serves, which may be never if too few of the others run.
   *
   * @param awaitGateway returns when the gateway beside it serves, if there is one
   */
  public static void start(Node node, Options options, Runnable awaitGateway) {
    Optional<QuorumRejoin> own =
        options.ensemble.map(
            ensemble ->
                QuorumRejoin.awaitAndStart(node, ensemble, options.number, options.forceRecover));
    String servers =
        options
            .ensemble
            .map(ensemble -> ensemble.serversFrom(options.number))
            .orElse(node.options().catalog());
    ZooKeeperStore store =
        new ZooKeeperStore(
            servers,
            options.ensemble.isPresent(),
            ZooKeeperStore.USUAL_TIMEOUT,
            node.options().certificates());
    if (options.forceRecover) {
      own.ifPresent(copy -> copy.takeCommitsOf(session -> session == store.session()));
    }
    node.connect(
        store,
        catalog -> {
          reportOldNodes(node, catalog);
          own.ifPresent(copy -> copy.clock().settle(node));
          catalog.create();
          if (options.forceRecover) {
            catalog.acceptLoss();
          }
          catalog.noteStart();
          options.history.ifPresent(new HistoryNotes(catalog)::setRetention);
          options.firstPassword.ifPresent(
              password -> catalog.users().bootstrap(() -> ScramVerifier.of(password.get())));
        });
    if (options.forceRecover) {
      RecoveryCatchUp.serve(node);
    }
    own.ifPresent(
        copy ->
            node.repeat(
                "compare clocks", AgreedClock.POLL_PAUSE, () -> copy.clock().pollCluster(node)));
    Membership membership = new Membership(node);
    if (options.ensemble.isEmpty()) {
      CatalogChallenge.requireWorkersFollow(node);
    }
    node.retryUntil(
        () -> {
          node.catalog().leaps().makePlanned();
          return true;
        });
    own.ifPresent(copy -> copy.takeCommitsOf(_ -> true));
    bindStoredNames(node.catalog());

    Controller controller =
        node.own(
            Controller.start(
                node.name(),
                node.catalog(),
                node.server(),
                node.routes(),
                new ControlSettings(node.catalog()::minTiles, options.gracePeriod)));
    new ClusterMetrics(
            node.catalog(), new ControlClient(node.catalog(), node.client()), controller::isLeading)
        .addTo(node.metrics());
    options.ensemble.ifPresent(ensemble -> awaitVote(node, ensemble.server(options.number)));
    own.filter(_ -> options.ensemble.get().size() > 1)
        .ifPresent(copy -> CopyPinKeeper.start(node, copy));
    own.ifPresent(
        copy -> ReadIndex.serve(node, copy, options.number, options.ensemble.get().size()));
    Optional<CopyMonitor> monitor = own.map(copy -> CopyMonitor.start(node, copy));
    CoordinatorHealth.serve(
        node.server(),
        mark ->
            monitor.map(copy -> copy.isCurrent(mark)).orElse(true)
                && !node.directory().status().equals(NodeStatus.STOPPING));
    awaitGateway.run();
    membership.join(Member.Role.COORDINATOR, ThreadLocalRandom.current().nextLong());
  }

  /** The rules of release 0.3 name their tables. A catalog without such names gets no commit. */
  private static void bindStoredNames(Catalog catalog) {
    Namespace stored = catalog.latest().namespace();
    if (!RuleConstants.bindStoredNames(stored).equals(stored)) {
      try (Lease lease = catalog.openWrite()) {
        catalog.update(
            lease,
            base ->
                new CatalogChange(
                    base.withNamespace(RuleConstants.bindStoredNames(base.namespace())),
                    List.of(),
                    true));
      }
    }
  }

  /** The catalog is not migrated under a node that cannot read it. */
  private static void reportOldNodes(Node node, Catalog catalog) {
    List<String> old = catalog.membersToStop();
    if (!old.isEmpty()) {
      node.directory()
          .report(
              NodeStatus.WAITING
                  + "all nodes of the earlier release to stop, such as "
                  + Collections.min(old));
    }
  }

  /** It is shown as up only once its own copy has caught up, since then another may be stopped. */
  static void awaitVote(Node node, String ownServer) {
    try (ZooKeeperStore own =
        new ZooKeeperStore(ownServer, Duration.ZERO, node.options().certificates())) {
      node.retryUntil(own::canCommit);
    }
  }
}
