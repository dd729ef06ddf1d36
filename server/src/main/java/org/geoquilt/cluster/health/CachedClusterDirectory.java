package org.geoquilt.cluster.health;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.tiling.Layout;

/**
 * A stale-while-revalidate cache: the directory that the catalog gives. A query that has its
 * snapshot does not need the catalog, so it is never made to wait long for one that is electing a
 * leader or cannot be reached.
 */
public final class CachedClusterDirectory implements ClusterDirectory {
  private static final Duration LAYOUT_WAIT = Duration.ofSeconds(1);
  private static final Duration WORKERS_WAIT = Duration.ofMillis(200);

  /** A gateway that is left out is missing from answers, where a worker only gets no tasks. */
  private static final Duration GATEWAYS_WAIT = Duration.ofSeconds(2);

  /** There is no older one to go by, and all of a large cluster's workers read it at once. */
  private static final Duration FIRST_LAYOUT_WAIT = Duration.ofSeconds(60);

  /** It is asked for only when a query is about to fail, so it may outlast an election. */
  private static final Duration PINNED_LAYOUT_WAIT = Duration.ofSeconds(3);

  /** Workers do not watch the layout. One that delegates reads it again this often. */
  private static final long LAYOUT_LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A value that is read in the background, one read at a time. */
  private static final class RefreshedValue<T> {
    private final Supplier<T> read;
    private volatile T value;
    private volatile long begun = System.nanoTime();
    private CompletableFuture<Void> current = CompletableFuture.completedFuture(null);

    RefreshedValue(T initial, Supplier<T> read) {
      this.value = initial;
      this.read = read;
    }

    synchronized CompletableFuture<Void> begin() {
      if (current.isDone()) {
        begun = System.nanoTime();
        current = CompletableFuture.runAsync(() -> value = read.get(), Thread::startVirtualThread);
      }
      return current;
    }

    /** A fresh value, or the last one once the read has failed or has taken this long. */
    T within(Duration limit) {
      try {
        begin().get(begun + limit.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException _) {
        // The last value is still good advice.
      }
      return value;
    }
  }

  private final Catalog catalog;
  private final RefreshedValue<Layout> layout;
  private final RefreshedValue<List<Member>> members;
  private final boolean readsMembers;

  public static ClusterDirectory forGateway(Catalog catalog) {
    return new CachedClusterDirectory(catalog, true);
  }

  /**
   * It takes every worker in the layout for alive. If each of a thousand read all the members, that
   * would be two million reads; and it finds out by itself about the few that it deals with.
   */
  public static ClusterDirectory forWorker(Catalog catalog) {
    return new CachedClusterDirectory(catalog, false);
  }

  private CachedClusterDirectory(Catalog catalog, boolean readsMembers) {
    this.catalog = catalog;
    this.readsMembers = readsMembers;
    layout = new RefreshedValue<>(Layout.UNPLACED, catalog::refreshLayout);
    members = new RefreshedValue<>(List.of(), catalog.members()::all);
  }

  @Override
  public Layout layout() {
    if (System.nanoTime() - layout.begun > LAYOUT_LIFETIME_NANOS) {
      var _ = layout.begin();
    }
    return layout.value;
  }

  @Override
  public Layout refreshLayout() {
    return layout.within(layout.value.equals(Layout.UNPLACED) ? FIRST_LAYOUT_WAIT : LAYOUT_WAIT);
  }

  @Override
  public Layout layoutAt(long version) {
    return new RefreshedValue<>(layout.value, () -> catalog.layoutAt(version))
        .within(PINNED_LAYOUT_WAIT);
  }

  @Override
  public Set<String> liveWorkers() {
    return readsMembers ? live(Member.Role.WORKER, WORKERS_WAIT) : layout().workers();
  }

  @Override
  public Set<String> liveGateways() {
    return live(Member.Role.GATEWAY, GATEWAYS_WAIT);
  }

  private Set<String> live(Member.Role role, Duration patience) {
    Optional<List<Member>> current = catalog.members().cached();
    current.ifPresent(all -> members.value = all);
    return current.orElseGet(() -> members.within(patience)).stream()
        .filter(member -> member.up() && member.role() == role)
        .map(Member::name)
        .collect(Collectors.toSet());
  }
}
