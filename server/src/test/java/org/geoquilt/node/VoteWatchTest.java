package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VoteWatchTest {
  private static final long PATIENCE = VoteWatch.PATIENCE.toSeconds();

  private long applied = 1;
  private long synced = 1;
  private boolean diskWorks = true;
  private long now;
  private final VoteWatch watch = new VoteWatch(() -> applied, id -> synced >= id, this::write, 0);

  private void write() {
    applied++;
    synced = diskWorks ? applied : synced;
  }

  private Optional<String> aSecondLater() {
    now += Duration.ofSeconds(1).toNanos();
    return watch.check(now);
  }

  @Test
  void aCoordinatorIsSickWhileTheOthersCommitWithoutItsDisk() {
    diskWorks = false;
    write();
    for (int second = 0; second <= PATIENCE; second++) {
      assertThat(aSecondLater()).isEmpty();
    }
    assertThat(aSecondLater()).contains(VoteWatch.SICKNESS);

    synced = applied;
    assertThat(aSecondLater()).isEmpty();
  }

  @Test
  void neitherLaggingALittleNorHavingHadNothingToSyncIsSickness() {
    for (int second = 0; second < 3 * PATIENCE; second++) {
      synced = applied++;
      assertThat(aSecondLater()).isEmpty();
    }
    synced = 0;
    for (int second = 0; second < 3 * PATIENCE; second++) {
      assertThat(aSecondLater()).isEmpty();
    }
  }
}
