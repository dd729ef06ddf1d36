package org.geoquilt.cluster.write;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.geoquilt.cluster.lock.LockOutcome;
import org.geoquilt.cluster.lock.LockRelease;
import org.geoquilt.cluster.lock.LockRequest;
import org.geoquilt.cluster.lock.LockServer;
import org.geoquilt.cluster.lock.LockTable;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Members;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves this gateway's lock table, and reaches that of the committer's gateway. Thread-safe. */
final class RpcLockServers {
  private static final Logger LOG = LoggerFactory.getLogger(RpcLockServers.class);

  private record Acquire(String gateway, LockRequest request) {}

  private record Answer(LockOutcome outcome) {}

  private record Released() {}

  private static final RpcMethod.Unary<Acquire, Answer> ACQUIRE =
      new RpcMethod.Unary<>("lock/Acquire", Acquire.class, Answer.class);
  private static final RpcMethod.Unary<LockRelease, Released> RELEASE =
      new RpcMethod.Unary<>("lock/Release", LockRelease.class, Released.class);

  /** A waiting statement asks again after this long, and so notices a cancellation. */
  private static final long POLL_MILLIS = 100;

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /**
   * It is not that of the loads, because a failed epoch must not split the locks between two
   * tables.
   */
  private final CommitterLocator locator;

  private final RpcClient client;
  private final Members members;
  private final LockTable table = new LockTable(System::nanoTime);

  RpcLockServers(RpcClient client, Members members) {
    locator = new CommitterLocator(members, "row locks");
    this.client = client;
    this.members = members;
  }

  void serveOn(RpcServer server, String name) {
    locator.setSelf(name);
    server.serve(ACQUIRE, call -> new Answer(poll(call.request(), staysAsItIs(call.gateway()))));
    server.serve(
        RELEASE,
        release -> {
          table.release(release);
          return new Released();
        });
  }

  LockServer current() {
    return new Server(this, locator.otherCommitter());
  }

  /** The gateway is absent if it is this one. */
  private record Server(RpcLockServers all, Optional<Member> gateway) implements LockServer {
    @Override
    public LockOutcome acquire(LockRequest request) {
      return gateway.isEmpty()
          ? all.poll(request, () -> true)
          : all.call(gateway.get(), ACQUIRE, new Acquire(all.locator.self(), request))
              .map(Answer::outcome)
              .orElse(LockOutcome.UNANSWERED);
    }

    @Override
    public void release(LockRelease release) {
      if (gateway.isEmpty()) {
        all.table.release(release);
      } else {
        Optional<Released> _ = all.call(gateway.get(), RELEASE, release);
      }
    }
  }

  private LockOutcome poll(LockRequest request, BooleanSupplier isAlive) {
    return table
        .acquire(request, isAlive)
        .completeOnTimeout(LockOutcome.WAITING, POLL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Returns a test that fails once the gateway is down, or has started anew. */
  private BooleanSupplier staysAsItIs(String gateway) {
    Optional<Long> first = cached(gateway).map(Member::incarnation);
    return () ->
        cached(gateway)
            .map(now -> now.isAlive() && first.orElse(now.incarnation()) == now.incarnation())
            .orElse(true);
  }

  private Optional<Member> cached(String name) {
    return members
        .cached()
        .flatMap(all -> all.stream().filter(member -> member.name().equals(name)).findFirst());
  }

  private <Q, A> Optional<A> call(Member gateway, RpcMethod.Unary<Q, A> method, Q request) {
    try {
      A answer = client.call(gateway.name(), method, request, ANSWER_LIMIT);
      locator.noteSuccess(gateway);
      return Optional.of(answer);
    } catch (RpcException | SqlException failure) {
      LOG.debug("no answer to {} from {}", method.name(), gateway.name(), failure);
      locator.noteFailure(gateway);
      return Optional.empty();
    }
  }
}
