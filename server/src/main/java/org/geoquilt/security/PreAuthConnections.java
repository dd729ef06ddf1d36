package org.geoquilt.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.geoquilt.runtime.Timers;

/**
 * Admission control with fair eviction: the connections that have not yet logged in. None stays for
 * long, however it spreads out its bytes. When there is no room, a newcomer is never turned away:
 * the oldest connection from the most crowded origin ends instead, so a flood pushes out only
 * itself. If most of that origin's connections name one user, or none, it is the oldest of those,
 * which spares other users behind the same address. Failing that, all names that have never logged
 * in from there count as one.
 *
 * <p>Time is counted in ticks, each of which sets off the next. So a pause of this process costs a
 * client one tick at most.
 */
public final class PreAuthConnections {
  private static final int TICKS = 20;

  private static final int MOST_REMEMBERED = 100_000;

  private record Caller(Object origin, String user) {}

  private final Cache<Caller, Boolean> proved =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).build();

  private final int capacity;
  private final Duration timeout;
  private final Map<Object, SequencedSet<PendingLogin>> byOrigin = new HashMap<>();
  private int size;

  /** One connection's place among them. Closing it gives the place up. */
  public final class PendingLogin implements AutoCloseable {
    private final Object origin;
    private final Runnable eviction;
    private Future<?> nextTick;
    private int ticksLeft = TICKS;
    private volatile String user = "";
    private volatile boolean isFamiliar;
    private volatile boolean clockStopped;
    private volatile boolean heldUp;

    private PendingLogin(Object origin, Runnable eviction) {
      this.origin = origin;
      this.eviction = eviction;
      scheduleTick();
    }

    private void scheduleTick() {
      nextTick = Timers.after(timeout.dividedBy(TICKS), this::tick);
    }

    private void tick() {
      synchronized (PreAuthConnections.this) {
        if (clockStopped) {
          heldUp = true;
        }
        if (!clockStopped && --ticksLeft == 0) {
          end(this, true);
        } else if (byOrigin.containsKey(origin) && byOrigin.get(origin).contains(this)) {
          scheduleTick();
        }
      }
    }

    /** Says which user the client claims to be. */
    public void identify(String claimed) {
      user = claimed;
      isFamiliar = proved.getIfPresent(new Caller(origin, user)) != null;
    }

    /** Says that the client has proved to be that user. */
    public void noteProof() {
      proved.put(new Caller(origin, user), true);
    }

    /** Does work of our own, which must have its own limit, without counting the time. */
    public <T> T untimed(Supplier<T> work) {
      clockStopped = true;
      try {
        return work.get();
      } finally {
        clockStopped = false;
      }
    }

    /** Whether such work took a noticeable time, so that the client may not be the slow one. */
    public boolean wasHeldUp() {
      return heldUp;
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

  public PreAuthConnections(int capacity, Duration timeout) {
    this.capacity = capacity;
    this.timeout = timeout;
  }

  /** The eviction must not block. It runs at most once, and never after the place was given up. */
  public synchronized PendingLogin enter(Object origin, Runnable eviction) {
    if (size == capacity) {
      end(
          victimAmong(Collections.max(byOrigin.values(), Comparator.comparingInt(Set::size))),
          true);
    }
    PendingLogin login = new PendingLogin(origin, eviction);
    byOrigin.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(login);
    size++;
    return login;
  }

  private static PendingLogin victimAmong(SequencedSet<PendingLogin> crowd) {
    return oldestOfMajority(crowd, login -> login.user)
        .or(() -> oldestOfMajority(crowd, login -> login.isFamiliar))
        .orElseGet(crowd::getFirst);
  }

  private static Optional<PendingLogin> oldestOfMajority(
      SequencedSet<PendingLogin> crowd, Function<PendingLogin, Object> trait) {
    return crowd.stream().collect(Collectors.groupingBy(trait)).values().stream()
        .filter(alike -> 2 * alike.size() > crowd.size())
        .map(List::getFirst)
        .findAny();
  }

  private synchronized boolean end(PendingLogin login, boolean byForce) {
    Set<PendingLogin> neighbours = byOrigin.get(login.origin);
    if (neighbours == null || !neighbours.remove(login)) {
      return false;
    }
    if (neighbours.isEmpty()) {
      byOrigin.remove(login.origin);
    }
    size--;
    login.nextTick.cancel(false);
    if (byForce) {
      login.eviction.run();
    }
    return true;
  }
}
