package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.geometry.Cell;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;

class PeerMonitorTest {
  private record FixedDirectory(Layout layout, Set<String> liveWorkers)
      implements ClusterDirectory {
    @Override
    public Layout refreshLayout() {
      return layout;
    }

    @Override
    public Layout layoutAt(long version) {
      return layout;
    }

    @Override
    public Set<String> liveGateways() {
      return Set.of();
    }
  }

  /** The first probe's answer would otherwise draw all the work from mirrors that are no colder. */
  @Test
  void testFirstAnswerDoesNotChangeAChoiceThatHasBegun() {
    Layout layout = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("quick", "slow"))));
    try (RpcClient rpc = new RpcClient(_ -> Optional.empty(), Optional.empty())) {
      PeerMonitor peers =
          new PeerMonitor(rpc, new FixedDirectory(layout, layout.workers()), () -> WorkerLoad.NONE);
      var choice = peers.loads(false);
      peers.heardFrom("quick", WorkerLoad.NONE);

      assertThat(choice.apply("quick")).isEqualTo(choice.apply("slow"));
      assertThat(peers.loads(false).apply("quick").handicap())
          .isLessThan(choice.apply("slow").handicap());
    }
  }

  @Test
  void testDownWorkerIsNamedWhileItHasTiles() {
    Layout layout = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("up", "down"))));
    try (RpcClient rpc = new RpcClient(_ -> Optional.empty(), Optional.empty())) {
      PeerMonitor peers =
          new PeerMonitor(rpc, new FixedDirectory(layout, Set.of("up")), () -> WorkerLoad.NONE);
      List.of("up", "down", "removed").forEach(worker -> peers.sent(worker, 1));

      assertThat(peers.unreached()).containsExactly("down");
    }
  }
}
