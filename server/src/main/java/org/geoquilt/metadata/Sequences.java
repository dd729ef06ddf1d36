package org.geoquilt.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * One counter for each table that has a SERIAL column, by {@link Table#counter}. Like PostgreSQL's
 * sequences they are outside all transactions, so concurrent loads never conflict over one, and an
 * aborted load leaves a gap.
 */
public final class Sequences {
  private final CatalogEntries entries;

  Sequences(CatalogEntries entries) {
    this.entries = entries;
  }

  public KeptSequences kept() {
    return new KeptSequences(entries);
  }

  /** The first of so many new numbers, all greater than {@code used} and than any taken before. */
  public long take(long counter, long count, long used) {
    return take(counter, count, last -> Math.max(last, used));
  }

  /** The same, after the number that {@code skip} gives for the last one. It may throw. */
  public long take(long counter, long count, LongUnaryOperator skip) {
    String path = CatalogEntries.path(CatalogEntries.SEQUENCES, counter);
    return CatalogEntries.retry(
        () -> {
          Optional<CatalogEntries.Read<CatalogProto.Scalar>> read =
              entries.read(path, CatalogProto.Scalar.parser());
          long last = skip.applyAsLong(read.map(stored -> stored.value().getValue()).orElse(0L));
          byte[] next = CatalogEntries.encode(CatalogEntries.scalar(Math.addExact(last, count)));
          StoreOperation operation =
              read.isPresent()
                  ? new StoreOperation.Replace(path, next, read.get().revision())
                  : new StoreOperation.Create(path, next, false);
          return entries.apply(List.of(operation)) ? Optional.of(last + 1) : Optional.empty();
        });
  }

  /** The greatest number that has been taken or used; 0 if none. */
  public long last(long counter) {
    return entries.number(CatalogEntries.path(CatalogEntries.SEQUENCES, counter)).orElse(0L);
  }

  /**
   * Deletes the counters of tables that are gone, or whose creation was aborted. A backup reads
   * those of its snapshot, so they stay while that is retained.
   */
  void forgetDropped(long firstOpenId, Snapshot latest, Supplier<Retention> retention) {
    Set<Long> unused = new HashSet<>(entries.numbers(CatalogEntries.SEQUENCES));
    unused.removeIf(counter -> counter >= firstOpenId);
    latest.tables().forEach(table -> unused.remove(table.counter()));
    for (Snapshot kept : unused.isEmpty() ? List.<Snapshot>of() : retention.get().snapshots()) {
      kept.tables().forEach(table -> unused.remove(table.counter()));
    }
    for (long counter : unused) {
      entries.apply(
          List.of(
              new StoreOperation.Delete(
                  CatalogEntries.path(CatalogEntries.SEQUENCES, counter), StoreOperation.ANY)));
    }
  }
}
