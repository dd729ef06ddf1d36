package org.geoquilt.storage.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.geoquilt.storage.buffer.BlockSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What can be read of a bad block. */
class SoundSectorsTest {
  @ParameterizedTest
  @CsvSource({
    "1536, 512",
    "2048, 512",
    "2056, 512",
    "65536, 512",
    "8388608, 512",
    "8388616, 1024",
    "17000000, 2048"
  })
  void onlyTheBadSectorIsLost(int length, int sector) throws IOException {
    byte[] sound = file(length, 1);
    byte[] bytes = sound.clone();
    int last = (length - 1) / sector * sector;
    bytes[last - 1]++;
    Blocks blocks = damaged(bytes);

    assertThat(blocks.bytes(0, last - sector)).isEqualTo(Arrays.copyOf(sound, last - sector));
    assertThat(blocks.bytes(last, length)).isEqualTo(Arrays.copyOfRange(sound, last, length));
    assertThatThrownBy(() -> blocks.bytes(last - sector - 1, last - sector + 1))
        .hasMessageContaining("fails its checksum");
  }

  @Test
  void anotherFilesTableVouchesForNothing() throws IOException {
    byte[] bytes = file(2048, 1);
    System.arraycopy(file(2048, 2), 0, bytes, 0, (int) damaged(bytes).bodyBytes());

    assertThatThrownBy(() -> damaged(bytes).bytes(8, 16))
        .hasMessageContaining("fails its checksum");
  }

  private static Blocks damaged(byte[] bytes) {
    return Blocks.ofDamaged(new BlockSource.InMemory(MemorySegment.ofArray(bytes)), "a file");
  }

  private static byte[] file(int length, int seed) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    BlockOutput out = new BlockOutput(file, () -> {});
    byte[] content = new byte[length - Long.BYTES];
    new Random(seed).nextBytes(content);
    out.write(MemorySegment.ofArray(content));
    out.finish(new byte[] {(byte) seed});
    return file.toByteArray();
  }
}
