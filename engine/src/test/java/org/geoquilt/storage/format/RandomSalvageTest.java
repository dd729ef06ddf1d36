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
import org.geoquilt.geometry.KeyRanges;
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
}
