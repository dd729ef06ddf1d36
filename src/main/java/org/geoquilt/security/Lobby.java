package org.geoquilt.security;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have not yet logged in. None stays for long, however it spreads out its
 * bytes. When there is no room, a newcomer is never turned away: the longest stay from the most
 * crowded origin ends instead, so a flood pushes out only itself.
 */
public final class Lobby {
  private final int capacity;
  private final Duration patience;
  private final Map<Object, SequencedSet<Stay>> byOrigin = new HashMap<>();
  private int size;

  /** One connection's. Closing it leaves the lobby. */
  public final class Stay implements AutoCloseable {
    private final Object origin;
    private final Runnable eviction;
    private final Future<?> timeout;

    private Stay(Object origin, Runnable eviction) {
      this.origin = origin;
      this.eviction = eviction;
      timeout =
          ForkJoinPool.commonPool()
              .schedule(() -> end(this, true), patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Whether it left by itself, and so will never be evicted. */
    public boolean leave() {
      return end(this, false);
    }

    @Override
    public void close() {
      leave();
    }
  }

  public Lobby(int capacity, Duration patience) {
    this.capacity = capacity;
    this.patience = patience;
  }

  /** The eviction must not block. It runs at most once, and never after the stay was left. */
  public synchronized Stay enter(Object origin, Runnable eviction) {
    if (size == capacity) {
      end(Collections.max(byOrigin.values(), Comparator.comparingInt(Set::size)).getFirst(), true);
    }
    Stay stay = new Stay(origin, eviction);
    byOrigin.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(stay);
    size++;
    return stay;
  }

  private synchronized boolean end(Stay stay, boolean byForce) {
    Set<Stay> neighbours = byOrigin.get(stay.origin);
    if (neighbours == null || !neighbours.remove(stay)) {
      return false;
    }
    if (neighbours.isEmpty()) {
      byOrigin.remove(stay.origin);
    }
    size--;
    stay.timeout.cancel(false);
    if (byForce) {
      stay.eviction.run();
    }
    return true;
  }
}
