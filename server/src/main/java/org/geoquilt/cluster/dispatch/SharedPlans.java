package org.geoquilt.cluster.dispatch;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/**
 * A tree broadcast, pulled: how a {@link SharedPlan} gets from its gateway to the workers. In the
 * order of their names the workers form a tree with the gateway as its root. Each asks its parent,
 * once, and a parent that lacks the plan asks in turn. So no node sends it more than a few times.
 *
 * <p>A worker that fails or is slow is passed over for its own parent. Workers need not agree on
 * who is alive: a parent's name always comes first, so nobody waits in a circle. Thread-safe.
 */
public final class SharedPlans {
  /** How often a node sends one plan, unless workers fail. */
  public static final int CHILDREN = 4;

  /** For each level above it, a parent gets this long, and a second for each of those bytes. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int BYTES_A_SECOND = 8 << 20;
  private static final Duration GATEWAY_PATIENCE = Duration.ofMinutes(2);
  private static final Duration IDLE_LIFE = Duration.ofMinutes(1);
  private static final long POLL_MILLIS = 50;

  private record Key(long query, String gateway, int number, int broadcastBytes) {}

  /** The caller's ancestors above the one that it asks, which may know no layout itself. */
  private record Fetch(Key key, List<String> ancestors) {}

  private record Encoded(byte[] plan) {}

  /** A worker's copy. One task of the query counts the bytes that it took to fetch. */
  private record Copy(byte[] plan, String source, AtomicBoolean counted) {}

  private static final RpcMethod.Unary<Fetch, Encoded> FETCH =
      new RpcMethod.Unary<>("query/FetchPlan", Fetch.class, Encoded.class);

  private final String node;
  private final RpcClient rpc;
  private final PeerMonitor peers;
  private final Map<Long, List<Supplier<byte[]>>> published = new ConcurrentHashMap<>();

  /** A plan that is evicted is fetched again. */
  private final Cache<Key, Copy> copies =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
          .weigher((Key _, Copy copy) -> copy.plan.length)
          .expireAfterAccess(IDLE_LIFE)
          .build();

  SharedPlans(String node, RpcClient rpc, PeerMonitor peers) {
    this.node = node;
    this.rpc = rpc;
    this.peers = peers;
  }

  void serveOn(RpcServer server) {
    server.serve(
        FETCH,
        asked ->
            new Encoded(
                asked.key.gateway.equals(node)
                    ? own(asked.key)
                    : copy(asked.key, asked.ancestors).plan));
  }

  /**
   * At a gateway: keeps a plan until its query is released.
   *
   * @param broadcast the encoded plan, if many workers will want it; or else null
   */
  public SharedPlan publish(long query, Plan plan, byte[] broadcast) {
    List<Supplier<byte[]>> plans = published.computeIfAbsent(query, _ -> new ArrayList<>());
    synchronized (plans) {
      plans.add(() -> broadcast != null ? broadcast : RecordCodec.of(Plan.class).encode(plan));
      return new SharedPlan(
          node,
          plans.size() - 1,
          broadcast == null ? 0 : broadcast.length,
          plan.types(),
          ReferencedTables.of(plan));
    }
  }

  private byte[] own(Key key) {
    List<Supplier<byte[]>> plans = published.get(key.query);
    if (plans == null) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the query has ended");
    }
    Supplier<byte[]> plan;
    synchronized (plans) {
      plan = plans.get(key.number);
    }
    return plan.get();
  }

  void release(long query) {
    if (published.remove(query) == null && copies.size() > 0) {
      copies.asMap().keySet().removeIf(key -> key.query == query);
    }
  }

  /** The plan, for a task that may be cancelled while it waits. */
  Plan resolve(SharedPlan shared, QueryScope scope) {
    Key key = new Key(scope.queryId(), shared.gateway(), shared.number(), shared.broadcastBytes());
    if (key.gateway.equals(node)) {
      return RecordCodec.of(Plan.class).decode(own(key));
    }
    List<String> ancestors =
        key.broadcastBytes == 0
            ? List.of()
            : ancestors(node, scope.layout().workers()).stream()
                .filter(each -> peers.health().usable().contains(each))
                .toList();
    FutureTask<Copy> fetching = new FutureTask<>(() -> copy(key, ancestors));
    Thread.startVirtualThread(fetching);
    Copy copy = null;
    while (copy == null) {
      copy = scope.await(() -> poll(fetching));
    }
    if (!copy.counted.getAndSet(true)) {
      scope.meter().addCall(node, copy.source, copy.plan.length);
    }
    return RecordCodec.of(Plan.class).decode(copy.plan);
  }

  private static Copy poll(FutureTask<Copy> fetching) throws InterruptedException {
    try {
      return fetching.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException e) {
      throw unchecked(e.getCause());
    }
  }

  private Copy copy(Key key, List<String> ancestors) {
    try {
      return copies.get(key, () -> fetch(key, ancestors));
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw unchecked(e.getCause());
    }
  }

  private static RuntimeException unchecked(Throwable failure) {
    Throwables.throwIfUnchecked(failure);
    return new IllegalStateException(failure);
  }

  private Copy fetch(Key key, List<String> ancestors) {
    Duration level = PATIENCE.plusSeconds(key.broadcastBytes / BYTES_A_SECOND);
    for (int up = 0; up < ancestors.size(); up++) {
      String ancestor = ancestors.get(up);
      try {
        Fetch request = new Fetch(key, List.copyOf(ancestors.subList(up + 1, ancestors.size())));
        return ask(ancestor, request, level.multipliedBy(ancestors.size() - up));
      } catch (RpcException | SqlException _) {
        peers.watch(ancestor);
      }
    }
    return ask(key.gateway, new Fetch(key, List.of()), GATEWAY_PATIENCE);
  }

  private Copy ask(String source, Fetch request, Duration limit) {
    return new Copy(rpc.call(source, FETCH, request, limit).plan, source, new AtomicBoolean());
  }

  /** A worker's parent, that one's parent, and so on, without the gateway. */
  static List<String> ancestors(String worker, Set<String> workers) {
    List<String> earlier =
        workers.stream().filter(each -> each.compareTo(worker) < 0).sorted().toList();
    List<String> ancestors = new ArrayList<>();
    for (int at = earlier.size() / CHILDREN - 1; at >= 0; at = at / CHILDREN - 1) {
      ancestors.add(earlier.get(at));
    }
    return ancestors;
  }
}
