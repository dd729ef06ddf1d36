package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Five workers with files of one part, the means to damage them, and their salvage. */
abstract class DamagedReplicas {
  private static final List<PartRef> PART = List.of(new PartRef(1, false, KeyRanges.ALL));
  static final int WORKERS = 5;
  static final int TILES = 12;
  static final int SECTOR = 512;

  @TempDir Path directory;
  private final List<SegmentStore> stores = new ArrayList<>();
  final List<KeyRanges> assigned = new ArrayList<>();
  private final List<SegmentDescriptor> descriptors = new ArrayList<>();

  boolean withSectorChecksums = true;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", briefOrFull(1, 4)));
  }

  @AfterEach
  void close() {
    stores.forEach(SegmentStore::close);
  }

  RandomRows place(Random random, boolean onlyPoints) throws IOException {
    return place(random, RandomRows.of(random, onlyPoints ? 4_000 : 2_500, 0, onlyPoints));
  }

  RandomRows place(Random random, RandomRows rows) throws IOException {
    return place(rows, _ -> rows.presences().get(random.nextInt(rows.ids().length)).homeKey());
  }

  RandomRows place(RandomRows rows, IntToLongFunction cut) throws IOException {
    long[] cuts = IntStream.range(0, TILES + 1).mapToLong(cut).sorted().toArray();
    cuts[0] = 0;
    cuts[TILES] = Grid.KEY_LIMIT;
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.NONE));
    for (int tile = 0; tile < TILES; tile++) {
      for (int replica = 0; replica < 3 && cuts[tile] < cuts[tile + 1]; replica++) {
        int worker = (tile + replica) % WORKERS;
        assigned.set(worker, assigned.get(worker).union(KeyRanges.of(cuts[tile], cuts[tile + 1])));
      }
    }
    store(rows);
    return rows;
  }

  void store(RandomRows rows) throws IOException {
    for (int worker = 0; worker < WORKERS; worker++) {
      KeyRanges keys = assigned.get(worker);
      try (SegmentStore store = SegmentStore.open(directory.resolve("w" + worker))) {
        store.add(1, out -> rows.part(1).writeTo(keys, out));
      }

      if (!withSectorChecksums) {
        removeSectorChecksums(file(worker));
      }
      MemorySegment bytes = MemorySegment.ofArray(Files.readAllBytes(file(worker)));
      descriptors.add(SegmentDescriptor.of(new SegmentFile(bytes, "a replica").blocks()));
    }
  }

  /** Makes a file of one block look like one of release 0.3. */
  private static void removeSectorChecksums(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Blocks blocks = new SegmentFile(MemorySegment.ofArray(bytes), "a replica").blocks();
    int end = (int) blocks.checksumsStart();
    byte[] body = Arrays.copyOf(Arrays.copyOf(bytes, end), end + Long.BYTES);
    try (OutputStream out = Files.newOutputStream(file)) {
      out.write(body);
      BlockOutput.writeFooter(
          IntList.of(SectorChecksums.crc(body, 0, body.length)),
          blocks.descriptor(),
          body.length,
          out);
    }
  }

  /** With noise or with zeros. */
  void overwrite(int worker, long sector, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file(worker));
    byte[] noise = new byte[SECTOR];
    if (random.nextBoolean()) {
      random.nextBytes(noise);
    }
    System.arraycopy(noise, 0, bytes, (int) sector * SECTOR, SECTOR);
    Files.write(file(worker), bytes);
  }

  /** Each worker tries once. Checks what they then hold, and returns its keys. */
  KeyRanges salvage(RandomRows rows) {
    for (int worker = 0; worker < WORKERS; worker++) {
      stores.add(SegmentStore.open(directory.resolve("w" + worker)));
      stores.getLast().scrub(() -> {});
      assertThat(stores.getLast().held(List.of(ChangeLog.ofPending(PART))))
          .isEqualTo(KeyRanges.NONE);
    }
    KeyRanges held = KeyRanges.NONE;
    for (int worker = 0; worker < WORKERS; worker++) {
      SegmentStore store = stores.get(worker);
      var peers = stores.stream().filter(peer -> peer != store).map(SegmentStore::salvage).toList();
      store.salvage().recover(1, assigned.get(worker), peers);
      try (SegmentRefs refs = store.newRefs()) {
        refs.view(PART).rows().forEach(split -> rows.check(split.segment()));
      }
      held = held.union(store.held(List.of(ChangeLog.ofPending(PART))));
    }
    return held;
  }

  Path file(int worker) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("w" + worker))) {
      return files.findAny().orElseThrow();
    }
  }

  SegmentDescriptor descriptor(int worker) {
    return descriptors.get(worker);
  }

  long middleOfBlob(int worker, int field) throws IOException {
    BlobPacking blob = descriptor(worker).blobs().get(field);
    return blob.offset() + blob.starts().greatest() / 2;
  }

  void spoil(int worker, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(file(worker));
    bytes[(int) position]++;
    Files.write(file(worker), bytes);
  }
}
