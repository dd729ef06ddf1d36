package org.geoquilt.storage.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.node.Directories;
import org.geoquilt.node.StoredRelease;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.store.SegmentMigration.Expectation;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.RunHeap;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The segments that one worker of release 0.1 wrote. */
class SegmentMigrationTest {
  private static final UUID CLUSTER = new UUID(1, 2);

  @TempDir private Path directory;
  private Path old;

  @BeforeEach
  void unpack() throws IOException {
    old = StoredRelease.FIRST.unpackInto(directory).resolve("worker-4/segments");
  }

  private Path copyOfOld(String name) throws IOException {
    Directories.copy(old, directory.resolve(name));
    return directory.resolve(name);
  }

  private static void migrate(Volume segments, Map<Long, Expectation> parts) {
    new SegmentMigration(segments, CLUSTER, parts).run();
  }

  @Test
  @Tag("slow")
  void itMayBeKilledAtEveryStep() throws IOException {
    Path done = copyOfOld("done");
    migrate(Volume.of(done), Map.of());
    try (SegmentStore store = SegmentStore.open(Volume.of(done), CLUSTER)) {
      assertThat(store.unreadable()).isZero();
    }

    // A file is written in part, written whole, or has taken the old one's place.
    Path killed = copyOfOld("killed");
    for (Path file : Directories.list(done, "*")) {
      byte[] bytes = Files.readAllBytes(file);
      String name = file.getFileName().toString();
      for (int written : new int[] {bytes.length / 2, bytes.length}) {
        Files.write(
            killed.resolve(name.replace(".segment", ".partial")), Arrays.copyOf(bytes, written));
        requireResumable(killed, done);
      }
      Files.move(
          killed.resolve(name.replace(".segment", ".partial")), killed.resolve(name), ATOMIC_MOVE);
      requireResumable(killed, done);
    }
  }

  private void requireResumable(Path killed, Path done) throws IOException {
    Path resumed = Files.createTempDirectory(directory, "resumed");
    Directories.copy(killed, resumed);
    migrate(Volume.of(resumed), Map.of());
    assertThat(Directories.contents(resumed)).isEqualTo(Directories.contents(done));
  }

  @Test
  void theFilesOfSeveralReplicasAgree() throws IOException {
    Directories.copy(directory.resolve("worker-1/segments"), old);
    Directories.copy(directory.resolve("worker-2/segments"), old);
    migrate(Volume.of(old), Map.of());
    assertThat(Directories.list(old, "*.stray")).isEmpty();
  }

  @Test
  void twoFilesThatContradictEachOtherAreBothSetAside() throws IOException {
    // The same ids, types and number of rows as the notes of part 39.
    Path foreign = old.resolve("39-foreign.segment");
    List<Type> types = List.of(Type.INTEGER, Type.TEXT);
    PartIdentity part = new PartIdentity(CLUSTER, 39, LegacyFormat.nonce(39));
    try (PartSorter spool =
            new PartSorter(
                part,
                new SegmentSchema(types, -1),
                Volume.of(directory),
                RunHeap.NONE,
                () -> new Sampler(1));
        OutputStream out = Files.newOutputStream(foreign)) {
      spool.append(
          Batch.ofRows(
              types,
              List.of(
                  new Object[] {1L, "one"}, new Object[] {2L, "two"}, new Object[] {3L, "drei"})));
      spool.writeSegment(spool.finish().footprint(), out);
    }
    migrate(Volume.of(old), Map.of());
    assertThat(Directories.list(old, "39-*.stray")).hasSize(2);

    // As after a kill between the two renames.
    Files.move(old.resolve("39-foreign.stray"), foreign);
    migrate(Volume.of(old), Map.of());
    assertThat(Directories.list(old, "*.stray")).hasSize(2);
  }

  @Test
  void aFileThatIsDamagedOrContradictsTheCatalogStaysAsItIs() throws IOException {
    Path damaged = Directories.list(old, "35-*").getFirst();
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);
    Path segments = copyOfOld("segments");
    SegmentSchema notes = new SegmentSchema(List.of(Type.INTEGER, Type.TEXT), -1);
    KeyRanges placeless = KeyRanges.of(0, 256);

    SegmentSchema shapes = new SegmentSchema(List.of(Type.INTEGER, Type.GEOMETRY), 1);
    Box small = new Box(0, 0, 1, 1);

    // Part 39 has three notes, and part 42 as many other rows. Part 23 has a larger shape.
    migrate(
        Volume.of(segments),
        Map.of(
            23L,
            new Expectation(shapes, KeyRanges.ALL, 1, small),
            39L,
            new Expectation(notes, placeless, 2, small),
            42L,
            new Expectation(notes, placeless, 3, small)));

    assertThat(
            Maps.difference(Directories.contents(segments), Directories.contents(old))
                .entriesInCommon()
                .keySet())
        .map(name -> name.substring(0, 2))
        .containsExactly("23", "35", "39", "42");
  }

  @Test
  void aFailedReadStopsItAndSkipsNoFile() throws IOException {
    WatchedDisk failing =
        new WatchedDisk(
            (path, options) -> {
              DiskFile closed = Volume.of(old).disk().open(path, options);
              closed.close();
              return closed;
            });
    assertThatThrownBy(() -> migrate(new Volume(failing, old), Map.of()))
        .hasMessageContaining("could not upgrade");
    migrate(Volume.of(old), Map.of());
    try (SegmentStore store = SegmentStore.open(Volume.of(old), CLUSTER)) {
      assertThat(store.unreadable()).isZero();
    }
  }
}
