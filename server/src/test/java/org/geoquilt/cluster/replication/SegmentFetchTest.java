package org.geoquilt.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.cluster.worker.BackgroundBudget;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFetchTest {
  private static final int LOADS = 7;
  private static final int ROWS = 20;

  @TempDir Path directory;
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private final RpcClient client =
      new RpcClient(name -> Optional.ofNullable(addresses.get(name)), Optional.empty());

  private final class Worker implements AutoCloseable {
    final SegmentStore store;
    private final RpcServer server;
    private final SegmentService service;

    Worker(String name) {
      store = SegmentStore.open(directory.resolve(name));
      TestLayers.follow(store);
      server =
          new RpcServer(
              name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty());
      service =
          new SegmentService(
              store,
              server,
              new PeerRoutes(client, List::of),
              new BackgroundBudget(() -> false, 1),
              WarmUpListener.NONE);
      addresses.put(name, "localhost:" + server.port());
    }

    long[] rowIds(ChangeLog log) {
      try (SegmentRefs refs = store.newRefs()) {
        return refs.view(log).rows().stream()
            .flatMapToLong(
                split ->
                    IntStream.range(0, split.segment().rows())
                        .filter(row -> !split.hidden().get(row))
                        .mapToLong(split.segment()::rowId))
            .toArray();
      }
    }

    @Override
    public void close() {
      service.close();
      server.close();
      store.close();
    }
  }

  /** The third replica had every load, and has lost its disk. */
  @Test
  void testReplicasThatMissedDifferentLoadsCompleteEachOther() {
    try (client;
        Worker even = new Worker("even");
        Worker odd = new Worker("odd")) {
      LongStream.Builder ids = LongStream.builder();
      PartRef[] parts = new PartRef[LOADS];
      for (int load = 0; load < LOADS; load++) {
        long part = load + 1L;
        RandomRows rows = RandomRows.of(new Random(part), ROWS, 1_000_000 * part, true);
        LongStream.of(rows.ids()).forEach(ids);
        Worker reached = part % 2 == 0 ? even : odd;
        reached.store.add(part, out -> rows.part(part).writeTo(KeyRanges.ALL, out));
        parts[load] = new PartRef(part, false, KeyRanges.ALL);
      }
      ChangeLog log = TestLayers.logOf(parts);

      Replicas replicas = new RemoteReplicas(new PeerRoutes(client, List::of));
      for (int round = 0; round < LOADS; round++) {
        replicas.copy("even", from("odd", log), Long.MAX_VALUE);
        replicas.copy("odd", from("even", log), Long.MAX_VALUE);
      }

      long[] all = ids.build().toArray();
      assertThat(even.rowIds(log)).containsExactlyInAnyOrder(all);
      assertThat(odd.rowIds(log)).containsExactlyInAnyOrder(all);
    }
  }

  /** An upgrade makes one change of all the parts that a table had. */
  @Test
  void testReplicasWithDifferentPartsOfOneChangeCompleteEachOther() {
    try (client;
        Worker one = new Worker("one");
        Worker other = new Worker("other")) {
      RandomRows first = RandomRows.of(new Random(1), ROWS, 0, true);
      RandomRows second = RandomRows.of(new Random(2), ROWS, 1000, true);
      one.store.add(1, out -> first.part(1).writeTo(KeyRanges.ALL, out));
      other.store.add(2, out -> second.part(2).writeTo(KeyRanges.ALL, out));
      ChangeLog log =
          ChangeLog.empty(99)
              .with(
                  5,
                  List.of(
                      new PartRef(1, false, KeyRanges.ALL), new PartRef(2, false, KeyRanges.ALL)),
                  List.of());

      Replicas replicas = new RemoteReplicas(new PeerRoutes(client, List::of));
      replicas.copy("one", from("other", log), Long.MAX_VALUE);
      replicas.copy("other", from("one", log), Long.MAX_VALUE);

      long[] all = Longs.concat(first.ids(), second.ids());
      assertThat(one.rowIds(log)).containsExactlyInAnyOrder(all);
      assertThat(other.rowIds(log)).containsExactlyInAnyOrder(all);
    }
  }

  private static List<Replicas.Copy> from(String peer, ChangeLog log) {
    return List.of(new Replicas.Copy(log, KeyRanges.ALL, List.of(peer)));
  }
}
