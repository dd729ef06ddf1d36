package org.geoquilt.metadata.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Group commit for the records of logins and reads, which have no commit of their own. One batch is
 * on its way at a time, and all who arrive meanwhile share the next. Thread-safe.
 */
final class AuditWriter {
  private static final int MAX_UNSAVED = 10_000;

  private final CatalogEntries entries;

  /**
   * This ephemeral entry has the number of the last batch that was stored. The batch itself cannot
   * tell whether a write without an answer was made, since the controller soon moves it.
   */
  private final String receipt =
      CatalogEntries.path(CatalogEntries.NOTES, "audit-receipt-" + UUID.randomUUID());

  private final Map<Object, AuditEvent> unsaved = new LinkedHashMap<>();

  /** The records of the batch that is on its way. */
  private List<AuditEvent> unconfirmed = List.of();

  /** The flush that has been started and has not yet taken the records, or null. */
  private Future<?> nextFlush;

  /** It guards the batch that is on its way, and that batch's number. */
  private final ReentrantLock sending = new ReentrantLock(true);

  private List<StoreOperation> batch = List.of();
  private long number;

  AuditWriter(CatalogEntries entries) {
    this.entries = entries;
  }

  /** Returns what completes when the record is stored. After a failure, a later flush stores it. */
  synchronized Future<?> add(AuditEvent event) {
    AuditEvent kept = unsaved.size() < MAX_UNSAVED ? event : event.abridged();
    unsaved.merge(kept.foldingKey(), kept, AuditEvent::plus);
    if (nextFlush == null) {
      nextFlush = CompletableFuture.runAsync(this::flush, Thread::startVirtualThread);
    }
    return nextFlush;
  }

  /** Stores every record that was added before this call, or fails. */
  void flush() {
    sending.lock();
    try {
      try {
        sendBatch();
      } finally {
        forgetNextFlush();
      }
      batch = AuditLog.store(takeUnsaved());
      number++;
      sendBatch();
    } finally {
      sending.unlock();
    }
  }

  private synchronized void forgetNextFlush() {
    nextFlush = null;
  }

  private synchronized List<AuditEvent> takeUnsaved() {
    unconfirmed = List.copyOf(unsaved.values());
    unsaved.clear();
    return unconfirmed;
  }

  private synchronized void confirm() {
    unconfirmed = List.of();
  }

  /** Returns the records that the catalog may not have yet. */
  synchronized List<AuditEvent> pending() {
    return Stream.concat(unconfirmed.stream(), unsaved.values().stream()).toList();
  }

  private void sendBatch() {
    CatalogEntries.retryUntil(() -> batch.isEmpty() || tryToSend());
    batch = List.of();
    confirm();
  }

  private boolean tryToSend() {
    var last = entries.read(receipt, CatalogProto.Scalar.parser());
    if (last.isPresent() && last.get().value().getValue() == number) {
      return true;
    }
    byte[] data = CatalogEntries.encode(CatalogEntries.scalar(number));
    List<StoreOperation> steps = new ArrayList<>(batch);
    steps.add(
        last.isPresent()
            ? new StoreOperation.Replace(receipt, data, last.get().revision())
            : new StoreOperation.Create(receipt, data, true));
    return entries.apply(steps);
  }
}
