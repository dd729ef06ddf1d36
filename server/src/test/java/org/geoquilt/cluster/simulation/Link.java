package org.geoquilt.cluster.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** One node's connection to the catalog: slow, lossy, and sometimes cut. Others run in between. */
final class Link implements MetadataStore {
  private final World world;
  private final MemoryEnsemble.Client client;
  private long cutUntil;
  private boolean shared;
  private Runnable beforeApply = () -> {};

  Link(World world, MemoryEnsemble.Client client) {
    this.world = world;
    this.client = client;
    client.setFaults(this::nextFault);
  }

  private MemoryEnsemble.Fault nextFault() {
    if (!world.loses()) {
      return MemoryEnsemble.Fault.NONE;
    }
    if (world.random().nextInt(4) == 0) {
      cut(world.random().nextLong(300));
    }
    return world.random().nextBoolean()
        ? MemoryEnsemble.Fault.LOSE_ANSWER
        : MemoryEnsemble.Fault.LOSE_REQUEST;
  }

  /** Lets several actors use it at once. They read members under a lock, and so without a pause. */
  Link shared(Runnable pause) {
    beforeApply = pause;
    shared = true;
    return this;
  }

  void cut(long duration) {
    cutUntil = world.time().now() + duration;
  }

  /** Ends its pins and leases, while the node goes on unaware. */
  void expire() {
    client.expire();
  }

  private void travel(String path) {
    travel(shared && (path.contains("/members") || path.contains("/alive")) ? 0 : world.latency());
  }

  private void travel(long latency) {
    if (latency > 0) {
      world.time().sleep(latency);
    }
    if (world.time().now() < cutUntil) {
      throw new SqlException(SqlState.UNAVAILABLE, "the catalog cannot be reached");
    }
  }

  /** The right of way is hidden: waiting for it takes real time, and safety must not need it. */
  @Override
  public Optional<Entry> read(String path) {
    // Whether an immutable chunk is read again depends on the garbage collector, not on the seed.
    if (!path.contains("/chunks/")) {
      travel(path);
    }
    return path.endsWith("right-of-way") ? Optional.empty() : client.read(path);
  }

  @Override
  public List<String> list(String path) {
    travel(path);
    // Pins have random names, so they are listed in the order of their owners.
    return client.list(path).stream()
        .sorted(
            Comparator.comparingLong(name -> client.read(path + "/" + name).orElseThrow().owner()))
        .toList();
  }

  @Override
  public Outcome apply(List<StoreOperation> steps) {
    beforeApply.run();
    travel(world.latency());
    Outcome outcome = client.apply(steps);
    world.referee().observe();
    return outcome;
  }

  @Override
  public void watch(String path, Consumer<String> changed, Runnable missed) {
    client.watch(path, changed, missed);
  }

  @Override
  public long session() {
    return client.session();
  }

  @Override
  public void close() {
    client.close();
  }
}
