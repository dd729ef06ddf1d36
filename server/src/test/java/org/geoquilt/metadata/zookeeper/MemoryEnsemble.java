package org.geoquilt.metadata.zookeeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;

/** A metadata store in memory, for running the real catalog under faults that a test chooses. */
public final class MemoryEnsemble {
  private final List<Watch> watches = new ArrayList<>();
  private TreeMap<String, MetadataStore.Entry> entries = new TreeMap<>();
  private long sessions;

  /** What happens to one transaction. */
  public enum Fault {
    NONE,
    LOSE_REQUEST,
    LOSE_ANSWER,
    UNREACHABLE
  }

  private record Watch(String path, Consumer<String> changed) {}

  /** With an empty catalog in it. */
  public MemoryEnsemble() {
    new Catalog(connect()).create();
  }

  /** With these entries, whose sessions never end. */
  public MemoryEnsemble(Map<String, MetadataStore.Entry> stored) {
    entries.putAll(stored);
  }

  /** By path. */
  public synchronized Map<String, MetadataStore.Entry> entries() {
    return new TreeMap<>(entries);
  }

  public synchronized Client connect() {
    return new Client();
  }

  public synchronized int size() {
    return entries.size();
  }

  public synchronized long bytes() {
    return entries.values().stream().mapToLong(entry -> entry.data().length).sum();
  }

  private synchronized boolean apply(List<StoreOperation> operations, long session) {
    TreeMap<String, MetadataStore.Entry> after = new TreeMap<>(entries);
    for (StoreOperation operation : operations) {
      MetadataStore.Entry old = after.get(operation.path());
      boolean holds =
          switch (operation) {
            case StoreOperation.Create(String path, byte[] data, boolean ephemeral) ->
                after.put(path, new MetadataStore.Entry(data, 0, ephemeral ? session : 0)) == null;
            case StoreOperation.Replace(String path, byte[] data, int revision) ->
                matches(old, revision)
                    && after.put(
                            path, new MetadataStore.Entry(data, old.revision() + 1, old.owner()))
                        != null;
            case StoreOperation.Delete(String path, int revision) ->
                matches(after.remove(path), revision);
            case StoreOperation.Check check -> matches(old, check.revision());
          };
      if (!holds) {
        return false;
      }
    }
    entries = after;
    operations.stream()
        .filter(operation -> !(operation instanceof StoreOperation.Check))
        .forEach(this::report);
    return true;
  }

  private synchronized void end(long session) {
    apply(
        entries.keySet().stream()
            .filter(path -> entries.get(path).owner() == session)
            .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
            .toList(),
        session);
  }

  private static boolean matches(MetadataStore.Entry entry, int revision) {
    return entry != null && (revision == StoreOperation.ANY || revision == entry.revision());
  }

  private void report(StoreOperation operation) {
    for (Watch watch : watches) {
      if (operation.path().startsWith(watch.path + "/")) {
        watch.changed.accept(operation.path().substring(watch.path.length() + 1));
      }
    }
  }

  /** One node's connection. */
  public final class Client implements MetadataStore {
    private volatile long session = ++sessions;
    private volatile Supplier<Fault> faults = () -> Fault.NONE;

    private volatile boolean hasReadIndex;

    public void setHasReadIndex(boolean available) {
      hasReadIndex = available;
    }

    /** Reads in memory never lag. */
    @Override
    public boolean tryCatchUp() {
      return hasReadIndex;
    }

    /** Asked before each transaction; it may also run another node's work just then. */
    public void setFaults(Supplier<Fault> next) {
      faults = next;
    }

    /** Deletes this client's ephemeral entries, and gives it a new session. */
    public void expire() {
      synchronized (MemoryEnsemble.this) {
        abandonSession().run();
      }
    }

    /** Goes on in a new session. The old one's entries stay until the result is run. */
    public Runnable abandonSession() {
      synchronized (MemoryEnsemble.this) {
        long old = session;
        session = ++sessions;
        return () -> end(old);
      }
    }

    @Override
    public Optional<Entry> read(String path) {
      synchronized (MemoryEnsemble.this) {
        return Optional.ofNullable(entries.get(path));
      }
    }

    @Override
    public List<String> list(String path) {
      synchronized (MemoryEnsemble.this) {
        return entries.subMap(path + "/", path + (char) ('/' + 1)).keySet().stream()
            .map(child -> child.substring(path.length() + 1))
            .toList();
      }
    }

    @Override
    public Outcome apply(List<StoreOperation> operations) {
      ZooKeeperStore.requireWithinLimit(operations);
      Fault fault = faults.get();
      if (fault == Fault.UNREACHABLE) {
        throw new SqlException(SqlState.UNAVAILABLE, "the catalog cannot be reached");
      }
      boolean applied =
          fault != Fault.LOSE_REQUEST && MemoryEnsemble.this.apply(operations, session);
      return fault != Fault.NONE ? Outcome.UNKNOWN : applied ? Outcome.APPLIED : Outcome.REFUSED;
    }

    @Override
    public void watch(String path, Consumer<String> changed, Runnable missed) {
      synchronized (MemoryEnsemble.this) {
        watches.add(new Watch(path, changed));
      }
    }

    @Override
    public long session() {
      return session;
    }

    @Override
    public void close() {
      expire();
    }
  }
}
