package org.geoquilt.storage.layer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;

/**
 * The rows and tombstones of some versions at some keys, as segments in memory that have a column
 * of versions. A segment may cover more than those keys, and none is empty.
 */
public record RimLayer(
    KeyRanges keys, List<SegmentFile> rows, List<SegmentFile> tombstones, long bytes) {
  static final RimLayer NONE = new RimLayer(KeyRanges.NONE, List.of(), List.of(), 0);

  /** Opens the segments that a peer has sent or a merge has written. Each may be null. */
  public static RimLayer of(KeyRanges keys, byte[] rows, byte[] tombstones) {
    long bytes = (rows == null ? 0L : rows.length) + (tombstones == null ? 0 : tombstones.length);
    return new RimLayer(keys, open(rows), open(tombstones), bytes);
  }

  private static List<SegmentFile> open(byte[] bytes) {
    SegmentFile file =
        bytes == null ? null : new SegmentFile(MemorySegment.ofArray(bytes), "a rim");
    return file == null || file.rows() == 0 ? List.of() : List.of(file);
  }

  Stream<SegmentFile> segments() {
    return Stream.concat(rows.stream(), tombstones.stream());
  }

  RimLayer without(KeyRanges lost) {
    KeyRanges left = keys.minus(lost);
    return left.isEmpty() ? NONE : new RimLayer(left, rows, tombstones, bytes);
  }

  /** Merges the layers of one table's rim. It drops no row. */
  public record Merger(ChangeLog log, Volume scratch) {
    /**
     * Returns a layer with the rows that it and some others have at these keys. It keeps its
     * segments, and so their indexes, if the others add nothing.
     */
    RimLayer extend(RimLayer layer, KeyRanges keys, List<RimLayer> others) {
      List<LayerMerger.Input> inputs = new ArrayList<>();
      others.forEach(other -> addInputs(other, keys, inputs));
      if (inputs.isEmpty() && (layer.keys.equals(keys) || layer.segments().findAny().isEmpty())) {
        return new RimLayer(keys, layer.rows, layer.tombstones, layer.bytes);
      }
      addInputs(layer, keys, inputs);
      if (inputs.isEmpty()) {
        return new RimLayer(keys, List.of(), List.of(), 0);
      }
      Layer whole =
          new Layer(
              keys,
              new LayerHeader(0, log.version(), 0),
              inputs.stream().map(LayerMerger.Input::piece).toList());
      SegmentFile first = inputs.getFirst().file();
      LayerMerger merger =
          new LayerMerger(
              new Rewrite(log.storage(), whole, false, 0, log.addedColumns()),
              inputs,
              first.identity().cluster(),
              scratch);
      return of(
          keys,
          write(merger, Rewrite.Output.ROWS, first.part()),
          write(merger, Rewrite.Output.TOMBSTONES, first.part()));
    }

    private static void addInputs(RimLayer layer, KeyRanges keys, List<LayerMerger.Input> inputs) {
      KeyRanges share = layer.keys.intersection(keys);
      for (SegmentFile file :
          share.isEmpty() ? List.<SegmentFile>of() : layer.segments().toList()) {
        PartRef part = new PartRef(file.part(), layer.tombstones.contains(file), share);
        inputs.add(new LayerMerger.Input(Piece.whole(part, Piece.OWN_VERSIONS), file, share));
      }
    }

    private byte[] write(LayerMerger merger, Rewrite.Output output, long part) {
      if (!merger.outputs().contains(output)) {
        return null;
      }
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      try {
        merger.write(output, part, out, () -> {});
      } catch (IOException e) {
        throw DiskErrors.of("merge a rim", scratch.path(), e);
      }
      return out.toByteArray();
    }
  }
}
