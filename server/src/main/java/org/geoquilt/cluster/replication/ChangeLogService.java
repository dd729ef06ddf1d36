package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.layer.CatalogView;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Timelines;
import org.geoquilt.storage.layer.VersionSpan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives workers the changes that a call's abridged log left out. Gateways serve them from the
 * snapshots that they have read anyway, so that the workers do not all read the catalog.
 */
public final class ChangeLogService implements CatalogView {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLogService.class);
  private static final Duration CALL_LIMIT = Duration.ofMillis(500);

  /** After so many gateways have failed it, a worker asks the catalog itself. */
  private static final int MOST_GATEWAYS = 2;

  record Request(VersionSpan wanted, long snapshot) {}

  record Answer(Optional<ChangeLog> log) {}

  private static final RpcMethod.Unary<Request, Answer> CHANGES =
      new RpcMethod.Unary<>("log/Changes", Request.class, Answer.class);

  private final Catalog catalog;
  private final RpcClient client;

  /** Which gateway is asked. It moves on when one fails. */
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  /** A worker's end. */
  public ChangeLogService(Catalog catalog, RpcClient client) {
    this.catalog = catalog;
    this.client = client;
  }

  /** A gateway's end. */
  public static void serve(RpcServer server, Catalog catalog) {
    server.serve(
        CHANGES,
        request -> new Answer(catalog.history().changes(request.wanted, request.snapshot)));
  }

  @Override
  public Timelines timelines(long version) {
    return catalog.history().timelines(version);
  }

  @Override
  public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
    List<Member> gateways =
        catalog.members().all().stream()
            .filter(member -> member.role() == Member.Role.GATEWAY && member.up())
            .toList();
    int most = catalog.isConnected() ? Math.min(MOST_GATEWAYS, gateways.size()) : gateways.size();
    for (int attempt = 0; attempt < most; attempt++) {
      int now = turn.get();
      String gateway = gateways.get(Math.floorMod(now, gateways.size())).name();
      try {
        return client.call(gateway, CHANGES, new Request(wanted, snapshot), CALL_LIMIT).log;
      } catch (RpcException | SqlException e) {
        LOG.debug(
            "{} did not list the changes of table {}: {}",
            gateway,
            wanted.storage(),
            e.getMessage());
        turn.compareAndSet(now, now + 1);
      }
    }
    return catalog.isConnected() ? catalog.history().changes(wanted, snapshot) : Optional.empty();
  }
}
