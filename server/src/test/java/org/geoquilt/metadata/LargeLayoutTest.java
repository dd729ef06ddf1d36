package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.geoquilt.geometry.Cell;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.MembersTest;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.FreePorts;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeLayoutTest {
  /** 65,536 tiles on 1,000 workers, scattered so that nothing compresses. */
  private static Layout productionSize() {
    List<Cell> cells = List.of(Cell.ROOT);
    for (int level = 0; level < 8; level++) {
      cells = cells.stream().flatMap(cell -> cell.children().stream()).toList();
    }
    Random random = new Random(1);
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : cells) {
      List<String> replicas = random.ints(3, 0, 1000).mapToObj(k -> "worker-" + k).toList();
      tiles.add(new Tile(cell, random.nextDouble(), replicas));
    }
    return new Layout(tiles);
  }

  private static void install(Catalog catalog, Layout layout) {
    try (Lease lease = catalog.openWrite()) {
      catalog.update(lease, base -> new CatalogChange(base.withLayout(layout)));
    }
  }

  @Test
  void itIsReplacedInOneZooKeeperTransaction(@TempDir Path directory) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(Ensemble.PORTS));
    Ensemble ensemble = Ensemble.parse("127.0.0.1:" + address.getPort());
    Layout layout = productionSize();
    try (EmbeddedZooKeeper _ =
            new EmbeddedZooKeeper(
                new ZooKeeperDirectory(directory),
                ensemble,
                1,
                address,
                Optional.empty(),
                () -> {});
        Catalog writer =
            new Catalog(
                new ZooKeeperStore(
                    ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty()));
        Catalog reader =
            new Catalog(
                new ZooKeeperStore(
                    ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty()))) {
      writer.create();
      install(writer, layout);

      assertThat(reader.pin().snapshot().layout().equals(layout)).isTrue();
    }
  }

  @Test
  void testReadInFewRequests() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    Layout layout = productionSize();
    install(new Catalog(ensemble.connect()), layout);
    List<String> calls = new ArrayList<>();

    Layout read = new Catalog(MembersTest.observed(ensemble.connect(), calls::add)).layout();

    assertThat(read.equals(layout)).isTrue();
    assertThat(calls).filteredOn(name -> name.startsWith("read")).hasSizeLessThan(20);
  }

  @Test
  void splittingATileRewritesLittleOfIt() {
    MemoryEnsemble ensemble = new MemoryEnsemble();
    Catalog catalog = new Catalog(ensemble.connect());
    List<Tile> tiles = new ArrayList<>(productionSize().tiles());
    install(catalog, new Layout(tiles));
    long whole = ensemble.bytes();

    Tile old = tiles.remove(1000);
    tiles.addAll(
        1000, old.cell().children().stream().map(c -> new Tile(c, 1, old.replicas())).toList());
    install(catalog, new Layout(tiles));

    assertThat(ensemble.bytes() - whole).isLessThan(whole / 50);
    assertThat(new Catalog(ensemble.connect()).layout().tiles().equals(tiles)).isTrue();
  }
}
