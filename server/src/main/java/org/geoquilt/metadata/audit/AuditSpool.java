package org.geoquilt.metadata.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.disk.Volume;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Store and forward: a gateway's file of the audit records that the catalog has not taken. The next
 * start sends them on. A crash just after the catalog took them can count them twice. Thread-safe.
 */
final class AuditSpool {

  private static final Logger LOG = LoggerFactory.getLogger(AuditSpool.class);

  private static final String FILE = "audit-spool";

  /** A hung disk must not keep an operator out either. */
  private static final Duration DISK_WAIT = Duration.ofSeconds(2);

  private final Volume volume;
  private final AuditWriter writer;

  private List<AuditEvent> saved = List.of();

  /** Gives the writer the records that an earlier process left. */
  AuditSpool(Volume volume, AuditWriter writer) {
    this.volume = volume;
    this.writer = writer;
    Path file = volume.path().resolve(FILE);
    try {
      if (Files.exists(file)) {
        saved = AuditLog.eventsOf(CatalogProto.AuditPage.parseFrom(Files.readAllBytes(file)));
      }
    } catch (IOException failure) {
      LOG.error("The audit records in {} cannot be read", file, failure);
    }
    for (AuditEvent event : saved) {
      var _ = writer.add(event);
    }
  }

  /** Makes the file hold the writer's pending records, and waits a moment for that. */
  void update() {
    Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(this::save), DISK_WAIT);
  }

  private synchronized void save() {
    List<AuditEvent> pending = writer.pending();
    try {
      if (!pending.equals(saved)) {
        volume.createDirectories().replaceFile(FILE, AuditLog.page(pending).toByteArray());
        saved = pending;
      }
    } catch (IOException failure) {
      LOG.warn("Audit records wait in memory alone", failure);
    }
  }
}
