package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.SegmentStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every copy of a value lies in a bad block, and only its sector or a vote can tell that it is
 * right.
 */
class SectorSalvageTest extends DamagedReplicas {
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

  /** The bad sectors alternate too often for a splice, and two copies cannot vote. */
  @Test
  void testScrubGivesFilesOfEarlierReleasesTheirSectorChecksums() throws IOException {
    withSectorChecksums = false;
    Random random = new Random(1);
    RandomRows rows = RandomRows.of(random, 100, 0, true);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 0; worker < WORKERS; worker++) {
      try (SegmentStore store = SegmentStore.open(directory.resolve("w" + worker))) {
        store.scrub(() -> {});
        Path rewritten = file(worker);
        store.scrub(() -> {});
        assertThat(directory.resolve("w" + worker).toFile().listFiles())
            .containsExactly(rewritten.toFile());
      }
    }
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    rows.part(1).writeTo(KeyRanges.ALL, expected);
    assertThat(file(0)).hasBinaryContent(expected.toByteArray());

    for (int worker = 0; worker < 3; worker++) {
      Files.delete(file(worker));
    }
    for (int sector = 0; sector < 30; sector++) {
      overwrite(3 + sector % 2, sector, random);
    }
    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void testScrubDoesNotBringBackAFileThatWentMeanwhile() throws IOException {
    withSectorChecksums = false;
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(RandomRows.of(new Random(1), 100, 0, true));

    try (SegmentStore store = SegmentStore.open(directory.resolve("w0"))) {
      store.scrub(() -> store.discard(1, 0));

      assertThat(directory.resolve("w0")).isEmptyDirectory();
    }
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
  @ValueSource(ints = {1, 8})
  void testTwoEqualFilesWithoutChecksumsOfSectorsAreSpliced(int sectors) throws IOException {
    withSectorChecksums = false;
    Random random = new Random(1);
    RandomRows rows = RandomRows.of(random, 100, 0, true);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 0; worker < 3; worker++) {
      Files.delete(file(worker));
    }
    for (int sector = 0; sector < 2 * sectors; sector++) {
      overwrite(3 + sector / sectors, sector + sector / sectors, random);
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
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
