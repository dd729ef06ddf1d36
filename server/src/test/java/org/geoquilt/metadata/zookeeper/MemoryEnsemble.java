package org.geoquilt.metadata.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;

/** A metadata store in memory, for running the real catalog under faults that a test chooses. */
public final class MemoryEnsemble {
  private final MemoryStore store;

  /** What happens to one transaction. */
  public enum Fault {
    NONE,
    LOSE_REQUEST,
    LOSE_ANSWER,
    UNREACHABLE
  }

  /** With an empty catalog in it. */
  public MemoryEnsemble() {
    this(Map.of());
    new Catalog(connect()).create();
  }

  /** With these entries, whose sessions never end. */
  public MemoryEnsemble(Map<String, MetadataStore.Entry> stored) {
    store = new MemoryStore(stored);
  }

  /** By path. */
  public Map<String, MetadataStore.Entry> entries() {
    return store.entries();
  }

  public Client connect() {
    return new Client();
  }

  public int size() {
    return entries().size();
  }

  public long bytes() {
    return entries().values().stream().mapToLong(entry -> entry.data().length).sum();
  }

  /** One node's connection. */
  public final class Client implements MetadataStore {
    private volatile MetadataStore session = store.connect();
    private volatile Supplier<Fault> faults = () -> Fault.NONE;

    private volatile Consumer<String> beforeRead = _ -> {};
    private volatile boolean hasReadIndex;

    /** It is told each path that is about to be read, and may run another node's work. */
    public void setBeforeRead(Consumer<String> listener) {
      beforeRead = listener;
    }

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
      synchronized (store) {
        abandonSession().run();
      }
    }

    /** Goes on in a new session. The old one's entries stay until the result is run. */
    public Runnable abandonSession() {
      MetadataStore old = session;
      session = store.connect();
      return old::close;
    }

    @Override
    public Optional<Entry> read(String path) {
      beforeRead.accept(path);
      return session.read(path);
    }

    @Override
    public List<String> list(String path) {
      return session.list(path);
    }

    @Override
    public Outcome apply(List<StoreOperation> operations) {
      ZooKeeperOperations.requireWithinLimit(operations);
      Fault fault = faults.get();
      if (fault == Fault.UNREACHABLE) {
        throw new SqlException(SqlState.UNAVAILABLE, "the catalog cannot be reached");
      }
      boolean applied = fault != Fault.LOSE_REQUEST && session.apply(operations) == Outcome.APPLIED;
      return fault != Fault.NONE ? Outcome.UNKNOWN : applied ? Outcome.APPLIED : Outcome.REFUSED;
    }

    @Override
    public void watch(String path, Consumer<String> changed, Runnable missed) {
      session.watch(path, changed, missed);
    }

    @Override
    public long session() {
      return session.session();
    }

    @Override
    public void close() {
      expire();
    }
  }
}
