package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Five workers hold three replicas of each tile, so no two files are equal. All go bad. */
class RandomSalvageTest {
  private static final List<PartRef> PART = List.of(new PartRef(1, false, KeyRanges.ALL));
  private static final int WORKERS = 5;
  private static final int TILES = 12;
  private static final int SECTOR = 512;

  @TempDir Path directory;
  private final List<SegmentStore> stores = new ArrayList<>();
  private final List<KeyRanges> assigned = new ArrayList<>();
  private boolean withSectorChecksums = true;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @AfterEach
  void close() {
    stores.forEach(SegmentStore::close);
  }

  /** Two lose the block with their ids and places, and the others one each in another blob. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyRowComesBackIfEachValueHasAGoodCopy(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = place(random, seed % 2 == 0);
    List<Integer> workers = new ArrayList<>(IntStream.range(0, WORKERS).boxed().toList());
    Collections.shuffle(workers, random);
    spoil(workers.get(0), 100);
    spoil(workers.get(1), 0);
    // The long texts, far enough from the first block.
    spoil(workers.get(2), middleOfBlob(workers.get(2), SegmentFields.objects(3)));
    spoil(workers.get(3), middleOfBlob(workers.get(3), SegmentFields.objects(3)));
    // The last block has the keys of the runs.
    spoil(workers.get(4), descriptor(workers.get(4)).runKeys().offset());

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void giantsAreMadeOfTheFragmentsOfSeveralFiles(int seed) throws IOException {
    RandomRows rows = place(new Random(seed), false);
    int[] fields = {
      SegmentFields.FRAGMENTS,
      SegmentFields.FRAGMENTS,
      SegmentFields.SHAPE,
      SegmentFields.SHAPE,
      SegmentFields.objects(3)
    };
    for (int worker = 0; worker < WORKERS; worker++) {
      spoil(worker, middleOfBlob(worker, fields[worker]));
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverIsLostWhatComesBackIsRight(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = place(random, seed % 2 == 0);
    for (int worker = 0; worker < WORKERS; worker++) {
      for (int bad = random.nextInt(1, 5); bad > 0; bad--) {
        spoil(worker, (long) (Math.pow(random.nextDouble(), 2) * Files.size(file(worker))));
      }
    }

    salvage(rows);
  }

  /** Each file is one block, so every copy of every value lies in a bad one. */
  @ParameterizedTest
  @MethodSource("seeds")
  void badBlocksOutvoteEachOthersDamage(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = place(random, RandomRows.of(random, 100, 0, true));
    int[] fields = {
      SegmentFields.ROW_ID, SegmentFields.MIN_X, SegmentFields.MIN_Y, SegmentFields.values(1)
    };
    for (int worker = 0; worker < fields.length; worker++) {
      spoil(worker, descriptor(worker).numbers().get(fields[worker]).offset() + random.nextInt(8));
    }
    spoil(4, middleOfBlob(4, SegmentFields.objects(3)));

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  /** The tiles that the first file has are left with two votes for each value. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theChecksumsSettleATiedVote(int seed) throws IOException {
    assertThat(salvageBesideHalfAFile(seed, 1)).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void aFileWithoutItsFooterSettlesManyTies() throws IOException {
    assertThat(salvageBesideHalfAFile(0, 48))
        .as("the keys that came back")
        .isEqualTo(KeyRanges.ALL);
  }

  /** Whole sectors, so of several fields, and of the ids too. No vote could settle these. */
  @ParameterizedTest
  @MethodSource("seeds")
  void twoCopiesMendEachOthersBadSectors(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = RandomRows.of(random, 600, 0, seed % 2 == 0);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 0; worker < 3; worker++) {
      Files.delete(file(worker));
    }
    // Alternate sectors of the ids in one, and of a column in both.
    long places = descriptor(3).numbers().get(SegmentFields.MIN_X).offset();
    long values = descriptor(3).numbers().get(SegmentFields.values(1)).offset() / SECTOR;
    for (int sector = 0; sector < places / SECTOR; sector += 2) {
      overwrite(3, sector, random);
    }
    for (long sector = values; sector < values + 8; sector++) {
      overwrite(3 + (int) sector % 2, sector, random);
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  /** As in a cluster of three workers. */
  @Test
  void anEqualFileWithoutItsFooterGivesItsSoundSectors() throws IOException {
    Random random = new Random(1);
    RandomRows rows = RandomRows.of(random, 600, 0, true);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    long lost = descriptor(0).numbers().get(SegmentFields.MIN_X).offset() / SECTOR + 1;
    for (int worker = 1; worker < WORKERS; worker++) {
      overwrite(worker, lost, random);
    }
    overwrite(0, lost + 1, random);
    byte[] first = Files.readAllBytes(file(0));
    Files.write(file(0), Arrays.copyOf(first, first.length / 2));

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverSectorsAreLostWhatComesBackIsRight(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = place(random, RandomRows.of(random, 300, 0, seed % 2 == 0));
    for (int worker = 0; worker < WORKERS; worker++) {
      for (int bad = random.nextInt(1, 12); bad > 0; bad--) {
        long sectors = Files.size(file(worker)) / SECTOR;
        overwrite(worker, (long) (Math.pow(random.nextDouble(), 3) * sectors), random);
      }
    }

    salvage(rows);
  }

  @Test
  void filesOfEarlierBuildsVoteWithoutChecksumsOfSectors() throws IOException {
    withSectorChecksums = false;

    assertThat(salvageBesideHalfAFile(0, 48)).isEqualTo(KeyRanges.ALL);
  }

  /** Each of the others is one block, and has so many bad bytes in a field of its own. */
  private KeyRanges salvageBesideHalfAFile(int seed, int badBytes) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = place(random, RandomRows.of(random, 100, 0, true));
    byte[] first = Files.readAllBytes(file(0));
    Files.write(file(0), Arrays.copyOf(first, first.length / 2));
    for (int worker = 1; worker < WORKERS; worker++) {
      int field = worker % 2 == 0 ? SegmentFields.values(1) : SegmentFields.MIN_Y;
      long start = descriptor(worker).numbers().get(field).offset();
      for (int bad = 0; bad < badBytes; bad++) {
        spoil(worker, start + 64 + bad);
      }
    }
    return salvage(rows);
  }

  private RandomRows place(Random random, boolean onlyPoints) throws IOException {
    return place(random, RandomRows.of(random, onlyPoints ? 4_000 : 2_500, 0, onlyPoints));
  }

  private RandomRows place(Random random, RandomRows rows) throws IOException {
    long[] cuts =
        IntStream.range(0, TILES + 1)
            .mapToLong(_ -> rows.presences().get(random.nextInt(rows.ids().length)).homeKey())
            .sorted()
            .toArray();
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

  private void store(RandomRows rows) throws IOException {
    for (int worker = 0; worker < WORKERS; worker++) {
      KeyRanges keys = assigned.get(worker);
      try (SegmentStore store = SegmentStore.open(directory.resolve("w" + worker))) {
        store.add(1, out -> rows.part(1).writeTo(keys, out));
      }
      if (!withSectorChecksums) {
        removeSectorChecksums(file(worker));
      }
    }
  }

  /** For a file of one block. */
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
  private void overwrite(int worker, long sector, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file(worker));
    byte[] noise = new byte[SECTOR];
    if (random.nextBoolean()) {
      random.nextBytes(noise);
    }
    System.arraycopy(noise, 0, bytes, (int) sector * SECTOR, SECTOR);
    Files.write(file(worker), bytes);
  }

  /** Each worker tries once. Checks what they then hold, and returns its keys. */
  private KeyRanges salvage(RandomRows rows) {
    for (int worker = 0; worker < WORKERS; worker++) {
      stores.add(SegmentStore.open(directory.resolve("w" + worker)));
      stores.getLast().scrub(() -> {});
      assertThat(stores.getLast().held(PART)).isEqualTo(KeyRanges.NONE);
    }
    KeyRanges held = KeyRanges.NONE;
    for (int worker = 0; worker < WORKERS; worker++) {
      SegmentStore store = stores.get(worker);
      var peers = stores.stream().filter(peer -> peer != store).map(SegmentStore::salvage).toList();
      store.salvage().recover(1, assigned.get(worker), peers);
      try (SegmentRefs refs = store.newRefs()) {
        refs.view(PART).rows().forEach(split -> rows.check(split.segment()));
      }
      held = held.union(store.held(PART));
    }
    return held;
  }

  private Path file(int worker) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("w" + worker))) {
      return files.findAny().orElseThrow();
    }
  }

  private SegmentDescriptor descriptor(int worker) throws IOException {
    MemorySegment bytes = MemorySegment.ofArray(Files.readAllBytes(file(worker)));
    return SegmentDescriptor.of(new SegmentFile(bytes, "a replica").blocks());
  }

  private long middleOfBlob(int worker, int field) throws IOException {
    BlobPacking blob = descriptor(worker).blobs().get(field);
    return blob.offset() + blob.starts().greatest() / 2;
  }

  private void spoil(int worker, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(file(worker));
    bytes[(int) position]++;
    Files.write(file(worker), bytes);
  }
}
