package org.geoquilt.cluster.lock;

import java.util.List;
import java.util.Map;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.rpc.RpcMethod;

/** The calls between the gateways and the keeper of locks. Each names the keeper's term. */
final class LockProtocol {
  /** What a gateway asks of the keeper. */
  sealed interface Operation {}

  record Acquire(LockRequest request) implements Operation {}

  /** Asks again for the outcome of the request whose first claim has this number. */
  record Await(long transaction, int first) implements Operation {}

  record Release(List<LockRelease> releases) implements Operation {}

  /** Renews the leases of these transactions, each given with its number of claims. */
  record Renew(Map<Long, Integer> claims) implements Operation {}

  /** Tells the keeper of locks that this gateway's transactions hold. */
  record Declare(String gateway, List<HeldLocks> locks) implements Operation {}

  record Call(long term, String gateway, Operation operation) {}

  sealed interface Reply {}

  record Decided(LockOutcome outcome) implements Reply {}

  /** The operation is done. The keeper lacks some locks of the listed transactions. */
  record Done(List<Long> toDeclare) implements Reply {}

  /** The gateway that was called is not the keeper of that term, or no longer. */
  record NotKeeper() implements Reply {}

  static final RpcMethod.Unary<Call, Reply> CALL =
      new RpcMethod.Unary<>("lock/Call", Call.class, Reply.class);

  /** A new keeper announces its term to a gateway, which answers with all the locks it has. */
  static final RpcMethod.Unary<LockKeeperTerm, Declare> ANNOUNCE =
      new RpcMethod.Unary<>("lock/Announce", LockKeeperTerm.class, Declare.class);

  /** The oids of tables that a transaction has locked for itself alone, or is about to. */
  record Contention(List<Long> tables) {}

  /** Closes a gateway's {@link FastPathLocks} to tables. It answers with their holders' locks. */
  static final RpcMethod.Unary<Contention, Declare> CONTEND =
      new RpcMethod.Unary<>("lock/Contend", Contention.class, Declare.class);

  private LockProtocol() {}
}
