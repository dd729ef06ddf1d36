package org.geoquilt.metadata.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.geoquilt.metadata.entry.EntryFormat;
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

  private static final int TAG_OF_EVENTS =
      CatalogProto.AuditPage.EVENTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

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
        saved = AuditLog.eventsOf(read(Files.readAllBytes(file)));
      }
    } catch (IOException | RuntimeException failure) {
      boolean isAside = file.toFile().renameTo(file.resolveSibling(FILE + ".corrupt").toFile());
      LOG.error(
          "The audit records in {} cannot be read{}",
          file,
          isAside ? ", and are set aside" : "",
          failure);
    }
    for (AuditEvent event : saved) {
      var _ = writer.add(event);
    }
  }

  /**
   * The file is framed as an entry of the catalog is. Up to release 0.5 it was the bare message.
   */
  private static CatalogProto.AuditPage read(byte[] bytes) throws IOException {
    return bytes.length == 0 || bytes[0] == TAG_OF_EVENTS
        ? CatalogProto.AuditPage.parseFrom(bytes)
        : EntryFormat.decode(FILE, bytes, CatalogProto.AuditPage.parser());
  }

  /** Makes the file hold the writer's pending records, and waits a moment for that. */
  void update() {
    Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(this::save), DISK_WAIT);
  }

  private synchronized void save() {
    List<AuditEvent> pending = writer.pending();
    try {
      if (!pending.equals(saved)) {
        volume.createDirectories().replaceFile(FILE, EntryFormat.encode(AuditLog.page(pending)));
        saved = pending;
      }
    } catch (IOException failure) {
      LOG.warn("Audit records wait in memory alone", failure);
    }
  }
}
