package org.geoquilt.cluster.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.tiling.ReplicaSet;

/** Gets the rows of a {@link Rim} from the neighbours that hold its keys, from all at once. */
final class RimSource implements TableRim.Source {
  private static final long MOST_BYTES_OF_A_COPY = 24 << 20;

  /** A call is looked at this often, and is given up if its peer has fallen silent. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int MOST_PAUSES = 300;

  private final RimCache.Fetch fetch;
  private final ClusterDirectory directory;
  private final PeerMonitor peers;
  private final String node;

  RimSource(RimCache.Fetch fetch, Dispatcher dispatcher) {
    this.fetch = fetch;
    directory = dispatcher.directory();
    peers = dispatcher.peers();
    node = dispatcher.node();
  }

  @Override
  public List<ReplicaSet> neighbours(KeyRanges keys) {
    return directory.layout().replicaSets(keys).stream()
        .filter(set -> !set.replicas().contains(node))
        .toList();
  }

  @Override
  public List<Rim.Copy> changes(ChangeLog log, long after, KeyRanges keys, long mostBytes) {
    List<CompletableFuture<Optional<Rim.Copy>>> copies =
        neighbours(keys).stream()
            .map(
                set ->
                    CompletableFuture.supplyAsync(
                        () -> copy(set.replicas(), log, after, set.keys(), mostBytes),
                        Thread::startVirtualThread))
            .toList();
    return copies.stream().map(CompletableFuture::join).flatMap(Optional::stream).toList();
  }

  /** Asks one mirror after another, since one may be dead or may lack the latest load. */
  @Override
  public Optional<Rim.Copy> copy(
      List<String> replicas, ChangeLog log, long after, KeyRanges keys, long mostBytes) {
    long room = Math.min(mostBytes, MOST_BYTES_OF_A_COPY);
    List<String> mirrors = new ArrayList<>(replicas);
    Collections.shuffle(mirrors);
    mirrors.sort(Comparator.comparing(mirror -> !peers.health().isHealthy(mirror)));
    for (String mirror : room > 0 ? mirrors : List.<String>of()) {
      Optional<Rim.Copy> copy =
          whileAlive(mirror, () -> fetch.copy(mirror, log, after, keys, room));
      if (copy.isPresent()) {
        return copy;
      }
    }
    return Optional.empty();
  }

  private Optional<Rim.Copy> whileAlive(String peer, Callable<Optional<Rim.Copy>> call) {
    FutureTask<Optional<Rim.Copy>> result = new FutureTask<>(call);
    Thread.startVirtualThread(result);
    try {
      for (int pause = 0; pause < MOST_PAUSES; pause++) {
        try {
          return Uninterruptibles.getUninterruptibly(result, PAUSE);
        } catch (TimeoutException _) {
          peers.watch(peer);
          if (peers.suspectNanos(peer) > 0) {
            break;
          }
        }
      }
      return Optional.empty();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a rim could not be copied from " + peer, e.getCause());
    } finally {
      result.cancel(true);
    }
  }
}
