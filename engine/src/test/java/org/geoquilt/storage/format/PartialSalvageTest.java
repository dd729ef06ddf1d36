package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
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
    RandomRows rows = RandomRows.of(new Random(seed), 4_000, 0, true);
    long[] keys = rows.presences().stream().mapToLong(Presence::homeKey).sorted().toArray();
    place(rows, tile -> keys[tile * keys.length / (TILES + 1)]);
    for (int worker = 0; worker < 3; worker++) {
      spoil(worker, 100);
    }
    BlobPacking texts = descriptor(3).blobs().get(SegmentFields.objects(3));
    for (long block = 2; (block + 2) * Blocks.BLOCK_BYTES < texts.starts().greatest(); block++) {
      spoil(3, texts.offset() + block * Blocks.BLOCK_BYTES);
    }
    spoil(4, middleOfBlob(4, SegmentFields.objects(3)));

    assertThat(salvage(rows)).isEqualTo(assigned.get(3).union(assigned.get(4)));
  }
}
