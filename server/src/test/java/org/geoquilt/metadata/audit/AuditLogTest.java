package org.geoquilt.metadata.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.storage.disk.Volume;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that archiving keeps every audit record once, and that the log is bounded. */
class AuditLogTest {
  private final MemoryEnsemble ensemble = new MemoryEnsemble();
  private final CatalogEntries entries = new CatalogEntries(ensemble.connect());
  private final AuditLog log = new Catalog(ensemble.connect()).audit();

  @TempDir Path directory;

  private static AuditEvent event(AuditEvent.Kind kind, String object, String detail) {
    return AuditEvent.of(kind, "ann", "ann", "ACTION", object, detail);
  }

  private void store(List<AuditEvent> events) {
    assertThat(entries.apply(AuditLog.store(events))).isTrue();
  }

  private long total() {
    return log.all().stream().mapToLong(AuditEvent::times).sum();
  }

  private List<AuditEvent> recovered(byte[] file) throws IOException {
    Files.write(directory.resolve("audit-spool"), file);
    AuditWriter writer = new AuditWriter(new CatalogEntries(unreachable()));
    var _ = new AuditSpool(Volume.of(directory), writer);
    return writer.pending();
  }

  private static MetadataStore unreachable() {
    return Reflection.newProxy(
        MetadataStore.class,
        (_, _, _) -> {
          throw new SqlException(SqlState.UNAVAILABLE, "no coordinator answers");
        });
  }

  @Test
  void testSpoolIsBelievedOnlyIfItIsSound() throws IOException {
    List<AuditEvent> events = List.of(event(AuditEvent.Kind.RIGHTS, "nests", "granted"));
    AuditWriter writer = new AuditWriter(new CatalogEntries(unreachable()));
    AuditSpool spool = new AuditSpool(Volume.of(directory), writer);
    var _ = writer.add(events.getFirst());
    Path file = directory.resolve("audit-spool");
    while (!Files.exists(file)) {
      spool.update();
    }
    byte[] sound = Files.readAllBytes(file);

    assertThat(recovered(sound)).map(AuditEvent::object).containsExactly("nests");
    assertThat(recovered(AuditLog.page(events).toByteArray()))
        .as("as release 0.5 wrote it")
        .map(AuditEvent::object)
        .containsExactly("nests");
    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThat(recovered(damaged)).as("bit %d", bit).isEmpty();
      assertThat(directory.resolve("audit-spool.corrupt")).hasBinaryContent(damaged);
    }
  }

  @Test
  void testArchivingFoldsWritesAndLosesNone() {
    for (int load = 1; load <= 2000; load++) {
      store(List.of(event(AuditEvent.Kind.DATA, "t" + load % 2, "")));
      if (load % 700 == 0) {
        log.archive();
        assertThat(total()).isEqualTo(load);
      }
    }
    assertThat(total()).isEqualTo(2000);
    // The hour may turn during the test.
    assertThat(log.all()).hasSizeBetween(2, 4);
  }

  @Test
  void testFloodDisplacesOnlyOldestOfItsKind() {
    store(List.of(event(AuditEvent.Kind.RIGHTS, "granted", "")));
    for (int change = 0; change < 3000; change++) {
      store(List.of(event(AuditEvent.Kind.SCHEMA, "t" + change, "x".repeat(900))));
      if (change % 500 == 499) {
        log.archive();
      }
    }
    assertThat(log.all().stream().map(AuditEvent::object))
        .hasSizeBetween(1000, 1200)
        .contains("granted", "t2999")
        .doesNotContain("t0");
  }

  @Test
  void testFloodDisplacesNoOtherUserOrAction() {
    store(
        List.of(
            AuditEvent.of(AuditEvent.Kind.SCHEMA, "boss", "boss", "ACTION", "ledger", ""),
            AuditEvent.of(AuditEvent.Kind.SCHEMA, "ann", "ann", "DROP TABLE", "evidence", "")));
    log.archive();
    for (int change = 0; change < 3000; change++) {
      store(List.of(event(AuditEvent.Kind.SCHEMA, "pad", "x".repeat(900))));
    }
    log.archive();
    assertThat(log.all().stream().map(AuditEvent::object))
        .hasSizeLessThan(1200)
        .contains("ledger", "evidence");
  }

  @Test
  void testLongTransactionStillNamesItsLastObject() {
    store(
        IntStream.range(0, 300)
            .mapToObj(table -> event(AuditEvent.Kind.SCHEMA, "t" + table, "x".repeat(900)))
            .toList());
    assertThat(log.all()).anyMatch(event -> event.detail().contains("t299"));
  }

  @Test
  void testHugeTransactionIsAbridgedButCounted() {
    store(
        IntStream.range(0, 10_000)
            .mapToObj(table -> event(AuditEvent.Kind.SCHEMA, "t" + table, "x".repeat(900)))
            .toList());
    assertThat(log.all()).hasSizeLessThan(200);
    assertThat(total()).isEqualTo(10_000);
  }

  @Test
  void testReadWhoseAnswerIsLostCountsOnce() {
    MemoryEnsemble.Client gateway = ensemble.connect();
    AuditLog reader = new Catalog(gateway).audit();
    Iterator<MemoryEnsemble.Fault> faults =
        List.of(MemoryEnsemble.Fault.LOSE_ANSWER, MemoryEnsemble.Fault.UNREACHABLE).iterator();
    gateway.setFaults(() -> faults.hasNext() ? faults.next() : MemoryEnsemble.Fault.NONE);
    AuditEvent read = event(AuditEvent.Kind.READ, "nests", "");

    assertThat(reader.record(read, Duration.ofHours(1))).isTrue();
    log.archive();
    assertThat(reader.record(read, Duration.ofHours(1))).isFalse();
    assertThat(total()).isEqualTo(1);

    reader.flush();
    assertThat(total()).isEqualTo(2);
  }
}
