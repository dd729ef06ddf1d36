package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Five workers hold three replicas of each tile, so no two files are equal. All go bad. */
class RandomSalvageTest extends DamagedReplicas {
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
  @Tag("slow")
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

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverLongValuesLoseWhatComesBackIsRight(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = RandomRows.ofLongValues(random, 3);
    List<Fragment> fragments = rows.presences().getFirst().fragments();
    place(rows, tile -> fragments.get(tile * fragments.size() / (TILES + 1)).cell().firstKey());
    for (int worker = 0; worker < WORKERS; worker++) {
      BlobPacking blob = descriptor(worker).blobs().get(SegmentFields.FRAGMENTS);
      long first = Math.ceilDiv(blob.offset(), SECTOR);
      long end = (blob.offset() + blob.starts().greatest()) / SECTOR;
      for (int bad = random.nextInt(1, 30); bad > 0; bad--) {
        overwrite(worker, first + random.nextInt((int) (end - first)), random);
      }
    }

    salvage(rows);
  }

  /** The first has lost ids and the next two places, so no file shows both for their rows. */
  @ParameterizedTest
  @MethodSource("seeds")
  @Tag("slow")
  void testRowsAreMatchedByPosition(int seed) throws IOException {
    RandomRows rows = RandomRows.of(new Random(seed), 30_000, 0, true);
    long[] keys = rows.presences().stream().mapToLong(Presence::homeKey).sorted().toArray();
    place(rows, tile -> keys[tile * keys.length / (TILES + 1)]);
    for (int worker = 0; worker < WORKERS; worker++) {
      int field = worker == 0 ? SegmentFields.ROW_ID : SegmentFields.MIN_Y;
      spoil(
          worker,
          worker < 3
              ? descriptor(worker).numbers().get(field).offset()
              : middleOfBlob(worker, SegmentFields.objects(3)));
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  /** As in a cluster of three workers. */
  @Test
  void testEqualFileWithoutItsFooterGivesItsSoundBlocks() throws IOException {
    RandomRows rows = RandomRows.of(new Random(1), 4_000, 0, true);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 1; worker < WORKERS; worker++) {
      spoil(worker, 100);
    }
    byte[] first = Files.readAllBytes(file(0));
    Files.write(file(0), Arrays.copyOf(first, first.length / 2));

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }
}
