package org.geoquilt.storage.store;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerManifest;
import org.geoquilt.storage.layer.LayerMerger;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.layer.Timelines;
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

  /** What the store holds of the rows that a log names. */
  public TableSegments view(ChangeLog log) {
    return retainIntact(
            () -> store.views.retain(log), TableViews.Held::segments, StoredSegment::seemsIntact)
        .view();
  }

  /** The same for parts that no catalog lists. */
  public TableSegments view(List<PartRef> parts) {
    return view(ChangeLog.ofPending(parts));
  }

  /** See {@link LayerStore#catchUp}. */
  public void catchUp(ChangeLog log, long snapshot) {
    store.layers().catchUp(log, snapshot);
  }

  /** Opens the sources of a rewrite, unless a merge has replaced one meanwhile. */
  public Optional<LayerMerger> merger(Rewrite rewrite) {
    return uses(rewrite.layer().pieces())
        .map(
            uses ->
                uses.stream()
                    .map(
                        use ->
                            new LayerMerger.Input(
                                use.piece(), use.segment(0, rewrite.addedColumns()), use.keys()))
                    .toList())
        .map(inputs -> new LayerMerger(rewrite, inputs, store.cluster(), store.spools().scratch()));
  }

  /** The segments with the rows of some pieces, unless one of them has gone. */
  Optional<List<TableViews.Use>> uses(List<Piece> pieces) {
    return store
        .views
        .uses(pieces)
        .filter(uses -> retain(Lists.transform(uses, TableViews.Use::stored)));
  }

  /** Whether all the segments were still open. */
  synchronized boolean retain(List<StoredSegment> some) {
    boolean open = StoredSegment.retainAll(some);
    if (open) {
      segments.addAll(some);
    }
    return open;
  }

  public Spools spools() {
    return store.spools();
  }

  /**
   * Fills a directory with what a store that is opened there needs to answer for a log. Both stores
   * read the same files, and whatever the other deletes or sets aside is only a link.
   */
  public void link(ChangeLog log, Path into) throws IOException {
    Optional<Layer> layer;
    do {
      layer = store.layers().snapshot(log.withPending(List.of())).joined();
    } while (!link(layer.map(Layer::parts).orElse(List.of()), into, false));
    link(log.pending(), into, false);
    new ManifestFiles(Volume.of(into), store.cluster())
        .write(new LayerManifest(log.storage(), Timelines.UNKNOWN, layer.stream().toList()));
  }

  /** Links the segments of some parts into a directory, and says whether they were all there. */
  boolean link(List<PartRef> parts, Path into, boolean hard) throws IOException {
    boolean complete = true;
    Files.createDirectories(into);
    for (PartRef part : parts) {
      List<StoredSegment> all = segments(part.id());
      complete &= SegmentSet.coverage(all).contains(part.footprint());
      for (StoredSegment stored : all) {
        SegmentDirectory.link(stored, into, hard);
      }
    }
    return complete;
  }

  /** Returns the files of a part, which no snapshot need name yet. */
  public List<SegmentFile> files(long part) {
    return segments(part).stream().map(StoredSegment::segment).toList();
  }

  /** Every segment of the store. */
  public List<SegmentFile> all() {
    return retainIntact(store::retainAll, Function.identity(), StoredSegment::seemsIntact).stream()
        .map(StoredSegment::asRead)
        .toList();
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
