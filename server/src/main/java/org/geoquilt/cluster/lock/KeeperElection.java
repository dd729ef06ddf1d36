package org.geoquilt.cluster.lock;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LockKeeperTerm;
import org.geoquilt.metadata.Member;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leader election by compare-and-set: finds the keeper of locks, and carries this gateway's calls
 * to it. A gateway that gets no answer makes itself the keeper of a new term. That costs no lock,
 * because the new keeper first collects them from all gateways. Thread-safe.
 */
final class KeeperElection {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperElection.class);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /**
   * Two gateways that cannot reach each other would take turns without end. So one that was deposed
   * twice, and got no answer from another keeper in between, does without locks for this long.
   */
  private static final Duration RESTRAINT = Duration.ofSeconds(30);

  private static final int MAX_KEEPERS_TRIED = 5;

  /** A reply, and the term of the keeper that gave it. */
  record Answer(LockKeeperTerm term, LockProtocol.Reply reply) {}

  private final String self;
  private final Catalog catalog;
  private final RpcClient client;
  private final Supplier<LockProtocol.Declare> ownLocks;
  private final Object electing = new Object();
  private volatile LockKeeperTerm current = LockKeeperTerm.NONE;

  /** The term whose keeper can be neither reached nor replaced, or null. */
  private volatile LockKeeperTerm outOfReach;

  /** It is null unless this gateway is the keeper, or is about to be. */
  private volatile LockKeeper own;

  private volatile long restrainedUntil = System.nanoTime();

  /** Whether it was deposed, and no other keeper has answered it since. */
  private volatile boolean awaitsSuccessor;

  KeeperElection(
      String self, Catalog catalog, RpcClient client, Supplier<LockProtocol.Declare> ownLocks) {
    this.self = self;
    this.catalog = catalog;
    this.client = client;
    this.ownLocks = ownLocks;
  }

  void serveOn(RpcServer server) {
    server.serve(LockProtocol.CALL, this::answer);
    server.serve(
        LockProtocol.ANNOUNCE,
        term -> {
          // In this order, a grant of the old keeper is either declared or asked for again.
          follow(term);
          return ownLocks.get();
        });
  }

  boolean isCurrent(LockKeeperTerm term) {
    return current.equals(term);
  }

  boolean isOutOfReach() {
    return current.equals(outOfReach);
  }

  /** Returns nothing if there is no keeper in reach, and this gateway cannot become one. */
  Optional<Answer> call(LockProtocol.Operation operation) {
    for (int tried = 0; tried < MAX_KEEPERS_TRIED; tried++) {
      LockKeeperTerm term = current;
      Optional<LockProtocol.Reply> reply = send(term, operation);
      if (reply.isPresent() && !(reply.get() instanceof LockProtocol.NotKeeper)) {
        outOfReach = null;
        return Optional.of(new Answer(term, reply.get()));
      } else if (!tryReplace(term, reply.isEmpty())) {
        outOfReach = term;
        break;
      }
    }
    return Optional.empty();
  }

  private Optional<LockProtocol.Reply> send(LockKeeperTerm term, LockProtocol.Operation operation) {
    LockProtocol.Call call = new LockProtocol.Call(term.number(), self, operation);
    if (term.equals(LockKeeperTerm.NONE) || term.gateway().equals(self)) {
      return Optional.of(answer(call));
    }
    try {
      LockProtocol.Reply reply = client.call(term.gateway(), LockProtocol.CALL, call, ANSWER_LIMIT);
      awaitsSuccessor = false;
      return Optional.of(reply);
    } catch (RpcException | SqlException failure) {
      LOG.debug("no answer from {}, which keeps the row locks", term.gateway(), failure);
      return Optional.empty();
    }
  }

  private LockProtocol.Reply answer(LockProtocol.Call call) {
    LockKeeper keeper = own;
    return keeper != null && keeper.serves(call.term())
        ? keeper.answer(call.gateway(), call.operation())
        : new LockProtocol.NotKeeper();
  }

  /** Returns whether another attempt may find a keeper. */
  private boolean tryReplace(LockKeeperTerm failed, boolean wasSilent) {
    synchronized (electing) {
      if (!isCurrent(failed)) {
        return true;
      }
      try {
        LockKeeperTerm stored = catalog.lockKeeper().read();
        if (stored.number() > failed.number() && isAlive(stored)) {
          follow(stored);
        } else if (wasSilent
            && awaitsSuccessor
            && isAlive(stored)
            && System.nanoTime() - restrainedUntil < 0) {
          return false;
        } else {
          succeed(stored);
        }
        return true;
      } catch (SqlException failure) {
        LOG.debug("{} cannot find a keeper of row locks", self, failure);
        return false;
      }
    }
  }

  private boolean isAlive(LockKeeperTerm term) {
    return catalog.members().named(term.gateway()).filter(Member::isAlive).isPresent();
  }

  /** It serves before the catalog names it, since a gateway that it refused would depose it. */
  private void succeed(LockKeeperTerm stored) {
    LockKeeper keeper = new LockKeeper(new LockKeeperTerm(catalog.newId(), self), catalog);
    own = keeper;
    boolean serves = false;
    try {
      if (catalog.lockKeeper().tryReplace(stored, keeper.term())) {
        follow(keeper.term());
        keeper.rebuild(ownLocks.get(), client);
        serves = true;
      }
    } finally {
      if (!serves) {
        own = null;
      }
    }
  }

  private synchronized void follow(LockKeeperTerm term) {
    if (term.number() > current.number()) {
      current = term;
    }
    LockKeeper keeper = own;
    if (keeper != null && term.number() > keeper.term().number()) {
      own = null;
      restrainedUntil = System.nanoTime() + (awaitsSuccessor ? RESTRAINT.toNanos() : 0);
      awaitsSuccessor = true;
    }
  }

  /** If this gateway is the keeper, ends the leases that are over, and looks for a successor. */
  void maintain() {
    LockKeeper keeper = own;
    if (keeper != null) {
      keeper.expire();
      follow(catalog.lockKeeper().read());
    }
  }
}
