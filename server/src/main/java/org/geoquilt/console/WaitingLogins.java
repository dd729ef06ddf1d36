package org.geoquilt.console;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.net.InetAddress;

/**
 * Bounds the requests whose passwords have yet to be checked. They have left the listener's lobby,
 * and each keeps its headers. Thread-safe.
 */
final class WaitingLogins {
  /** As many as the console serves at once. */
  static final int MOST_FROM_AN_ADDRESS = 200;

  static final int MOST = 500;

  private final Multiset<InetAddress> waiting = HashMultiset.create();

  /** Whether there was room, in which case {@link #leave} must follow. */
  synchronized boolean enter(InetAddress from) {
    return waiting.size() < MOST && waiting.count(from) < MOST_FROM_AN_ADDRESS && waiting.add(from);
  }

  synchronized void leave(InetAddress from) {
    waiting.remove(from);
  }
}
