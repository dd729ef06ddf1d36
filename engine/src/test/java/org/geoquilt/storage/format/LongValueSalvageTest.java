package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that lie in many sectors, and that every replica has damaged. */
class LongValueSalvageTest extends DamagedReplicas {
  private static final List<Integer> LONG_FIELDS =
      List.of(SegmentFields.SHAPE, SegmentFields.FRAGMENTS, SegmentFields.objects(3));

  /** The two that are left are equal, and take turns in losing the sectors of every long value. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aLongValueIsMadeOfTheSoundSectorsOfTwoCopies(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = RandomRows.ofLongValues(random, 3);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 0; worker < 3; worker++) {
      Files.delete(file(worker));
    }
    for (int field : LONG_FIELDS) {
      for (long sector : sectorsOfBlob(3, field)) {
        overwrite(3 + (int) sector % 2, sector, random);
      }
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void evenIfOneHasLostWhereItBegins() throws IOException {
    Random random = new Random(0);
    RandomRows rows = RandomRows.ofLongValues(random, 3);
    assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
    store(rows);
    for (int worker = 0; worker < 3; worker++) {
      Files.delete(file(worker));
    }
    long starts = descriptor(3).blobs().get(SegmentFields.SHAPE).starts().offset();
    overwrite(3, starts / SECTOR, random);
    overwrite(4, middleOfBlob(4, SegmentFields.SHAPE) / SECTOR, random);

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  /** Each file covers other keys, and loses a sector of each long value. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andOfUnequalOnes(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = placeLongValues(random, 1);
    for (int worker = 0; worker < WORKERS; worker++) {
      for (int field : LONG_FIELDS) {
        List<Long> sectors = sectorsOfBlob(worker, field);
        if (!sectors.isEmpty()) {
          overwrite(worker, sectors.get(sectors.size() * (worker + 1) / 7), random);
        }
      }
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverLongValuesLoseWhatComesBackIsRight(int seed) throws IOException {
    Random random = new Random(seed);
    RandomRows rows = placeLongValues(random, 3);
    for (int worker = 0; worker < WORKERS; worker++) {
      List<Long> sectors = sectorsOfBlob(worker, SegmentFields.FRAGMENTS);
      for (int bad = random.nextInt(1, 30); bad > 0; bad--) {
        overwrite(worker, sectors.get(random.nextInt(sectors.size())), random);
      }
    }

    salvage(rows);
  }

  /** No sector's checksum helps, since all have damage in the same one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theBytesOfALongValueVote(boolean inEqualFiles) throws IOException {
    RandomRows rows = RandomRows.ofLongValues(new Random(0), 1);
    if (inEqualFiles) {
      assigned.addAll(Collections.nCopies(WORKERS, KeyRanges.ALL));
      store(rows);
    } else {
      rows = placeLongValues(new Random(0), 1);
    }
    for (int worker = 0; worker < WORKERS; worker++) {
      int field = inEqualFiles ? SegmentFields.FRAGMENTS : SegmentFields.objects(3);
      spoil(worker, middleOfBlob(worker, field) + worker);
    }

    assertThat(salvage(rows)).isEqualTo(KeyRanges.ALL);
  }

  private RandomRows placeLongValues(Random random, int count) throws IOException {
    RandomRows rows = RandomRows.ofLongValues(random, count);
    List<Fragment> fragments = rows.presences().getFirst().fragments();
    return place(
        rows, tile -> fragments.get(tile * fragments.size() / (TILES + 1)).cell().firstKey());
  }

  /** Those that hold nothing else. */
  private List<Long> sectorsOfBlob(int worker, int field) throws IOException {
    BlobPacking blob = descriptor(worker).blobs().get(field);
    return LongStream.range(
            Math.ceilDiv(blob.offset(), SECTOR),
            (blob.offset() + blob.starts().greatest()) / SECTOR)
        .boxed()
        .toList();
  }
}
