package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.geoquilt.storage.layer.TableHistory.COLUMN_IDS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.LayerMap.Cover;
import org.geoquilt.storage.layer.LayerMap.Slice;
import org.geoquilt.storage.layer.LayerMerger.Target;
import org.geoquilt.storage.layer.TableHistory.Change;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;

/** Real files are loaded, merged, copied and lost at random, and compared with plain lists. */
class LayersTest {
  private static final int SEEDS = Integer.getInteger("layers.seeds", 40);
  private static final int STEPS = 60;
  private static final Volume SCRATCH = Volume.of(Path.of(System.getProperty("java.io.tmpdir")));
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.DOUBLE, Type.TEXT, Type.TEXT, Type.NUMERIC, Type.GEOMETRY);
  private static final Target TABLE =
      new Target(
          PartIdentity.outsideAnyCluster(1), new SegmentSchema(TYPES, 5), COLUMN_IDS, Map.of());

  @Test
  void testEverySnapshotIsRightOrMissingUnderFaults() {
    long rowsChecked = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      rowsChecked += new Replicas(seed, true).run();
    }
    assertThat(rowsChecked).isGreaterThan(500L * SEEDS);
  }

  @Test
  void testMergesAndCopiesLeaveNothingMissing() {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(new Replicas(seed, false).run()).isPositive();
    }
  }

  @Test
  void testFullMergeKeepsValuesAndDropsDeadRowsWithTheirTombstones() {
    TableHistory history = new TableHistory(new Random(1));
    Cover all = commit(history, 30);
    Layer merged = merge(TABLE, all, history.timelines(), history.latest());
    history.rowsAt(history.latest()).check(merged.rows().getFirst());
    assertThat(merged.tombstones().getFirst().rows()).isZero();
    LayerMap map = new LayerMap(List.of(merged), history.timelines());
    assertThat(map.snapshot(KeyRanges.ALL, history.latest()).held()).isEqualTo(KeyRanges.ALL);
    assertThat(map.snapshot(KeyRanges.ALL, history.latest() - 1).held()).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void testColumnsAreMatchedById() {
    TableHistory history = new TableHistory(new Random(2));
    Cover all = commit(history, 10);
    SegmentSchema altered = new SegmentSchema(List.of(Type.TEXT, Type.GEOMETRY, Type.TEXT), 1);
    Target target =
        new Target(TABLE.identity(), altered, List.of(4, 6, 7), Map.of(1, 2L, 2, 2L, 3, 2L, 5, 3L));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> merge(target, all, history.timelines(), 2))
        .withMessageContaining("column 5");
    SegmentFile before = merge(TABLE, all, history.timelines(), 3).rows().getFirst();
    SegmentFile after = merge(target, all, history.timelines(), 3).rows().getFirst();
    assertThat(values(after, 0)).isNotEmpty().isEqualTo(values(before, 3));
    assertThat(values(after, 2)).containsOnlyNulls();
  }

  @Test
  void testVersionsBeyondTheKnownTimelinesAreMissing() {
    TableHistory history = new TableHistory(new Random(4));
    Layer first = history.commit().layer(KeyRanges.ALL);
    Timelines stale = history.timelines();
    Layer second = history.commit().layer(KeyRanges.ALL);
    LayerMap map = new LayerMap(List.of(first, second), stale);
    assertThat(map.snapshot(KeyRanges.ALL, stale.latest()).held()).isEqualTo(KeyRanges.ALL);
    assertThat(map.snapshot(KeyRanges.ALL, history.latest()).held()).isEqualTo(KeyRanges.NONE);
  }

  @Test
  void testFilesOfTwoMergesAreNoLayer() {
    TableHistory history = new TableHistory(new Random(3));
    Cover all = commit(history, 5);
    Layer withHistory = merge(TABLE, all, history.timelines(), 0);
    Layer without = merge(TABLE, all, history.timelines(), history.latest());
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Layer.ofMerged(withHistory.rows().getFirst(), without.tombstones().getFirst()));
  }

  private static List<Object> values(SegmentFile file, int column) {
    return IntStream.range(0, file.rows())
        .mapToObj(row -> file.read(column, new int[] {row}).get(0))
        .toList();
  }

  private static Cover commit(TableHistory history, int changes) {
    List<Layer> layers =
        Stream.generate(() -> history.commit().layer(KeyRanges.ALL)).limit(changes).toList();
    return new LayerMap(layers, history.timelines()).snapshot(KeyRanges.ALL, history.latest());
  }

  private static Layer merge(Target target, Cover cover, Timelines timelines, long horizon) {
    LayerMerger merger = new LayerMerger(target, cover, timelines, horizon);
    return Layer.ofMerged(
        (SegmentFile) TestSegments.build(out -> merger.writeRows(SCRATCH, out, () -> {})),
        (SegmentFile) TestSegments.build(out -> merger.writeTombstones(SCRATCH, out, () -> {})));
  }

  /** Three workers. With faults, they miss loads and lose files, and the catalog goes back. */
  private static final class Replicas {
    private final int seed;
    private final boolean hasFaults;
    private final Random random;
    private final TableHistory history;
    private final List<KeyRanges> shards;
    private final List<List<Layer>> disks =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private long horizon;

    Replicas(int seed, boolean hasFaults) {
      this.seed = seed;
      this.hasFaults = hasFaults;
      random = new Random(seed);
      history = new TableHistory(random);
      KeyRanges first = RandomRows.ranges(random);
      KeyRanges second = RandomRows.ranges(random).minus(first);
      shards = List.of(first, second, KeyRanges.ALL.minus(first).minus(second));
    }

    /** Returns the number of rows that were compared. */
    long run() {
      long rows = 0;
      load();
      for (int step = 0; step < STEPS; step++) {
        List<Layer> disk = any(disks);
        switch (random.nextInt(hasFaults ? 14 : 12)) {
          case 0, 1, 2 -> load();
          case 3, 4, 5, 6, 7 -> mergeSome(disk);
          case 8, 9, 10 ->
              disk.addAll(
                  any(disks).stream()
                      .filter(_ -> random.nextBoolean())
                      .filter(layer -> !disk.contains(layer))
                      .toList());
          case 11 -> horizon = Math.max(horizon, any(history.changes()).version());
          case 12 -> disk.removeIf(_ -> random.nextInt(10) == 0);
          default -> goBack();
        }
        for (int read = 0; read < 3; read++) {
          rows += check(disk, any(history.changes()).version());
        }
      }
      return rows;
    }

    private void load() {
      Change change = history.commit();
      for (KeyRanges shard : shards) {
        Layer layer = change.layer(shard);
        disks.stream()
            .filter(_ -> !hasFaults || random.nextInt(30) > 0)
            .forEach(disk -> disk.add(layer));
      }
    }

    private void goBack() {
      history.goBack(random.nextInt(4));
      horizon = Math.min(horizon, history.latest());
      load();
    }

    private void mergeSome(List<Layer> disk) {
      Change one = any(history.changes());
      Change other = any(history.changes());
      long from = Math.min(one.previous(), other.previous());
      long through = Math.max(one.version(), other.version());
      KeyRanges keys = any(shards).union(any(shards));
      Cover cover = new LayerMap(disk, history.timelines()).cover(keys, from, through);
      if (cover.held().isEmpty()) {
        return;
      }
      Layer merged = merge(TABLE, cover, history.timelines(), random.nextBoolean() ? horizon : 0);
      disk.removeIf(layer -> isWithin(layer, merged));
      disk.add(merged);
      Collections.shuffle(disk, random);
    }

    private static boolean isWithin(Layer layer, Layer merged) {
      return merged.keys().contains(layer.keys())
          && merged.header().from() <= layer.header().from()
          && layer.header().through() <= merged.header().through();
    }

    private int check(List<Layer> disk, long version) {
      Cover cover = new LayerMap(disk, history.timelines()).snapshot(KeyRanges.ALL, version);
      if (!hasFaults && version >= horizon) {
        assertThat(cover.held()).as("held, with seed %d", seed).isEqualTo(KeyRanges.ALL);
      }
      int rows = 0;
      for (KeyRanges shard : shards) {
        KeyRanges keys = shard.intersection(cover.held());
        List<Long> read = ids(cover, keys, Layer::rows);
        Set<Long> deleted = new HashSet<>(ids(cover, keys, Layer::tombstones));
        read.removeIf(deleted::contains);
        assertThat(read)
            .as("version %d, with seed %d", version, seed)
            .containsExactlyInAnyOrderElementsOf(
                TableHistory.idsPresentIn(history.rowsAt(version), keys));
        rows += read.size();
      }
      return rows;
    }

    private static List<Long> ids(
        Cover cover, KeyRanges keys, Function<Layer, List<SegmentFile>> files) {
      List<Long> ids = new ArrayList<>();
      for (Slice slice : cover.slices()) {
        for (SegmentFile file : files.apply(slice.layer())) {
          PresentRows rows = new PresentRows(file, slice.keys().intersection(keys));
          while (rows.advance()) {
            if (slice.layer().versions(file).get(rows.row()) <= slice.newest()) {
              ids.add(rows.rowId());
            }
          }
        }
      }
      return ids;
    }

    private <T> T any(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
