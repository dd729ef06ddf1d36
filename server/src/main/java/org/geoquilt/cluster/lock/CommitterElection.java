package org.geoquilt.cluster.lock;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.cluster.health.GatewayMonitor.Verdict;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.Relay;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.Checkpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leader election by compare-and-set: finds the one gateway that commits loads and keeps the locks,
 * and carries this gateway's calls to it. A gateway that needs it, and whose {@link GatewayMonitor}
 * finds it failing, takes the role itself in a new term. The role never goes back by itself, so no
 * client's call tests a gateway that has failed.
 *
 * <p>A needless change costs no load, since any number of committers are safe. The new keeper first
 * collects the locks of all gateways that are not lost. Thread-safe.
 */
public final class CommitterElection {
  private static final Logger LOG = LoggerFactory.getLogger(CommitterElection.class);

  /** A keeper answers every call within a moment, even that of a statement that must wait. */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /**
   * A call that fails is repeated for this long while the keeper answers its probes. That keeper is
   * probably only short of processors, and a change of the role would put every load in doubt.
   */
  private static final Duration REPEAT_LIMIT = Duration.ofSeconds(15);

  /**
   * Two gateways that no route joins would take turns without end. So one that was deposed twice,
   * and got no answer from another keeper in between, does without locks for this long.
   */
  private static final Duration RESTRAINT = Duration.ofSeconds(30);

  /** What makes one committer unfit may do so to the next, so the role moves no faster for that. */
  private static final Duration PAUSE_BETWEEN_UNFIT = Duration.ofSeconds(3);

  /** A gateway that takes longer to read and write the catalog would commit no better itself. */
  private static final Duration PROMPT_CATALOG = Duration.ofMillis(250);

  /** Such a gateway deposes a silent committer only after so many challenges in a row. */
  private static final int SLOW_CHALLENGES = 4;

  private static final int MAX_KEEPERS_TRIED = 5;

  /** Why a gateway wants another committer. */
  private enum Cause {
    /** There is none, or the one that the term names has given the role up. */
    VACANCY,
    FAILED_CALL,
    VERDICT
  }

  /** A reply, and the term of the keeper that gave it. */
  record Answer(LockKeeperTerm term, LockProtocol.Reply reply) {}

  private final String self;
  private final Catalog catalog;
  private final GatewayMonitor monitor;
  private final Supplier<LockProtocol.Declare> ownLocks;
  private final Object electing = new Object();
  private final AtomicBoolean challenging = new AtomicBoolean();
  private volatile LockKeeperTerm current = LockKeeperTerm.NONE;

  /** The term whose keeper can be neither reached nor replaced, or null. */
  private volatile LockKeeperTerm outOfReach;

  /** It is null unless this gateway is the keeper, or is about to be. */
  private final AtomicReference<LockKeeper> own = new AtomicReference<>();

  private volatile long restrainedUntil = System.nanoTime();
  private volatile long toleratesUnfitUntil = System.nanoTime();

  // These two are guarded by electing.
  private long lastChallengeEnded = System.nanoTime();
  private int slowChallenges;

  /** Whether it was deposed, and no other keeper has answered it since. */
  private volatile boolean awaitsSuccessor;

  CommitterElection(
      String self,
      Catalog catalog,
      GatewayMonitor monitor,
      Supplier<LockProtocol.Declare> ownLocks) {
    this.self = self;
    this.catalog = catalog;
    this.monitor = monitor;
    this.ownLocks = ownLocks;
  }

  void serveOn(RpcServer server) {
    monitor.serveOn(server);
    server.serve(LockProtocol.CALL, this::answer);
    server.serve(
        LockProtocol.ANNOUNCE,
        term -> {
          // In this order, a grant of the old keeper is either declared or asked for again.
          follow(term);
          return ownLocks.get();
        });
  }

  /** Has a worker pass on these calls between gateways that have no link. */
  public static void relay(RpcServer server, RpcClient client) {
    GatewayMonitor.relay(server, client);
    Relay.offer(server, client, LockProtocol.CALL);
    Relay.offer(server, client, LockProtocol.ANNOUNCE);
  }

  public GatewayMonitor monitor() {
    return monitor;
  }

  /**
   * Returns the term whose gateway should get this gateway's loads, after replacing one that is
   * silent. Returns nothing if no committer is in reach, and this gateway cannot take the role.
   */
  public Optional<LockKeeperTerm> committer() {
    LockKeeperTerm term = current;
    if (!term.equals(LockKeeperTerm.NONE) && !isSilent(term)) {
      if (!isOwn(term)) {
        // One that fails every load at once keeps nobody waiting, and must lose its role too.
        challengeIfFailing(term);
      }
      return Optional.of(term);
    }
    Cause cause = term.equals(LockKeeperTerm.NONE) ? Cause.VACANCY : Cause.VERDICT;
    // A cancelled statement must not be taken for a failure of the catalog.
    boolean isFound =
        !term.equals(outOfReach)
            && Checkpoint.during(
                () -> {}, () -> tryReplace(term, cause, Thread::startVirtualThread));
    return Optional.of(current).filter(found -> isFound && !found.equals(LockKeeperTerm.NONE));
  }

