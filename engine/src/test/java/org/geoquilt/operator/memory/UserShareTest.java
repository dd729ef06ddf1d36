package org.geoquilt.operator.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.geoquilt.storage.disk.ScratchFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More queries get a user no more, and cost another user nothing. */
class UserShareTest {
  private static final int MIB = 1 << 20;
  private static final Quota QUOTA = new Quota(10 * MIB, 3 * MIB);

  @TempDir Path directory;

  @Test
  void memoryIsCountedOverAllOfAUsersQueries() {
    MemoryBudget node = MemoryBudget.ofNode(100 * MIB, directory);
    try (MemoryReservation second = node.forQuery("ann", QUOTA).reserve("a sort");
        MemoryReservation others = node.forQuery("bob", QUOTA).reserve("a sort")) {
      try (MemoryReservation first = node.forQuery("ann", QUOTA).reserve("a sort")) {
        first.resize(6 * MIB);
        assertThatThrownBy(() -> second.resize(6 * MIB))
            .hasMessageContaining("geoquilt.memory_limit");
        others.resize(6 * MIB);
      }
      second.resize(6 * MIB);
    }
  }

  @Test
  void soAreScratchFilesUntilTheyAreClosed() {
    MemoryBudget node = MemoryBudget.ofNode(100 * MIB, directory);
    byte[] entry = new byte[2 * MIB];
    try (ScratchFile second = node.forQuery("ann", QUOTA).newScratchFile();
        ScratchFile others = node.forQuery("bob", QUOTA).newScratchFile()) {
      try (ScratchFile first = node.forQuery("ann", QUOTA).newScratchFile()) {
        first.append(entry);
        assertThatThrownBy(() -> second.append(entry)).hasMessageContaining("temp_file_limit");
        others.append(entry);
      }
      second.append(entry);
    }
  }

  /** The sizes are only announced, and nothing is written. */
  @Test
  void testOnlyAQueryBesideOthersFilesIsCrowdedOut() {
    MemoryBudget node = MemoryBudget.ofNode(100 * MIB, directory);
    long free = directory.toFile().getUsableSpace();
    MemoryBudget first = node.forQuery("ann", Quota.UNLIMITED);
    MemoryBudget second = node.forQuery("ann", Quota.UNLIMITED);
    first.resizeFiles(free / 10);
    assertThatThrownBy(() -> first.resizeFiles(10 * free)).hasMessageContaining("half of the free");
    assertThatThrownBy(() -> second.resizeFiles(10 * free))
        .hasMessageContaining("half of the free");
    assertThat(first.wasCrowdedOut()).isFalse();
    assertThat(second.wasCrowdedOut()).isTrue();
  }
}
