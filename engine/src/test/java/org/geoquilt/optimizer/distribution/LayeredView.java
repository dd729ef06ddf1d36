package org.geoquilt.optimizer.distribution;

import com.google.common.io.Closer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.RandomTable;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;

/**
 * Stores a table as a worker may after many moves and merges: in layers whose borders differ from
 * key to key, and whose files also have rows of other keys, truncated rows, and later changes.
 */
final class LayeredView {
  private final Random random;
  private final List<Cell> tiles;
  private final SegmentStore giver;
  private final SegmentStore taker;
  private ChangeLog log;

  private LayeredView(Random random, List<Cell> tiles, SegmentStore giver, SegmentStore taker) {
    this.random = random;
    this.tiles = tiles;
    this.giver = giver;
    this.taker = taker;
  }

  /**
   * The view stays good until the closer is closed.
   *
   * @param stranger a table whose parts serve as the truncated and the later rows
   */
  static TableSegments of(
      RandomTable table,
      RandomTable stranger,
      KeyRanges held,
      List<Cell> tiles,
      Random random,
      Path directory,
      Closer closer) {
    SegmentStore taker = SegmentStore.open(directory.resolve("taker"));
    closer.register(taker::close);
    TestLayers.follow(taker);
    try (SegmentStore giver = SegmentStore.open(directory.resolve("giver"));
        SegmentRefs refs = taker.newRefs()) {
      return refs.view(new LayeredView(random, tiles, giver, taker).store(table, stranger, held));
    }
  }

  private ChangeLog store(RandomTable table, RandomTable stranger, KeyRanges held) {
    log = ChangeLog.empty(table.id);
    commit(stranger.parts.getFirst(), false);
    table.parts.forEach(part -> commit(part, false));
    table.tombstones.forEach(part -> commit(part, true));
    ChangeLog snapshot = log.after(1);
    stranger.parts.stream().skip(1).forEach(part -> commit(part, false));
    commit(table.tombstonesOfAll(), true);

    KeyRanges first = someTiles();
    KeyRanges stored = held.union(someTiles());
    copyInSteps(stored.intersection(first));
    copyInSteps(stored.minus(first.intersection(someTiles())));
    taker.layers().pruner().keepOnly(table.id, held, () -> true);
    return snapshot;
  }

  private void commit(TestSegments part, boolean tombstones) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      part.writeTo(KeyRanges.ALL, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    giver.addLogged(bytes.toByteArray(), () -> {});
    log =
        log.with(
            log.version() + 1,
            List.of(new PartRef(part.id(), tombstones, KeyRanges.ALL)),
            List.of());
  }

  private void copyInSteps(KeyRanges keys) {
    for (long from = 0, through; from < log.version(); from = through) {
      through = random.nextLong(from, log.version()) + 1;
      TestLayers.copy(giver, taker, log, new LayerMap.Gap(keys, from, through));
    }
  }

  private KeyRanges someTiles() {
    return KeyRanges.of(tiles.stream().filter(_ -> random.nextBoolean()).toList());
  }
}
