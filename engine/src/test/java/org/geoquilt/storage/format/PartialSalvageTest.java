package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Random;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Some tiles are lost for good, and all the others must come back. */
class PartialSalvageTest extends DamagedReplicas {
  /**
   * The first three lose their ids and places, and so all the tiles that only they have. The fourth
   * loses its texts, and must find them in those files, between the lost tiles.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void testRowsBetweenLostTilesAreMatchedByTheKeysOfRuns(int seed) throws IOException {
    assertThat(salvageAfter(seed, this::loseBlock))
        .isEqualTo(assigned.get(3).union(assigned.get(4)));
  }

  /** All three files of the first tile begin with its rows, and so lose the same sector of ids. */
  @ParameterizedTest
  @MethodSource("seeds")
  void testOneBadByteInEachOfThoseBlocksSpoilsOnlyTheFirstTile(int seed) throws IOException {
    KeyRanges salvaged = salvageAfter(seed, this::spoil);

    KeyRanges laterTiles = KeyRanges.of(assigned.get(3).firstKey(0), Grid.KEY_LIMIT);
    assertThat(laterTiles.minus(salvaged)).isEqualTo(KeyRanges.NONE);
  }

  private interface Damage {
    void at(int worker, long position) throws IOException;
  }

  private void loseBlock(int worker, long position) throws IOException {
    byte[] bytes = Files.readAllBytes(file(worker));
    int start = (int) position / Blocks.BLOCK_BYTES * Blocks.BLOCK_BYTES;
    Arrays.fill(bytes, start, start + Blocks.BLOCK_BYTES, (byte) 0);
    Files.write(file(worker), bytes);
  }

  private KeyRanges salvageAfter(int seed, Damage damage) throws IOException {
    RandomRows rows = RandomRows.of(new Random(seed), 4_000, 0, true);
    long[] keys = rows.presences().stream().mapToLong(Presence::homeKey).sorted().toArray();
    place(rows, tile -> keys[tile * keys.length / (TILES + 1)]);
    for (int worker = 0; worker < 3; worker++) {
      damage.at(worker, 100);
    }
    BlobPacking texts = descriptor(3).blobs().get(SegmentFields.objects(3));
    for (long block = 2; (block + 2) * Blocks.BLOCK_BYTES < texts.starts().greatest(); block++) {
      damage.at(3, texts.offset() + block * Blocks.BLOCK_BYTES);
    }
    damage.at(4, middleOfBlob(4, SegmentFields.objects(3)));

    return salvage(rows);
  }
}
