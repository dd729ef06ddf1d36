package org.geoquilt.bench.atlas;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AtlasTest {
  private final Atlas atlas = new Atlas(0.00025, 7);

  /** The digests are of the output of the generator with which the expected answers were made. */
  @ParameterizedTest
  @CsvSource({
    "RESERVES, 0, 48d08f595453029c",
    "RESERVES, 1, 0dcd4e1af67697b6",
    "BURNS, 1, 2338e5bd6f118d0a",
    "PARCELS, 1, 8094d683ce56d6b0",
    "PARCELS, 2, cc138fa80bcde7f2",
    "SIGHTINGS, 1, 058b2c0f0656f6f4"
  })
  void rowsNeverChange(AtlasTable table, int part, String digest) throws IOException {
    var out = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    atlas.writeCsv(table, part, 3, out, _ -> {});
    assertThat(out.hash().toString()).startsWith(digest);
  }

  @Test
  void geometriesAreValid() {
    for (AtlasTable table : AtlasTable.values()) {
      assertThat(LongStream.range(0, 20).mapToObj(id -> atlas.geometry(table, id).orElseThrow()))
          .allMatch(geometry -> geometry.isValid() && geometry.getSRID() == 4326);
    }
  }
}
