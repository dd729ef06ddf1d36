package org.geoquilt.cluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.cluster.lock.CommitterElection;
import org.geoquilt.metadata.LockKeeperTerm;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/**
 * Sends a gateway's small loads to the cluster's committer. No timer ends the wait for a verdict: a
 * load leaves a committer only once that is failing and has lost its role. Thread-safe.
 */
final class RpcCommitters implements Committers {
  private record Answer(CommitVerdict verdict) {}

  private static final RpcMethod.Unary<SmallLoad, Answer> COMMIT =
      new RpcMethod.Unary<>("load/Commit", SmallLoad.class, Answer.class);

  /** This is longer than an epoch waits for a replica that is being copied. */
  private static final Duration ANSWER_LIMIT = Duration.ofHours(2);

  /** Beyond so many bytes of loads without a verdict, this gateway's writers wait their turn. */
  private static final int MAX_OUTSTANDING_BYTES = 8 << 20;

  private final EpochQueue own;
  private final Semaphore outstanding = new Semaphore(MAX_OUTSTANDING_BYTES, true);

  /** It is null while this gateway does not serve, and then commits its own loads. */
  private volatile CommitterElection election;

  /** The last term whose committer has given no answer. */
  private volatile LockKeeperTerm lastFailed = LockKeeperTerm.NONE;

  RpcCommitters(EpochQueue own) {
    this.own = own;
  }

  void serveOn(RpcServer server, CommitterElection joined) {
    server.serve(COMMIT, load -> new Answer(own.submit(load).join()));
    joined.monitor().report(own::status);
    election = joined;
  }

  @Override
  public CommitVerdict submit(SmallLoad load, boolean wasInDoubt) {
    int bytes = Math.toIntExact(load.bytes());
    outstanding.acquireUninterruptibly(bytes);
    try {
      // A broken connection deposes nobody, but the same load does not try that committer again.
      Optional<LockKeeperTerm> term =
          Optional.ofNullable(election)
              .flatMap(CommitterElection::committer)
              .filter(found -> !(wasInDoubt && found.equals(lastFailed)));
      if (term.isEmpty()) {
        return own.submit(load).join();
      }
      return election.isOwn(term.get()) ? commitHere(term.get(), load) : call(term.get(), load);
    } finally {
      outstanding.release(bytes);
    }
  }

  /** This gateway's own loads leave it too, if it is deposed while its epochs stand still. */
  private CommitVerdict commitHere(LockKeeperTerm term, SmallLoad load) {
    CompletableFuture<CommitVerdict> verdict = own.submit(load);
    do {
      try {
        return Uninterruptibles.getUninterruptibly(verdict, GatewayMonitor.TICK);
      } catch (TimeoutException | ExecutionException _) {
        // No verdict completes exceptionally, so it is still to come.
      }
    } while (election.isCurrent(term) || own.status().equals(GatewayMonitor.Status.WELL));
    return new CommitVerdict.InDoubt();
  }

  private CommitVerdict call(LockKeeperTerm term, SmallLoad load) {
    Optional<Answer> answer = election.callCommitter(term, COMMIT, load, ANSWER_LIMIT);
    if (answer.isEmpty()) {
      lastFailed = term;
    } else if (answer.get().verdict() instanceof CommitVerdict.CatalogMissed) {
      return own.submit(load).join();
    }
    return answer.map(Answer::verdict).orElseGet(CommitVerdict.InDoubt::new);
  }
}
