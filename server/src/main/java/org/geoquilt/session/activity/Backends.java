package org.geoquilt.session.activity;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Striped;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.security.User;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * PostgreSQL's process array, for a cluster: this gateway's sessions, and by scatter and gather all
 * the others'. A gateway that does not answer within two seconds is left out. Thread-safe.
 */
public final class Backends {
  private static final Logger LOG = LoggerFactory.getLogger(Backends.class);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

  record Listing(List<BackendStatus> backends) {}

  record OfUser(String user) {}

  record Count(int sessions) {}

  /** What is done to a session. {@code PROBE} only asks whether it is there. */
  public enum Action {
    CANCEL,
    TERMINATE,
    PROBE
  }

  /** The user is the session's, in case the number has passed to another. */
  record Order(int pid, String user, Action action) {}

  record CancelRequest(int pid, int secret) {}

  private static final RpcMethod.Unary<CancelRequest, Count> CANCEL =
      new RpcMethod.Unary<>("session/Cancel", CancelRequest.class, Count.class);
  private static final RpcMethod.Unary<EmptyMessage, Listing> LIST =
      new RpcMethod.Unary<>("session/List", EmptyMessage.class, Listing.class);
  private static final RpcMethod.Unary<OfUser, Count> COUNT =
      new RpcMethod.Unary<>("session/Count", OfUser.class, Count.class);
  private static final RpcMethod.Unary<Order, Count> SIGNAL =
      new RpcMethod.Unary<>("session/Signal", Order.class, Count.class);

  private final String gateway;
  private final RpcClient rpc;
  private final Supplier<Set<String>> others;
  private final Map<Integer, Backend> open = new ConcurrentHashMap<>();
  private final Striped<Lock> admissions = Striped.lazyWeakLock(1024);

  public Backends(String gateway, RpcClient rpc, Supplier<Set<String>> others) {
    this.gateway = gateway;
    this.rpc = rpc;
    this.others = others;
  }

  public void serveOn(RpcServer server) {
    server.serve(LIST, _ -> new Listing(own()));
    server.serve(COUNT, asked -> new Count(count(asked.user)));
    server.serve(SIGNAL, order -> new Count(obey(order) ? 1 : 0));
    server.serve(CANCEL, request -> new Count(cancelHere(request) ? 1 : 0));
  }

  /** Lists a session until it is removed. Its number is random, so that gateways need not agree. */
  public Backend add(
      String user,
      String database,
      String application,
      InetSocketAddress peer,
      Backend.Target target) {
    String address =
        HostAndPort.fromParts(peer.getAddress().getHostAddress(), peer.getPort()).toString();
    long now = Backend.now();
    BackendStatus.Work idle = new BackendStatus.Work(application, "idle", "", 0, 0, now);
    while (true) {
      int pid = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
      Backend backend =
          new Backend(
              new BackendStatus(pid, gateway, user, database, address, now, idle, false, List.of()),
              target);
      if (open.putIfAbsent(pid, backend) == null) {
        return backend;
      }
    }
  }

  public void remove(Backend backend) {
    open.remove(backend.pid(), backend);
  }

  /**
   * Counts the session against its user's limit, or throws 53300. It is counted before the others
   * are asked, so two that come at once to different gateways may both be refused, as in
   * PostgreSQL, but are never both let in.
   */
  public void admit(Backend backend, int limit) {
    if (limit == User.NO_LIMIT) {
      backend.counted = true;
      return;
    }
    Lock turn = admissions.get(backend.user());
    turn.lock();
    try {
      backend.counted = true;
      int here = count(backend.user());
      if (here > limit
          || here
                  + rpc
                      .callAll(others.get(), COUNT, new OfUser(backend.user()), ANSWER_LIMIT)
                      .values()
                      .stream()
                      .mapToInt(Count::sessions)
                      .sum()
              > limit) {
        backend.counted = false;
        throw new SqlException(
            SqlState.TOO_MANY_CONNECTIONS,
            "too many connections for role \"" + backend.user() + "\"");
      }
    } finally {
      turn.unlock();
    }
  }

  private int count(String user) {
    return (int)
        open.values().stream().filter(each -> each.counted && each.user().equals(user)).count();
  }

  private List<BackendStatus> own() {
    return open.values().stream().map(Backend::status).toList();
  }

  /** The sessions, oldest first, of all gateways but those that did not answer. */
  public record Census(List<BackendStatus> sessions, Set<String> silent) {}

  public Census all() {
    List<BackendStatus> all = new ArrayList<>(own());
    Set<String> asked = others.get();
    Map<String, Listing> answers = rpc.callAll(asked, LIST, new EmptyMessage(), ANSWER_LIMIT);
    answers.values().forEach(listing -> all.addAll(listing.backends));
    all.sort(Comparator.comparingLong(BackendStatus::started));
    return new Census(all, new TreeSet<>(Sets.difference(asked, answers.keySet())));
  }

  /** Whether the session was still there. The caller has checked the right to do this. */
  public boolean signal(BackendStatus backend, Action action, String byUser) {
    if (action != Action.PROBE && !byUser.equals(backend.user())) {
      LOG.info(
          "{} sends {} to session {} of {}",
          Quoting.forLog(byUser),
          action,
          backend.pid(),
          Quoting.forLog(backend.user()));
    }
    Order order = new Order(backend.pid(), backend.user(), action);
    try {
      return backend.gateway().equals(gateway)
          ? obey(order)
          : rpc.call(backend.gateway(), SIGNAL, order, ANSWER_LIMIT).sessions > 0;
    } catch (RpcException e) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "%s, which has session %d, does not answer".formatted(backend.gateway(), backend.pid()),
          null,
          e);
    }
  }

  /**
   * Serves the protocol's cancel request, which a load balancer may give to any gateway. It returns
   * once the others have answered, so that it cannot stop the client's next statement.
   */
  public void cancel(int pid, int secret) {
    CancelRequest request = new CancelRequest(pid, secret);
    if (!cancelHere(request)) {
      var _ = rpc.callAll(others.get(), CANCEL, request, ANSWER_LIMIT);
    }
  }

  private boolean cancelHere(CancelRequest request) {
    Backend backend = open.get(request.pid);
    boolean fits = backend != null && backend.secret() == request.secret;
    if (fits) {
      backend.target().cancel();
    }
    return fits;
  }

  private boolean obey(Order order) {
    Backend backend = open.get(order.pid);
    if (backend == null || !backend.user().equals(order.user)) {
      return false;
    }
    switch (order.action) {
      case CANCEL -> backend.target().cancel();
      case TERMINATE -> backend.target().terminate();
      case PROBE -> {}
    }
    return true;
  }
}