  public boolean isOwn(LockKeeperTerm term) {
    return term.gateway().equals(self);
  }

  /**
   * Calls the other gateway of this term. Returns nothing if the call breaks, or if that gateway is
   * failing and has lost its role meanwhile.
   */
  public <Q, A> Optional<A> callCommitter(
      LockKeeperTerm term, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    return noteAnswer(
        monitor.call(term.gateway(), method, request, limit, () -> isWorthLeaving(term)));
  }

  private <A> Optional<A> noteAnswer(Optional<A> answer) {
    answer.ifPresent(_ -> awaitsSuccessor = false);
    return answer;
  }

  /**
   * Returns whether a caller should stop waiting for the other gateway of this term. If that one is
   * failing and still has the role, this begins to take it away. It never waits.
   */
  boolean isWorthLeaving(LockKeeperTerm term) {
    if (monitor.verdictOn(term.gateway()) == Verdict.WELL) {
      // A gateway that cannot judge for itself goes by the verdict of the one that took the role.
      return !isCurrent(term) && monitor.distrustsSilenceOf(term.gateway());
    } else if (!isCurrent(term) || (isOutOfReach() && isSilent(term))) {
      return true;
    }
    challengeIfFailing(term);
    return false;
  }

  private void challengeIfFailing(LockKeeperTerm term) {
    if (deservesDeposing(term) && challenging.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> challenge(term));
    }
  }

  private void challenge(LockKeeperTerm term) {
    try {
      boolean _ = tryReplace(term, Cause.VERDICT, Thread::startVirtualThread);
    } finally {
      challenging.set(false);
    }
  }

  private boolean isSilent(LockKeeperTerm term) {
    return !isOwn(term)
        && !term.equals(LockKeeperTerm.NONE)
        && monitor.verdictOn(term.gateway()).isSilent();
  }

  private boolean deservesDeposing(LockKeeperTerm term) {
    Verdict verdict = monitor.verdictOn(term.gateway());
    return verdict.isSilent()
        || (verdict == Verdict.UNFIT && System.nanoTime() - toleratesUnfitUntil >= 0);
  }

  public boolean isCurrent(LockKeeperTerm term) {
    return current.equals(term);
  }

  boolean isOutOfReach() {
    return current.equals(outOfReach);
  }

  /** Returns nothing if there is no keeper in reach, and this gateway cannot become one. */
  Optional<Answer> call(LockProtocol.Operation operation) {
    for (int tried = 0; tried < MAX_KEEPERS_TRIED; tried++) {
      LockKeeperTerm term = current;
      long deadline = System.nanoTime() + REPEAT_LIMIT.toNanos();
      Optional<LockProtocol.Reply> reply = send(term, operation, deadline);
      if (reply.isPresent() && !(reply.get() instanceof LockProtocol.NotKeeper)) {
        outOfReach = null;
        return Optional.of(new Answer(term, reply.get()));
      }
      Cause ofSilence = System.nanoTime() - deadline > 0 ? Cause.FAILED_CALL : Cause.VERDICT;
      if (!tryReplace(term, reply.isEmpty() ? ofSilence : Cause.VACANCY, Runnable::run)) {
        break;
      }
    }
    return Optional.empty();
  }

  private Optional<LockProtocol.Reply> send(
      LockKeeperTerm term, LockProtocol.Operation operation, long deadline) {
    LockProtocol.Call call = new LockProtocol.Call(term.number(), self, operation);
    if (term.equals(LockKeeperTerm.NONE) || term.gateway().equals(self)) {
      return Optional.of(answer(call));
    }
    // The keeper knows a repeated or late message by its numbers.
    while (true) {
      Optional<LockProtocol.Reply> reply =
          monitor.callByAnyRoute(
              term.gateway(), LockProtocol.CALL, call, ANSWER_LIMIT, () -> isWorthLeaving(term));
      if (reply.isPresent()
          || !isCurrent(term)
          || isSilent(term)
          || System.nanoTime() - deadline > 0) {
        return noteAnswer(reply);
      }
      Uninterruptibles.sleepUninterruptibly(GatewayMonitor.TICK);
    }
  }

  private LockProtocol.Reply answer(LockProtocol.Call call) {
    LockKeeper keeper = own.get();
    return keeper != null && keeper.serves(call.term())
        ? keeper.answer(call.gateway(), call.operation())
        : new LockProtocol.NotKeeper();
  }

  /**
   * Returns whether another attempt may find a committer.
   *
   * @param opener runs the collection of the locks, if this gateway takes the role
   */
  private boolean tryReplace(LockKeeperTerm failed, Cause cause, Executor opener) {
    Optional<LockKeeper> elected = Optional.empty();
    synchronized (electing) {
      if (!isCurrent(failed)) {
        return true;
      }
      try {
        long began = System.nanoTime();
        LockKeeperTerm stored = catalog.lockKeeper().read();
        if (stored.number() > failed.number() && isAlive(stored)) {
          follow(stored);
        } else if (cause != Cause.VACANCY
            && awaitsSuccessor
            && isAlive(stored)
            && System.nanoTime() - restrainedUntil < 0) {
          giveUp(failed, cause);
          return false;
        } else {
          LockKeeperTerm next = new LockKeeperTerm(catalog.newId(), self);
          boolean mustAskAgain = noteChallenge(began);
          // The catalog may have been away for a while, and have held up the committer too.
          if (!(mustAskAgain && cause == Cause.VERDICT) && stillHolds(cause, failed)) {
            if (cause != Cause.VACANCY) {
              LOG.info(
                  "{} challenges {}, which is {}",
                  self,
                  failed.gateway(),
                  monitor.verdictOn(failed.gateway()));
            }
            elected = succeed(stored, next);
          }
        }
      } catch (SqlException failure) {
        LOG.debug("{} cannot find a committer", self, failure);
        giveUp(failed, cause);
        return false;
      }
    }
    elected.ifPresent(keeper -> opener.execute(() -> open(keeper)));
    return true;
  }

  private boolean stillHolds(Cause cause, LockKeeperTerm failed) {
    return switch (cause) {
      case VACANCY -> true;
      case FAILED_CALL -> !monitor.distrustsSilenceOf(failed.gateway()) || deservesDeposing(failed);
      case VERDICT -> deservesDeposing(failed);
    };
  }

  /** Returns whether this gateway has just been too slow itself to judge another by one verdict. */
  private boolean noteChallenge(long began) {
    boolean followsTheLast = began - lastChallengeEnded < PROMPT_CATALOG.toNanos();
    lastChallengeEnded = System.nanoTime();
    if (lastChallengeEnded - began <= PROMPT_CATALOG.toNanos()) {
      slowChallenges = 0;
      return false;
    }
    toleratesUnfitUntil = lastChallengeEnded + PAUSE_BETWEEN_UNFIT.toNanos();
    slowChallenges = followsTheLast ? slowChallenges + 1 : 1;
    return slowChallenges < SLOW_CHALLENGES;
  }

  /** One that is only unfit to commit still keeps the locks. */
  private void giveUp(LockKeeperTerm failed, Cause cause) {
    if (cause != Cause.VERDICT || isSilent(failed)) {
      outOfReach = failed;
    }
  }

  private boolean isAlive(LockKeeperTerm term) {
    return catalog.members().named(term.gateway()).filter(Member::isAlive).isPresent();
  }

  /** It serves before the catalog names it, since a gateway that it refused would depose it. */
  private Optional<LockKeeper> succeed(LockKeeperTerm stored, LockKeeperTerm next) {
    LockKeeper keeper = new LockKeeper(next, catalog, monitor);
    own.set(keeper);
    try {
      if (catalog.lockKeeper().tryReplace(stored, next)) {
        follow(next);
        return Optional.of(keeper);
      }
      return Optional.empty();
    } finally {
      if (!isCurrent(next)) {
        own.compareAndSet(keeper, null);
      }
    }
  }

  /** A keeper that cannot open resigns, and the next request for a lock elects another. */
  private void open(LockKeeper keeper) {
    try {
      keeper.rebuild(ownLocks.get());
    } catch (RuntimeException | VirtualMachineError failure) {
      LOG.warn("{} cannot keep the row locks: {}", self, failure.toString());
      own.compareAndSet(keeper, null);
    }
  }

  private synchronized void follow(LockKeeperTerm term) {
    if (term.number() > current.number()) {
      if (!current.equals(LockKeeperTerm.NONE)) {
        toleratesUnfitUntil = System.nanoTime() + PAUSE_BETWEEN_UNFIT.toNanos();
      }
      current = term;
    }
    LockKeeper keeper = own.get();
    if (keeper != null && term.number() > keeper.term().number()) {
      own.compareAndSet(keeper, null);
      restrainedUntil = System.nanoTime() + (awaitsSuccessor ? RESTRAINT.toNanos() : 0);
      awaitsSuccessor = true;
    }
  }

  /** Ends the leases that are over, if this gateway is the keeper, and looks for a later term. */
  void maintain() {
    Optional.ofNullable(own.get()).ifPresent(LockKeeper::expire);
    if (!current.equals(LockKeeperTerm.NONE)) {
      follow(catalog.lockKeeper().read());
    }
  }
}
