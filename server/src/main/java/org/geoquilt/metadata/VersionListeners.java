package org.geoquilt.metadata;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;

/** Shows recent versions of the catalog to work that runs on an earlier one, by polling. */
public final class VersionListeners {
  private final Supplier<Snapshot> latest;
  private final UserStore users;
  private final Set<Consumer<Snapshot>> listeners = ConcurrentHashMap.newKeySet();

  VersionListeners(Supplier<Snapshot> latest, UserStore users) {
    this.latest = latest;
    this.users = users;
  }

  /**
   * Adds a listener, which must not block, and returns its removal. It may be given a version that
   * is older than its own.
   */
  public Runnable listen(Consumer<Snapshot> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /**
   * Tells the listeners of a version, once the users are as recent. With none, it reads nothing.
   */
  public void poll() {
    if (!listeners.isEmpty()) {
      Snapshot version = latest.get();
      users.refresh();
      listeners.forEach(listener -> listener.accept(version));
    }
  }
}
