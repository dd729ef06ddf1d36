package org.geoquilt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.FaultyDisk;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.TestLayers;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.locationtech.jts.geom.Coordinate;

/** Nothing that comes back from a scratch file is believed unless it is what was written. */
class ScratchFileTest {
  private static final int ROWS = 50_000;
  private static final SegmentSchema POINTS = new SegmentSchema(List.of(Type.GEOMETRY), 0);

  @TempDir Path directory;
  private final FaultyDisk disk = new FaultyDisk();

  private Volume volume() {
    return new Volume(new WatchedDisk(disk), directory);
  }

  @Test
  void neitherAScratchFileNorASegmentTakesWhatIsSpared() {
    Volume shared = volume();
    shared.disk().spare(Long.MAX_VALUE / 2);
    try (ScratchFile file = new ScratchFile(shared);
        SegmentStore store = SegmentStore.open(shared, BufferPool.COMMON);
        PartSorter spool = spool()) {
      assertThatThrownBy(() -> file.append(new byte[1])).hasMessageContaining("No space left");
      assertThatThrownBy(() -> store.add(1, out -> spool.writeSegment(KeyRanges.ALL, out)))
          .hasMessageContaining("kept for the catalog");
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageFailsOnlyTheEntryThatHasIt(FaultyDisk.Damage damage) {
    try (ScratchFile file = new ScratchFile(volume())) {
      int good = file.append(new byte[] {1, 2, 3});
      disk.damageScratchFiles(damage);
      int inTheMiddle = file.append(new byte[] {4, 5, 6});
      int last = file.append(new byte[] {7, 8, 9});
      assertThat(file.read(good)).containsExactly(1, 2, 3);
      assertCorrupt(() -> file.read(inTheMiddle));
      assertCorrupt(() -> file.read(last));
      assertThat(directory).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMergeWhoseOrderIsDamagedStoresNothing(FaultyDisk.Damage damage) {
    try (SegmentStore store = SegmentStore.open(volume(), BufferPool.COMMON);
        PartSorter spool = spool();
        PartSorter twin = spool(2, ROWS)) {
      // The parts' rows alternate, so the order has too many runs to stay on the heap.
      store.add(1, out -> spool.writeSegment(KeyRanges.ALL, out));
      store.add(2, out -> twin.writeSegment(KeyRanges.ALL, out));

      ChangeLog log =
          TestLayers.logOf(
              new PartRef(1, false, KeyRanges.ALL), new PartRef(2, false, KeyRanges.ALL));
      LayerMap.Gap all = new LayerMap.Gap(KeyRanges.ALL, 0, 2);
      TestLayers.follow(store);
      disk.damageScratchFiles(damage);
      assertCorrupt(() -> TestLayers.copy(store, store, log, all));
      assertThat(store.layers().partsOf(log.storage())).isEmpty();

      disk.heal();
      TestLayers.copy(store, store, log, all);
      assertThat(store.layers().partsOf(log.storage())).hasSize(1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLoadWhoseRunIsDamagedIsLost(FaultyDisk.Damage damage) {
    disk.damageScratchFiles(damage);
    assertCorrupt(
        () -> {
          try (PartSorter spool = spool()) {
            disk.heal();
            spool.writeSegment(KeyRanges.ALL, OutputStream.nullOutputStream());
          }
        });
  }

  @Test
  void aRunThatIsDamagedAfterItsBlockWasCheckedIsNotBelieved() {
    try (PartSorter spool = spool()) {
      DiskFile runs = disk.lastScratchFile();
      OutputStream damaging =
          new OutputStream() {
            @Override
            public void write(int value) {}

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              runs.write(100_000, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
            }
          };
      assertCorrupt(() -> spool.writeSegment(KeyRanges.ALL, damaging));
      assertCorrupt(spool::requireIntact);
    }
  }

  @Test
  void damageThatComesAndGoesDuringAShipmentIsNotShipped() throws IOException {
    try (PartSorter spool = spool()) {
      DiskFile runs = disk.lastScratchFile();
      ByteArrayOutputStream whole = new ByteArrayOutputStream();
      spool.writeSegment(KeyRanges.ALL, whole);
      // Among the coordinates, which the merge has read once when its first block goes out.
      int position = 400_000;
      ByteBuffer good = ByteBuffer.allocate(4);
      runs.read(position, good);
      ByteArrayOutputStream shipped =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
              super.write(bytes, offset, length);
              byte[] stored = size() > 2 * position ? good.array() : new byte[] {1, 2, 3, 4};
              assertThatCode(() -> runs.write(position, ByteBuffer.wrap(stored)))
                  .doesNotThrowAnyException();
            }
          };
      try {
        spool.writeSegment(KeyRanges.ALL, shipped);
        assertThat(Arrays.mismatch(shipped.toByteArray(), whole.toByteArray())).isEqualTo(-1);
      } catch (SqlException e) {
        assertThat(e.state()).isEqualTo(SqlState.DATA_CORRUPTED);
      }
    }
  }

  @Test
  void manyRunsGiveTheSegmentThatOneGives() {
    ByteArrayOutputStream ofOne = new ByteArrayOutputStream();
    ByteArrayOutputStream ofMany = new ByteArrayOutputStream();
    try (PartSorter one = spool();
        PartSorter many = spool(ROWS / 100)) {
      one.writeSegment(KeyRanges.ALL, ofOne);
      many.writeSegment(KeyRanges.ALL, ofMany);
    }
    assertThat(Arrays.mismatch(ofMany.toByteArray(), ofOne.toByteArray())).isEqualTo(-1);
  }

  private PartSorter spool() {
    return spool(ROWS);
  }

  private PartSorter spool(int rowsInARun) {
    return spool(1, rowsInARun);
  }

  private PartSorter spool(long part, int rowsInARun) {
    Random random = new Random(1);
    Object[] points = new Object[ROWS];
    Arrays.setAll(
        points,
        _ ->
            Geometries.factory(0)
                .createPoint(new Coordinate(random.nextDouble(), random.nextDouble())));
    PartSorter spool = new PartSorter(part, POINTS, volume(), new Sampler(1));
    Batch rows = new Batch(ROWS, List.of(new ObjectVector(points)));
    for (int from = 0; from < ROWS; from += rowsInARun) {
      spool.append(rows.slice(from, from + rowsInARun));
      spool.flush();
    }
    spool.finish();
    return spool;
  }

  private static void assertCorrupt(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DATA_CORRUPTED));
  }
}
