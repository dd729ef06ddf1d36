package org.geoquilt.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.controller.Controller;
import org.geoquilt.cluster.controller.DiskSurvey;
import org.geoquilt.cluster.controller.SizeSurvey;
import org.geoquilt.cluster.controller.WeightSurvey;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.replication.LayerService;
import org.geoquilt.cluster.replication.RimFetch;
import org.geoquilt.cluster.replication.SegmentService;
import org.geoquilt.cluster.replication.StaggeredMerges;
import org.geoquilt.cluster.warmup.WorkerWarmUp;
import org.geoquilt.cluster.worker.RimCache;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.cluster.worker.ThreadLimit;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.expression.Expressions;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.monitoring.Metrics;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.DiskChecker;
import org.geoquilt.storage.disk.DiskHealth;
import org.geoquilt.storage.store.SegmentStore;

/** A node that stores segments and runs tasks on them. */
public final class Worker {
  private static final Duration GROWTH_PAUSE = Duration.ofSeconds(2);
  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(15);

  private static final Duration MAINTENANCE_PAUSE = Duration.ofSeconds(1);

  private Worker() {}

  /** Returns when it serves, which may be never if the catalog cannot be reached. */
  public static DressRehearsal.Demand start(Node node) {
    return start(node, Runtime.getRuntime().availableProcessors());
  }

  /** The same, for a worker that runs so many tasks at once. */
  static DressRehearsal.Demand start(Node node, int cores) {
    Thread.ofPlatform().daemon().name("warm-up").start(Expressions::warmUp);
    node.connect();
    return serve(node, cores);
  }

  /** The same, for a node that has connected to its catalog. */
  static DressRehearsal.Demand serve(Node node) {
    return serve(node, Runtime.getRuntime().availableProcessors());
  }

  private static DressRehearsal.Demand serve(Node node, int cores) {
    SegmentStore store = StoreRecovery.open(node);
    Membership membership = new Membership(node);
    CallerFence fence = new CallerFence(node, store.incarnation());
    CatalogChallenge.serve(node);

    WeightSurvey.serve(node.server(), store);
    SizeSurvey.serve(node.server(), store);
    DiskSurvey.serve(node.server(), node.volume(), store, node.catalog()::latest);
    MemoryBudget memory = MemoryBudget.ofNode(node.volume().resolve("spill"));
    TaskService tasks =
        new TaskService(
            node.name(),
            store,
            node.client(),
            CachedClusterDirectory.forWorker(node.catalog()),
            memory,
            cores);
    tasks.serveOn(node.server());
    TaskSandbox.serve(node, store);
    measure(node.metrics(), store, tasks);
    checkDisk(node, tasks);
    node.repeat("inspect", TaskService.INSPECTION_PAUSE, () -> node.reportWedged(tasks.inspect()));
    tasks.rims().fetchBy(new RimFetch(store, node.routes())::copy);
    Runnable copyRims = tasks.rims()::refresh;
    if (ThreadLimit.ofProcess().isSet()) {
      node.repeatRarely("copy rims", SWEEP_PAUSE, copyRims);
    } else {
      node.repeat("copy rims", RimCache.REFRESH_PAUSE, copyRims);
    }
    node.repeatRarely("watch for new rows", GROWTH_PAUSE, tasks::noteStoredBytes);
    node.repeatRarely("maintain the store", MAINTENANCE_PAUSE, store::maintain);
    node.repeatRarely("sweep indexes", SWEEP_PAUSE, memory.cache()::sweep);
    node.repeatRarely(
        "drop the indexes of dropped tables",
        SWEEP_PAUSE,
        () -> memory.cache().evictSpilled(() -> onlyInHistory(store, node.catalog().latest())));
    WorkerWarmUp warmUp =
        node.own(
            new WorkerWarmUp(
                node.name(),
                node.volume(),
                store,
                memory,
                tasks,
                node.client(),
                node.catalog()::latest));
    node.metrics()
        .gauge(
            "rims_prefetched_version",
            "The version for which it has last copied shapes beyond its border before any query.",
            warmUp::versionOfRims);
    node.repeatRarely("save indexes", SWEEP_PAUSE, warmUp::saveIndexes);
    node.own(new SegmentService(store, node.server(), node.routes(), tasks.background(), warmUp))
        .hurryMovesWhile(tasks::isOverloaded);
    StaggeredMerges turns =
        StaggeredMerges.serve(
            node.server(),
            node.client(),
            () -> node.catalog().latest().layout().mirrorsOf(node.name()),
            tasks::cpu);
    node.own(new LayerService(store, node.server(), tasks.background(), turns, warmUp));
    SegmentService.relay(node.server(), node.client());
    Controller.relay(node.server(), node.client());
    LoadFactory.relay(node.server(), node.client());
    node.finishesBy(node.server()::finish);
    warmUp.start(node.server(), () -> membership.join(Member.Role.WORKER, store.incarnation()));
    fence.noteMembers();
    return new DressRehearsal.Demand(
        tasks::cpu, () -> store.bytes() >= SlowStart.LEAST_STORED_BYTES, warmUp::joinsTraffic);
  }

  private static void checkDisk(Node node, TaskService tasks) {
    Consumer<DiskHealth> listener =
        health -> {
          tasks.follow(health);
          node.reportSickness(health.sickness());
        };
    node.own(new DiskChecker(node.volume(), listener)).start();
    node.metrics()
        .gauge(
            "sick",
            "1 while its disk hangs or cannot be written.",
            () -> node.sickness().isPresent() ? 1 : 0);
  }

  /** Chooses the segments of dropped tables, unless an append has handed them on. */
  private static Predicate<Segment> onlyInHistory(SegmentStore store, Snapshot latest) {
    Set<Long> parts = new HashSet<>();
    latest
        .history()
        .retiredTables()
        .forEach(
            table ->
                store
                    .layers()
                    .partsOf(table.log().storage())
                    .forEach(part -> parts.add(part.id())));
    latest
        .tables()
        .forEach(
            table ->
                store
                    .layers()
                    .partsOf(table.log().storage())
                    .forEach(part -> parts.remove(part.id())));
    return segment -> parts.contains(segment.part());
  }

  private static void measure(Metrics metrics, SegmentStore store, TaskService tasks) {
    metrics.counter("task_cpu_seconds_total", "The work that tasks have done.", tasks::cpuSeconds);
    metrics.gauge("tasks_per_core", "Running or waiting.", tasks::queue);
    metrics.gauge(
        "rim_bytes", "The size of its copies of shapes beyond its border.", tasks.rims()::bytes);
    metrics.gauge("segment_bytes", "The size of the worker's segments.", store::bytes);
    metrics.counter(
        "unreadable_segments_total",
        "Found damaged, foreign or of an unknown version.",
        store::unreadable);
  }
}
