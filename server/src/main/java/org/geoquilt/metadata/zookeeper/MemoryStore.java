package org.geoquilt.metadata.zookeeper;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** A metadata store in one process's memory, for a cluster that keeps nothing. Thread-safe. */
public final class MemoryStore {
  private record Watch(String path, Consumer<String> changed) {}

  private final List<Watch> watches = new ArrayList<>();
  private final TreeMap<String, MetadataStore.Entry> entries;
  private final ToLongFunction<String> micros;
  private long sessions;

  /** It begins with these entries, whose sessions never end. */
  public MemoryStore(Map<String, MetadataStore.Entry> stored) {
    this(stored, _ -> 0);
  }

  /** One that also gives each transaction a time, by the path of its first step. */
  public MemoryStore(Map<String, MetadataStore.Entry> stored, ToLongFunction<String> micros) {
    entries = new TreeMap<>(stored);
    this.micros = micros;
  }

  /** Returns a copy of all entries, by path. */
  public synchronized Map<String, MetadataStore.Entry> entries() {
    return new TreeMap<>(entries);
  }

  /** Returns a client with a session of its own. */
  public synchronized MetadataStore connect() {
    return new Client(++sessions);
  }

  private boolean apply(List<StoreOperation> operations, long session) {
    Map<String, MetadataStore.Entry> before = new HashMap<>();
    operations.forEach(operation -> before.put(operation.path(), entries.get(operation.path())));
    long time = operations.isEmpty() ? 0 : micros.applyAsLong(operations.getFirst().path());
    for (StoreOperation operation : operations) {
      if (!perform(operation, session, time)) {
        before.forEach((path, old) -> entries.compute(path, (_, _) -> old));
        return false;
      }
    }
    operations.stream()
        .filter(operation -> !(operation instanceof StoreOperation.Check))
        .forEach(this::report);
    return true;
  }

  /** Says whether the step's condition held. If not, the caller must undo it. */
  private boolean perform(StoreOperation operation, long session, long time) {
    MetadataStore.Entry old = entries.get(operation.path());
    return switch (operation) {
      case StoreOperation.Create(String path, byte[] data, boolean ephemeral) ->
          entries.put(path, new MetadataStore.Entry(data, 0, ephemeral ? session : 0, time, time))
              == null;
      case StoreOperation.Replace(String path, byte[] data, int revision) ->
          matches(old, revision)
              && entries.put(
                      path,
                      new MetadataStore.Entry(
                          data, old.revision() + 1, old.owner(), old.created(), time))
                  != null;
      case StoreOperation.Delete(String path, int revision) ->
          matches(entries.remove(path), revision);
      case StoreOperation.Check check -> matches(old, check.revision());
    };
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

  private final class Client implements MetadataStore {
    private final long session;

    Client(long session) {
      this.session = session;
    }

    @Override
    public Optional<Entry> read(String path) {
      synchronized (MemoryStore.this) {
        return Optional.ofNullable(entries.get(path));
      }
    }

    @Override
    public List<String> list(String path) {
      synchronized (MemoryStore.this) {
        return entries.subMap(path + "/", path + (char) ('/' + 1)).keySet().stream()
            .map(child -> child.substring(path.length() + 1))
            .toList();
      }
    }

    @Override
    public Outcome apply(List<StoreOperation> operations) {
      synchronized (MemoryStore.this) {
        return MemoryStore.this.apply(operations, session) ? Outcome.APPLIED : Outcome.REFUSED;
      }
    }

    /** Reads in memory never lag. */
    @Override
    public boolean tryCatchUp() {
      return true;
    }

    @Override
    public void watch(String path, Consumer<String> changed, Runnable missed) {
      synchronized (MemoryStore.this) {
        watches.add(new Watch(path, changed));
      }
    }

    @Override
    public boolean isDurable() {
      return false;
    }

    @Override
    public long session() {
      return session;
    }

    @Override
    public void close() {
      synchronized (MemoryStore.this) {
        apply(
            entries.keySet().stream()
                .filter(path -> entries.get(path).owner() == session)
                .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
                .toList());
      }
    }
  }
}
