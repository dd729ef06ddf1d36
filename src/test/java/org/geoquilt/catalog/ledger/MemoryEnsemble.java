package org.geoquilt.catalog.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/** A ledger in memory, for running the real catalog under faults that a test chooses. */
public final class MemoryEnsemble {
  private final List<Watch> watches = new ArrayList<>();
  private TreeMap<String, Ledger.Entry> entries = new TreeMap<>();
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
  public MemoryEnsemble(Map<String, Ledger.Entry> stored) {
    entries.putAll(stored);
  }

  /** By path. */
  public synchronized Map<String, Ledger.Entry> entries() {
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

  private synchronized boolean apply(List<Step> steps, long session) {
    TreeMap<String, Ledger.Entry> after = new TreeMap<>(entries);
    for (Step step : steps) {
      Ledger.Entry old = after.get(step.path());
      boolean holds =
          switch (step) {
            case Step.Create(String path, byte[] data, boolean ephemeral) ->
                after.put(path, new Ledger.Entry(data, 0, ephemeral ? session : 0)) == null;
            case Step.Replace(String path, byte[] data, int revision) ->
                matches(old, revision)
                    && after.put(path, new Ledger.Entry(data, old.revision() + 1, old.owner()))
                        != null;
            case Step.Delete(String path, int revision) -> matches(after.remove(path), revision);
            case Step.Check check -> matches(old, check.revision());
          };
      if (!holds) {
        return false;
      }
    }
    entries = after;
    steps.stream().filter(step -> !(step instanceof Step.Check)).forEach(this::report);
    return true;
  }

  private static boolean matches(Ledger.Entry entry, int revision) {
    return entry != null && (revision == Step.ANY || revision == entry.revision());
  }

  private void report(Step step) {
    for (Watch watch : watches) {
      if (step.path().startsWith(watch.path + "/")) {
        watch.changed.accept(step.path().substring(watch.path.length() + 1));
      }
    }
  }

  /** One node's connection. */
  public final class Client implements Ledger {
    private volatile long session = ++sessions;
    private volatile Supplier<Fault> faults = () -> Fault.NONE;

    /** Asked before each transaction; it may also run another node's work just then. */
    public void setFaults(Supplier<Fault> next) {
      faults = next;
    }

    /** Deletes this client's ephemeral entries, and gives it a new session. */
    public void expire() {
      synchronized (MemoryEnsemble.this) {
        List<Step> deletions =
            entries.keySet().stream()
                .filter(path -> entries.get(path).owner() == session)
                .<Step>map(path -> new Step.Delete(path, Step.ANY))
                .toList();
        MemoryEnsemble.this.apply(deletions, session);
        session = ++sessions;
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
    public Outcome apply(List<Step> steps) {
      Fault fault = faults.get();
      if (fault == Fault.UNREACHABLE) {
        throw new SqlException(SqlState.UNAVAILABLE, "the catalog cannot be reached");
      }
      boolean applied = fault != Fault.LOSE_REQUEST && MemoryEnsemble.this.apply(steps, session);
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
