package org.geoquilt.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test gives the ticks and the probes itself. */
class DiskCheckerTest {
  @TempDir Path directory;
  private final FaultyDisk files = new FaultyDisk();
  private final WatchedDisk disk = new WatchedDisk(files);
  private DiskChecker checker;
  private DiskHealth health = DiskHealth.SOUND;

  @BeforeEach
  void create() {
    checker = new DiskChecker(new Volume(disk, directory), latest -> health = latest);
  }

  @Test
  void aLateOperationStallsTheDiskBeforeItMakesItSick() throws InterruptedException {
    files.hangWrites();
    Thread probe = Thread.ofVirtual().start(checker::probe);
    TestCluster.await(() -> files.faults() > 0);
    tick(WatchedDisk.STALLED_TICKS - 1);
    assertThat(health).isEqualTo(DiskHealth.SOUND);
    tick(1);
    assertThat(health).isEqualTo(new DiskHealth(true, Optional.empty()));
    assertThat(disk.unlessHung(() -> CompletableFuture.completedFuture(1))).isOne();
    tick(WatchedDisk.HUNG_TICKS - WatchedDisk.STALLED_TICKS);
    assertThat(health.sickness()).contains(DiskHealth.HUNG);
    assertThatThrownBy(() -> disk.unlessHung(CompletableFuture::new)).hasMessage(DiskHealth.HUNG);

    files.heal();
    probe.join();
    tick(1);
    assertThat(health).isEqualTo(DiskHealth.SOUND);
  }

  @Test
  void aLongSyncIsNoSickness() throws IOException, InterruptedException {
    try (DiskFile file = disk.open(directory.resolve("large"), CREATE, WRITE)) {
      files.hangWrites();
      Thread sync = Thread.ofPlatform().start(new FutureTask<>(WatchedDisk.doing(file::sync)::run));
      TestCluster.await(() -> files.faults() > 0);
      tick(1000);
      assertThat(health).isEqualTo(DiskHealth.SOUND);
      files.heal();
      sync.join();
    }
  }

  @Test
  void aDiskIsSickOnlyIfItStaysFull() {
    for (int moment = 0; moment < 10; moment++) {
      files.failWrites("No space left on device");
      probe(DiskChecker.FAILED_PROBES - 1);
      assertThat(health).isEqualTo(DiskHealth.SOUND);
      files.heal();
      probe(1);
    }
    files.failWrites("No space left on device");
    probe(DiskChecker.FAILED_PROBES);
    assertThat(health.sickness()).contains("it cannot write to its disk: No space left on device");
    files.heal();
    probe(1);
    assertThat(health).isEqualTo(DiskHealth.SOUND);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aFileThatCouldNotBeDeletedGoesWhenItCan() throws IOException {
    Path stubborn = Files.createDirectory(directory.resolve("stubborn"));
    Path inside = Files.createFile(stubborn.resolve("inside"));
    disk.delete(stubborn);
    Files.delete(inside);
    probe(1);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void testDiskWithOnlyTheSparedRoomIsSick() {
    disk.spare(Long.MAX_VALUE / 2);
    probe(DiskChecker.FAILED_PROBES);
    assertThat(health.sickness()).isPresent();

    disk.spare(1);
    probe(1);
    assertThat(health).isEqualTo(DiskHealth.SOUND);
  }

  private void tick(int times) {
    IntStream.range(0, times).forEach(_ -> checker.tick());
  }

  private void probe(int times) {
    IntStream.range(0, times).forEach(_ -> checker.probe());
    checker.tick();
  }
}
