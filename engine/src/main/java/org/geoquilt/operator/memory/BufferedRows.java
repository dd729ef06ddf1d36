package org.geoquilt.operator.memory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;

/** Rows that an operator keeps, flat, with their count and their estimated size. */
public final class BufferedRows {
  private final List<Type> types;
  private List<Batch> batches = new ArrayList<>();
  private long rows;
  private long bytes;

  /** Of the first batches, as far as anybody has asked. */
  private final Set<Object> largeValues = Collections.newSetFromMap(new IdentityHashMap<>(2));

  private int counted;
  private long retainedBytes;

  public BufferedRows(List<Type> types) {
    this.types = types;
  }

  public void add(Batch batch) {
    if (batch.size() > 0) {
      Batch flat = batch.flat();
      batches.add(flat);
      rows += flat.size();
      bytes += HeapSize.of(flat);
    }
  }

  /** Reads on until the source ends, which gives true, or until one of the limits is reached. */
  public boolean fill(BatchSource source, long mostRows, long mostBytes) {
    while (rows < mostRows && bytes < mostBytes) {
      Batch batch = source.next();
      if (batch == null) {
        return true;
      }
      add(batch);
    }
    return false;
  }

  public long rows() {
    return rows;
  }

  public long bytes() {
    return bytes;
  }

  /** Like {@link #bytes}, but a large value that many rows share counts once. It takes longer. */
  public long retainedBytes() {
    while (counted < batches.size()) {
      retainedBytes += HeapSize.retainedBy(batches.get(counted++), largeValues);
    }
    return retainedBytes;
  }

  /** Hands over all the rows as one batch, and holds none. For a moment they exist twice. */
  public Batch drain() {
    Batch all = batches.size() == 1 ? batches.getFirst() : Batch.concat(types, batches);
    batches = new ArrayList<>();
    rows = 0;
    bytes = 0;
    largeValues.clear();
    counted = 0;
    retainedBytes = 0;
    return all;
  }
}
