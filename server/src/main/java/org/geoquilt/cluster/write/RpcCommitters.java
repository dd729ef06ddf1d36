package org.geoquilt.cluster.write;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Member;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a gateway's small loads to the cluster's committer, which is that of the first gateway that
 * is up. It needs no election, since two committers are only slower than one. A gateway that has
 * not answered is passed over for a while. Thread-safe.
 */
final class RpcCommitters implements Committers {
  private static final Logger LOG = LoggerFactory.getLogger(RpcCommitters.class);

  private record Answer(CommitVerdict verdict) {}

  private static final RpcMethod.Unary<SmallLoad, Answer> COMMIT =
      new RpcMethod.Unary<>("load/Commit", SmallLoad.class, Answer.class);

  /**
   * How long a paused or cut-off committer holds up a load. One that has died is noticed at once.
   */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /** A gateway is passed over for this long, and twice as long after each further failure. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(4);

  private static final Duration LONGEST_BACKOFF = Duration.ofMinutes(1);

  /** Beyond so many bytes of loads without a verdict, this gateway's writers wait their turn. */
  private static final int MAX_OUTSTANDING_BYTES = 8 << 20;

  /** One start of a gateway is passed over until that time. */
  private record Backoff(long incarnation, long until, Duration length) {
    boolean isOver() {
      return System.nanoTime() - until >= 0;
    }
  }

  private final Catalog catalog;
  private final RpcClient client;
  private final EpochQueue own;
  private final Semaphore outstanding = new Semaphore(MAX_OUTSTANDING_BYTES, true);
  private final Map<String, Backoff> backoffs = new ConcurrentHashMap<>();

  /** This gateway's name. It is null while it does not serve, and then commits its own loads. */
  private volatile String self;

  RpcCommitters(Catalog catalog, RpcClient client, EpochQueue own) {
    this.catalog = catalog;
    this.client = client;
    this.own = own;
  }

  void serveOn(RpcServer server, String name) {
    server.serve(COMMIT, load -> new Answer(own.submit(load)));
    self = name;
  }

  @Override
  public CommitVerdict submit(SmallLoad load, boolean locally) {
    int bytes = Math.toIntExact(load.bytes());
    outstanding.acquireUninterruptibly(bytes);
    try {
      Optional<Member> other = locally || self == null ? Optional.empty() : otherCommitter();
      return other.isPresent() ? call(other.get(), load) : own.submit(load);
    } finally {
      outstanding.release(bytes);
    }
  }

  private Optional<Member> otherCommitter() {
    return catalog.members().all().stream()
        .takeWhile(member -> !member.name().equals(self))
        .filter(
            member -> member.role() == Member.Role.GATEWAY && member.up() && !isPassedOver(member))
        .findFirst();
  }

  private boolean isPassedOver(Member gateway) {
    Backoff backoff = backoffs.get(gateway.name());
    return backoff != null && backoff.incarnation() == gateway.incarnation() && !backoff.isOver();
  }

  private CommitVerdict call(Member gateway, SmallLoad load) {
    CommitVerdict verdict;
    try {
      verdict = client.call(gateway.name(), COMMIT, load, ANSWER_LIMIT).verdict();
    } catch (RpcException | SqlException failure) {
      LOG.debug("no verdict from {}", gateway.name(), failure);
      verdict = new CommitVerdict.InDoubt();
    }
    if (verdict instanceof CommitVerdict.InDoubt || verdict instanceof CommitVerdict.EpochFailed) {
      backoffs.compute(gateway.name(), (_, last) -> next(last, gateway));
    } else if (verdict instanceof CommitVerdict.Committed) {
      backoffs.remove(gateway.name());
    }
    return verdict;
  }

  private static Backoff next(Backoff last, Member gateway) {
    boolean again = last != null && last.incarnation() == gateway.incarnation();
    if (again && !last.isOver()) {
      return last;
    }
    Duration length =
        again ? Comparators.min(last.length().multipliedBy(2), LONGEST_BACKOFF) : FIRST_BACKOFF;
    LOG.info(
        "{} does not commit, so small loads go elsewhere for {} s",
        gateway.name(),
        length.toSeconds());
    return new Backoff(gateway.incarnation(), System.nanoTime() + length.toNanos(), length);
  }
}
