package org.geoquilt.cluster.write.committer;

import com.google.common.base.Strings;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.cluster.lock.CommitterElection;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.Committers;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.Turn;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.Relay;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/**
 * Sends a gateway's loads and turns to the cluster's committer. No timer ends the wait for a
 * verdict: a load leaves a committer only once that is failing and has lost its role. Thread-safe.
 */
public final class RpcCommitters implements Committers {
  private record Answer(CommitVerdict verdict) {}

  private record TurnRequest(String gateway, Turn turn) {}

  private record TurnEnd(long id) {}

  /** The answer is the grant. */
  private static final RpcMethod.Unary<TurnRequest, EmptyMessage> TURN =
      new RpcMethod.Unary<>("load/Turn", TurnRequest.class, EmptyMessage.class);

  private static final RpcMethod.Unary<TurnEnd, EmptyMessage> END_TURN =
      new RpcMethod.Unary<>("load/EndTurn", TurnEnd.class, EmptyMessage.class);

  private static final RpcMethod.Unary<SmallLoad, Answer> COMMIT =
      new RpcMethod.Unary<>("load/Commit", SmallLoad.class, Answer.class);

  /** This is longer than an epoch waits for a replica that is being copied. */
  private static final Duration ANSWER_LIMIT = Duration.ofHours(2);

  /** After so many have failed it, a load takes its turn at its own gateway. */
  private static final int MAX_COMMITTERS_ASKED = 3;

  /** A turn whose end is lost lasts until its time is up. */
  private static final Duration END_LIMIT = Duration.ofSeconds(10);

  /**
   * One user's loads without a verdict may take this much, at this gateway and at the committer.
   */
  private static final int BYTES_OF_A_USER =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, LoadAllowance.MOVING_BYTES, 64 << 20);

  private final CommitSchedule own;
  private final LoadAllowance allowance = new LoadAllowance(BYTES_OF_A_USER, System::nanoTime);

  /** It is null while this gateway does not serve, and then commits its own loads. */
  private volatile CommitterElection election;

  private volatile String self;

  /** The last term whose committer has given no answer. */
  private volatile LockKeeperTerm lastFailed = LockKeeperTerm.NONE;

  public RpcCommitters(CommitSchedule own) {
    this.own = own;
  }

  public static void relay(RpcServer server, RpcClient client) {
    Relay.offer(server, client, COMMIT);
    Relay.offer(server, client, TURN);
    Relay.offer(server, client, END_TURN);
  }

  public void serveOn(RpcServer server, String name, CommitterElection joined) {
    server.serve(
        TURN,
        asked -> {
          own.ask(asked.turn(), () -> joined.monitor().verdictOn(asked.gateway()).isSilent())
              .join();
          return new EmptyMessage();
        });
    server.serve(
        END_TURN,
        turn -> {
          own.end(turn.id());
          return new EmptyMessage();
        });
    server.serve(COMMIT, load -> new Answer(own.submit(load).join()));
    joined.monitor().report(own::status);
    self = name;
    election = joined;
  }

  @Override
  public Runnable admit(SmallLoad load, Runnable checkpoint) {
    try (WriteStep.Span _ = WriteStep.COMMITTER.begin()) {
      return allowance.admit(
          Strings.nullToEmpty(load.request().user()), Math.toIntExact(load.bytes()), checkpoint);
    }
  }

  @Override
  public CommitVerdict submit(SmallLoad load, boolean shunsCommitter) {
    try (WriteStep.Span _ = WriteStep.COMMITTER.begin()) {
      Optional<LockKeeperTerm> term = termFor(shunsCommitter);
      if (term.isEmpty()) {
        return own.submit(load).join();
      }
      return election.isOwn(term.get())
          ? awaitHere(term.get(), own.submit(load)).orElseGet(CommitVerdict.InDoubt::new)
          : call(term.get(), load);
    }
  }

  /** A broken connection deposes nobody, but a load that it keeps failing goes elsewhere. */
  private Optional<LockKeeperTerm> termFor(boolean hadNoAnswer) {
    return Optional.ofNullable(election)
        .flatMap(CommitterElection::committer)
        .filter(found -> !(hadNoAnswer && found.equals(lastFailed)));
  }

  @Override
  public Runnable awaitTurn(Turn turn) {
    for (int attempt = 0; attempt < MAX_COMMITTERS_ASKED; attempt++) {
      Optional<LockKeeperTerm> term = termFor(attempt > 0);
      if (term.isEmpty()) {
        break;
      }
      Runnable ending = () -> end(term.get(), turn);
      if (isGranted(term.get(), turn)) {
        return ending;
      }
      lastFailed = term.get();
      ending.run();
    }
    own.ask(turn, () -> false).join();
    return () -> own.end(turn.id());
  }

  private boolean isGranted(LockKeeperTerm term, Turn turn) {
    return (election.isOwn(term)
            ? awaitHere(term, own.ask(turn, () -> false).thenApply(_ -> new EmptyMessage()))
            : election.callCommitter(term, TURN, new TurnRequest(self, turn), ANSWER_LIMIT))
        .isPresent();
  }

  private void end(LockKeeperTerm term, Turn turn) {
    if (election.isOwn(term)) {
      own.end(turn.id());
    } else {
      Thread.startVirtualThread(
          () -> election.callCommitter(term, END_TURN, new TurnEnd(turn.id()), END_LIMIT));
    }
  }

  /** This gateway's own loads leave it too, if it is deposed while its epochs stand still. */
  private <T> Optional<T> awaitHere(LockKeeperTerm term, CompletableFuture<T> answer) {
    do {
      try {
        return Optional.of(Uninterruptibles.getUninterruptibly(answer, GatewayMonitor.TICK));
      } catch (TimeoutException | ExecutionException _) {
        // No answer completes exceptionally, so it is still to come.
      }
    } while (election.isCurrent(term) || own.status().equals(GatewayMonitor.Status.WELL));
    return Optional.empty();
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
