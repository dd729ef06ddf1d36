package org.geoquilt.storage.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerFiles;
import org.geoquilt.storage.layer.LayerManifest;
import org.geoquilt.storage.layer.LayerMerger;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.layer.Rewrite;

/** Keeps the layers of a {@link SegmentStore} in its segments and manifests. */
final class SegmentLayerFiles implements LayerFiles {
  /** A merge needs this many times the bytes that it keeps, for its file and its scratch file. */
  private static final double ROOM = 1.5;

  /**
   * Checkpoints empty the heap of merged segments, but none come during a bulk load or an election.
   */
  private static final long MOST_BYTES_IN_MEMORY = Runtime.getRuntime().maxMemory() / 32;

  private final AtomicLong bytesInMemory = new AtomicLong();
  private final SegmentStore store;
  private final SegmentDirectory directory;
  private final ManifestFiles manifests;
  private final AtomicInteger serials = new AtomicInteger(new SecureRandom().nextInt());
  volatile boolean closed;
  volatile MergeListener listener = (_, _, _, _) -> {};

  SegmentLayerFiles(SegmentStore store, SegmentDirectory directory, ManifestFiles manifests) {
    this.store = store;
    this.directory = directory;
    this.manifests = manifests;
  }

  /** An id for a merged part that no other has here. */
  long newPart(long storage, boolean tombstones) {
    long part = MergedParts.id(storage, tombstones, serials.incrementAndGet());
    return store.layers().uses(part) ? newPart(storage, tombstones) : part;
  }

  @Override
  public KeyRanges coverage(PartRef part) {
    return SegmentSet.coverage(store.segmentsOf(part));
  }

  @Override
  public Size size(Piece piece) {
    List<StoredSegment> all =
        store.segmentsOf(piece.part()).stream()
            .filter(stored -> stored.segment().coverage().intersects(piece.keys()))
            .toList();
    List<StoredSegment> segments =
        all.stream().filter(stored -> stored.segment().rows() > 0).toList();
    return new Size(
        segments.size(),
        segments.stream().mapToLong(stored -> stored.segment().rows()).sum(),
        segments.stream().mapToLong(stored -> surplusRows(stored, piece)).sum(),
        segments.stream().mapToLong(StoredSegment::bytes).sum(),
        segments.stream().allMatch(stored -> stored.segment().onlyPoints()),
        all.stream().anyMatch(StoredSegment::isInMemory));
  }

  /** An estimate, by where the rows have their homes. */
  private long surplusRows(StoredSegment stored, Piece piece) {
    Segment segment = stored.segment();
    if (!piece.isCut() && piece.keys().contains(segment.coverage())) {
      return 0;
    }
    try (SegmentRefs refs = store.newRefs()) {
      if (!refs.retain(List.of(stored))) {
        return 0;
      }
      KeyRanges gone = segment.coverage().minus(piece.keys());
      long rows = 0;
      for (int range = 0; range < gone.size(); range++) {
        rows +=
            segment.firstRowFrom(gone.endKey(range)) - segment.firstRowFrom(gone.firstKey(range));
      }
      return Math.max(rows, stored.rowsOutside(piece).cardinality());
    }
  }

  @Override
  public List<Piece> rewrite(Rewrite rewrite, boolean inMemory, Runnable pause) {
    List<Piece> written = new ArrayList<>();
    try (SegmentRefs refs = store.newRefs()) {
      LayerMerger merger =
          refs.merger(rewrite)
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.UNAVAILABLE, "a segment went before it was merged"));
      // A merge in memory goes by the changes alone, so it does not know the added columns.
      if (inMemory && merger.hasUnknownColumns()) {
        throw new SqlException(
            SqlState.UNAVAILABLE, "a column was added, and no checkpoint has told of it yet");
      } else if (!inMemory) {
        requireRoom(rewrite.layer());
      }
      for (Rewrite.Output output : merger.outputs()) {
        long part = newPart(rewrite.storage(), output.hasTombstones());
        SegmentStore.Content content = out -> merger.write(output, part, out, pause);
        written.add(rewrite.pieceOf(output, part));
        if (inMemory) {
          addInMemory(content);
        } else {
          store.add(part, content);
        }
        List<SegmentFile> files = refs.files(part);
        if (files.isEmpty()) {
          throw new SqlException(SqlState.DATA_CORRUPTED, "a merged segment was damaged at once");
        } else if (files.getFirst().rows() == 0) {
          delete(written.removeLast().part().id());
        } else if (output == Rewrite.Output.ROWS && (!inMemory || files.getFirst().onlyPoints())) {
          // The indexes of points are carried over cheaply, so that pays even for a short life.
          for (StoredSegment stored : refs.segments(part)) {
            SegmentFile asRead = stored.alias(0, Long.MAX_VALUE, rewrite.addedColumns());
            listener.merged(rewrite.storage(), merger.sourcesOfRows(), asRead, pause);
          }
        }
      }
      return written;
    } catch (RuntimeException | Error e) {
      written.forEach(piece -> delete(piece.part().id()));
      throw e;
    }
  }

  private void addInMemory(SegmentStore.Content content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      content.writeTo(bytes);
    } catch (IOException e) {
      throw DiskErrors.of("merge segments", directory.scratch().path(), e);
    }
    int size = bytes.size();
    store.publish(new StoredSegment(bytes.toByteArray(), () -> bytesInMemory.addAndGet(-size)));
    bytesInMemory.addAndGet(size);
  }

  @Override
  public boolean hasRoomInMemory() {
    return bytesInMemory.get() < MOST_BYTES_IN_MEMORY;
  }

  @Override
  public boolean isShortOfSpace() {
    return store.disk().isShortOfSpace(directory.scratch().path(), store.bytes());
  }

  /** A merge that filled the disk before it failed would make loads fail too. */
  private void requireRoom(Layer layer) {
    double bytes =
        layer.pieces().stream()
            .map(this::size)
            .mapToDouble(
                size ->
                    (double) size.bytes()
                        * (double) (size.rows() - size.surplusRows())
                        / (double) Math.max(1, size.rows()))
            .sum();
    if ((double) directory.scratch().path().toFile().getUsableSpace() < ROOM * bytes) {
      throw new SqlException(SqlState.DISK_FULL, "the disk has no room for a merge");
    }
  }

  @Override
  public void save(LayerManifest manifest) {
    // Another process may own the directory by now.
    if (closed) {
      throw new SqlException(SqlState.UNAVAILABLE, "the store is closed");
    }
    manifests.write(manifest);
  }

  @Override
  public void keepAbandoned(LayerManifest manifest) {
    Volume aside = directory.abandoned("version-" + manifest.history().version());
    try (SegmentRefs refs = store.newRefs()) {
      aside.createDirectories();
      for (Layer layer : manifest.layers()) {
        refs.link(layer.parts(), aside.path(), true);
      }
      new ManifestFiles(aside, directory.cluster()).write(manifest);
    } catch (IOException e) {
      throw DiskErrors.of("keep the rows that the catalog gave up", aside.path(), e);
    }
  }

  @Override
  public void delete(long part) {
    store.delete(part);
    if (MergedParts.isMerged(part)) {
      directory.deleteQuarantined(part, KeyRanges.ALL);
    }
  }
}
