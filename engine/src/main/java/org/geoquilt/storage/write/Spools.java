package org.geoquilt.storage.write;

import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFields;

/**
 * A worker's map output for parallel writes: the rows that their tasks have sorted here, until the
 * replicas have fetched them. Nothing is synced or named, so a restart loses all of it, and the
 * statement runs again. They stay until their write is {@linkplain #discard discarded}, by its
 * gateway or by garbage collection. Thread-safe.
 */
public final class Spools implements AutoCloseable {
  private static final class Write {
    final Map<Long, PartSorter> sorters = new HashMap<>();
    long blocksTaken;
  }

  private final Volume scratch;
  private final Map<Long, Write> writes = new HashMap<>();

  public Spools(Volume scratch) {
    this.scratch = scratch;
  }

  public Volume scratch() {
    return scratch;
  }

  /** Counts from 0 for each write, so that its tasks here can take row ids without overlap. */
  public synchronized long nextBlock(long write) {
    return writes.computeIfAbsent(write, _ -> new Write()).blocksTaken++;
  }

  /** Takes over a finished sorter. Its runs are merged once now, and not for each replica. */
  public void keep(Spool spool, PartSorter rows, Runnable pause) {
    rows.runs().consolidate(pause);
    synchronized (this) {
      writes.computeIfAbsent(spool.write(), _ -> new Write()).sorters.put(spool.id(), rows);
    }
  }

  public synchronized Optional<PartSorter> find(Spool spool) {
    return Optional.ofNullable(writes.get(spool.write())).map(own -> own.sorters.get(spool.id()));
  }

  /**
   * Writes a sorted run that has a spool's rows in some ranges, and perhaps others. It counts only
   * if this returns.
   */
  public void export(
      Spool spool, PartIdentity part, KeyRanges ranges, OutputStream out, Runnable pause) {
    SortedRuns runs =
        find(spool)
            .orElseThrow(() -> new SqlException(SqlState.UNAVAILABLE, "its sorted rows are gone"))
            .runs();
    if (spool.firstNumbers().isEmpty() && runs.tryCopy(ranges, out, pause)) {
      return;
    }
    UnaryOperator<SegmentFields> numbering =
        fields -> {
          SegmentFields numbered = fields;
          for (Map.Entry<Integer, Long> first : spool.firstNumbers().entrySet()) {
            numbered = numbered.plus(first.getKey(), first.getValue());
          }
          return numbered;
        };
    runs.merge(part, ranges, numbering, out, pause);
  }

  /** The ids of the writes of which something is here. */
  public synchronized List<Long> writes() {
    return List.copyOf(writes.keySet());
  }

  public void discard(long write) {
    Write gone;
    synchronized (this) {
      gone = writes.remove(write);
    }
    if (gone != null) {
      gone.sorters.values().forEach(PartSorter::close);
    }
  }

  @Override
  public void close() {
    writes().forEach(this::discard);
  }
}
