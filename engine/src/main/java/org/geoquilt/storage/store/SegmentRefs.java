package org.geoquilt.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.Spools;

/**
 * Reference counting: keeps the segments that a task reads open, even if they are deleted
 * meanwhile. Thread-safe.
 */
public final class SegmentRefs implements AutoCloseable {
  private final SegmentStore store;
  private final List<StoredSegment> segments = new ArrayList<>();
  private boolean closed;

  SegmentRefs(SegmentStore store) {
    this.store = store;
  }

  /** What the store holds of a table that has these parts. */
  public TableSegments view(List<PartRef> parts) {
    return retainIntact(
            () -> store.retainView(parts), SegmentSet.Held::segments, StoredSegment::seemsIntact)
        .view();
  }

  public Spools spools() {
    return store.spools();
  }

  /**
   * Makes symbolic links to a part's segments, which are good until this is closed. A store that is
   * opened on them reads the same files, and whatever it deletes or sets aside is only a link.
   */
  public void link(long part, Path into) throws IOException {
    for (StoredSegment stored : segments(part)) {
      Files.createSymbolicLink(into.resolve(stored.path().getFileName()), stored.path());
    }
  }

  /** Returns the files of a part, which no snapshot need name yet. */
  public List<SegmentFile> files(long part) {
    return segments(part).stream().map(StoredSegment::segment).toList();
  }

  /** The segments of a part. */
  List<StoredSegment> segments(long part) {
    return retainIntact(() -> store.retainPart(part), Function.identity(), StoredSegment::isIntact);
  }

  /** Each round that does not return takes a segment out of the store, so this ends. */
  private synchronized <T> T retainIntact(
      Supplier<T> retain,
      Function<T, List<StoredSegment>> retained,
      Predicate<StoredSegment> intact) {
    if (closed) {
      throw new IllegalStateException("the references are closed");
    }
    while (true) {
      T result = retain.get();
      List<StoredSegment> added = retained.apply(result);
      if (store.quarantineUnless(intact, added) == 0) {
        segments.addAll(added);
        return result;
      }
      added.forEach(StoredSegment::release);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    for (StoredSegment stored : segments) {
      if (stored.segment().blocks().isCorrupt()) {
        store.quarantine(stored);
      }
      stored.release();
    }
    segments.clear();
  }
}
