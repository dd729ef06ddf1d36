package org.geoquilt.cluster.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.codec.RecordCodec;

/**
 * Remembers the latest description of each table that came with a task. It changes only with a
 * commit, and comparing its bytes is far quicker than decoding all its parts. Thread-safe.
 */
final class DecodedTables {
  /** This counts the encoded bytes. What they decode to is a few times as large. */
  private static final long MOST_BYTES = 512 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Decoded(byte[] bytes, Table table) {}

  private final Cache<Long, Decoded> latest =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MOST_BYTES)
          .<Long, Decoded>weigher((_, decoded) -> decoded.bytes.length)
          .build();

  Table decode(long id, byte[] bytes) {
    Decoded known = latest.getIfPresent(id);
    if (known == null || !Arrays.equals(known.bytes, bytes)) {
      known = new Decoded(bytes, RecordCodec.of(Table.class).decode(bytes));
      latest.put(id, known);
    }
    return known.table;
  }
}
