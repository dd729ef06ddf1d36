package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Member;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a gateway's small loads to the cluster's committer. Thread-safe. */
final class RpcCommitters implements Committers {
  private static final Logger LOG = LoggerFactory.getLogger(RpcCommitters.class);

  private record Answer(CommitVerdict verdict) {}

  private static final RpcMethod.Unary<SmallLoad, Answer> COMMIT =
      new RpcMethod.Unary<>("load/Commit", SmallLoad.class, Answer.class);

  /**
   * How long a paused or cut-off committer holds up a load. One that has died is noticed at once.
   */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /** Beyond so many bytes of loads without a verdict, this gateway's writers wait their turn. */
  private static final int MAX_OUTSTANDING_BYTES = 8 << 20;

  private final CommitterLocator locator;
  private final RpcClient client;
  private final EpochQueue own;
  private final Semaphore outstanding = new Semaphore(MAX_OUTSTANDING_BYTES, true);

  RpcCommitters(CommitterLocator locator, RpcClient client, EpochQueue own) {
    this.locator = locator;
    this.client = client;
    this.own = own;
  }

  void serveOn(RpcServer server) {
    server.serve(COMMIT, load -> new Answer(own.submit(load)));
  }

  @Override
  public CommitVerdict submit(SmallLoad load, boolean locally) {
    int bytes = Math.toIntExact(load.bytes());
    outstanding.acquireUninterruptibly(bytes);
    try {
      Optional<Member> other = locally ? Optional.empty() : locator.otherCommitter();
      return other.isPresent() ? call(other.get(), load) : own.submit(load);
    } finally {
      outstanding.release(bytes);
    }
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
      locator.noteFailure(gateway);
    } else if (verdict instanceof CommitVerdict.Committed) {
      locator.noteSuccess(gateway);
    }
    return verdict;
  }
}
