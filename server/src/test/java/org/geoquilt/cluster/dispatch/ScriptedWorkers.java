package org.geoquilt.cluster.dispatch;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.gateway.Admission;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.rpc.IncomingCall;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Workers on real sockets that do as a test tells them. The right answer to a task is one row for
 * each tile in its ranges, with that tile's number.
 */
final class ScriptedWorkers implements ClusterDirectory, AutoCloseable {
  static final int WORKERS = 5;
  static final List<Cell> CELLS =
      Cell.ROOT.children().stream().flatMap(cell -> cell.children().stream()).toList();
  static final Plan PLAN = new Scan(1, "points", List.of(0), List.of(Type.BIGINT), Expr.TRUE);

  private static final ResourceUsage NO_USAGE = new ResourceUsage(Map.of(), 0, 0, 0, Map.of());

  /** What a worker does with a task. */
  interface Script {
    void run(Task task, IncomingCall<Task, TaskReply> call);
  }

  final Map<String, Script> scripts = new ConcurrentHashMap<>();
  final Map<String, WorkerLoad> loads = new ConcurrentHashMap<>();

  /** Those that give no sign of life. */
  final Set<String> silent = ConcurrentHashMap.newKeySet();

  final AtomicInteger tasksReceived = new AtomicInteger();
  final Semaphore hanging = new Semaphore(0);
  final Semaphore freed = new Semaphore(0);
  final MemoryBudget memory;
  volatile Script sandbox = this::answer;
  volatile Layout layout = layout(tile -> List.of(name(tile), name(tile + 1), name(tile + 2)));

  private final Map<String, RpcServer> servers = new ConcurrentHashMap<>();
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private final RpcClient rpc =
      new RpcClient(name -> Optional.ofNullable(addresses.get(name)), Optional.empty());
  private final Dispatcher dispatcher = new Dispatcher("gateway", rpc, this, () -> WorkerLoad.NONE);

  ScriptedWorkers(Path spillDirectory) {
    memory = MemoryBudget.ofNode(64 << 20, spillDirectory);
    IntStream.range(0, WORKERS).mapToObj(ScriptedWorkers::name).forEach(this::start);
  }

  void start(String name) {
    RpcServer server =
        new RpcServer(
            name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
    server.serve(
        Task.RUN,
        (task, call) -> {
          tasksReceived.incrementAndGet();
          scripts.getOrDefault(name, this::answer).run(task, call);
        });
    server.serve(Task.RUN_IN_SANDBOX, (task, call) -> sandbox.run(task, call));
    server.serve(
        WorkerStatus.ASK,
        _ -> {
          if (silent.contains(name)) {
            throw new RpcException(name, "silent", null);
          }
          return new WorkerStatus(loads.getOrDefault(name, WorkerLoad.NONE), 0);
        });
    servers.put(name, server);
    addresses.put(name, "127.0.0.1:" + server.port());
  }

  static String name(int number) {
    return "worker-" + number % WORKERS;
  }

  static Layout layout(IntFunction<List<String>> replicas) {
    List<Tile> tiles = new ArrayList<>();
    CELLS.forEach(cell -> tiles.add(new Tile(cell, 1e6, replicas.apply(tiles.size()))));
    return new Layout(tiles);
  }

  Admission admission = new Admission(Integer.MAX_VALUE);

  GatewayScope newQuery() {
    Table table = new Table(1, "points", List.of(new Column("id", Type.BIGINT)), List.of());
    return new GatewayScope(
        dispatcher,
        admission,
        1,
        new Principal("analyst"),
        new Snapshot(1, List.of(table), layout),
        memory.forQuery());
  }

  void kill(String name) {
    servers.get(name).close();
  }

  void answer(Task task, IncomingCall<Task, TaskReply> call) {
    sendRows(task.ranges(), call);
    end(call, new TaskReply.Complete());
  }

  /** Sends its rows, and then nothing until it is cancelled. */
  void hang(Task task, IncomingCall<Task, TaskReply> call) {
    Semaphore cancelled = new Semaphore(0);
    call.onCancel(cancelled::release);
    try {
      sendRows(task.ranges(), call);
    } finally {
      hanging.release();
      cancelled.acquireUninterruptibly();
      freed.release();
    }
  }

  static void sendRows(KeyRanges ranges, IncomingCall<Task, TaskReply> call) {
    long[] tiles =
        IntStream.range(0, CELLS.size())
            .filter(tile -> ranges.contains(CELLS.get(tile)))
            .asLongStream()
            .toArray();
    send(tiles, call);
  }

  static void send(long[] values, IncomingCall<Task, TaskReply> call) {
    Batch batch = new Batch(values.length, List.of(new LongVector(values)));
    call.send(new TaskReply(List.of(RecordCodec.of(Batch.class).encode(batch)), NO_USAGE, 0, null));
  }

  static void end(IncomingCall<Task, TaskReply> call, TaskReply.Outcome outcome) {
    end(call, outcome, WorkerLoad.NONE);
  }

  static void end(IncomingCall<Task, TaskReply> call, TaskReply.Outcome outcome, WorkerLoad load) {
    call.send(new TaskReply(List.of(), NO_USAGE, 0, new TaskReply.Ending(outcome, load)));
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public Layout refreshLayout() {
    return layout;
  }

  @Override
  public Layout layoutAt(long version) {
    return layout();
  }

  @Override
  public Set<String> liveWorkers() {
    return servers.keySet();
  }

  @Override
  public Set<String> liveGateways() {
    return Set.of();
  }

  @Override
  public void close() {
    rpc.close();
    servers.values().forEach(RpcServer::close);
  }
}
