package org.geoquilt.cluster.replication;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.LayerMerger;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;

/**
 * Copies the rows of a table between workers by key and version, whatever files each keeps them in.
 */
final class LayerTransfer {
  /** A merge may replace the sources between their choice and their opening. */
  private static final int MOST_OPENINGS = 3;

  private LayerTransfer() {}

  /** The giver's end: sends a layer that fills some of the gap, or nothing. */
  static void send(
      SegmentStore store,
      SegmentProtocol.LayerShare share,
      Consumer<SegmentProtocol.LayerChunk> call,
      Runnable pause) {
    try (SegmentRefs refs = store.newRefs()) {
      for (int attempt = 1; attempt <= MOST_OPENINGS; attempt++) {
        Rewrite rewrite = choose(store, share).orElse(null);
        Optional<LayerMerger> merger = rewrite == null ? Optional.empty() : refs.merger(rewrite);
        if (merger.isPresent()) {
          send(rewrite, merger.get(), share, call, pause);
          return;
        }
      }
    } catch (IOException e) {
      throw DiskErrors.of("copy a layer", store.spools().scratch().path(), e);
    }
  }

  private static Optional<Rewrite> choose(SegmentStore store, SegmentProtocol.LayerShare share) {
    return share.takesPrefix()
        ? store.layers().fillingPrefix(share.log(), share.gap())
        : store.layers().filling(share.log(), share.gap());
  }

  private static void send(
      Rewrite rewrite,
      LayerMerger merger,
      SegmentProtocol.LayerShare share,
      Consumer<SegmentProtocol.LayerChunk> call,
      Runnable pause)
      throws IOException {
    List<Rewrite.Output> outputs =
        merger.outputs().stream().filter(share.parts()::containsKey).toList();
    Layer layer =
        rewrite
            .layer()
            .storedAs(
                Lists.transform(
                    outputs, output -> rewrite.pieceOf(output, share.parts().get(output))));
    call.accept(new SegmentProtocol.LayerChunk(Optional.of(layer), new byte[0]));
    for (Rewrite.Output output : outputs) {
      long part = share.parts().get(output);
      Consumer<SegmentProtocol.Chunk> send =
          chunk -> {
            if (chunk.bytes().length > 0) {
              call.accept(new SegmentProtocol.LayerChunk(Optional.empty(), chunk.bytes()));
            }
          };
      merger.write(output, part, SegmentProtocol.sending(part, send), pause);
      call.accept(new SegmentProtocol.LayerChunk(Optional.empty(), new byte[0]));
    }
  }

  /** What the taker asks for. One that does not keep history leaves out the archived outputs. */
  static SegmentProtocol.LayerShare request(
      SegmentStore store, ChangeLog log, LayerMap.Gap gap, Rewrite.Output... outputs) {
    return new SegmentProtocol.LayerShare(
        log,
        gap,
        Maps.toMap(
            List.of(outputs), output -> store.newMergedPart(log.storage(), output.hasTombstones())),
        SegmentProtocol.Yielding.NEVER,
        false);
  }

  /** The taker's end: installs the layer that the chunks bring, and returns its keys. */
  static KeyRanges receive(
      SegmentStore store, ChangeLog log, Supplier<SegmentProtocol.LayerChunk> chunks) {
    SegmentProtocol.LayerChunk first = chunks.get();
    if (first == null) {
      return KeyRanges.NONE;
    }
    Layer layer = first.layer().orElseThrow();
    try {
      for (PartRef part : layer.parts()) {
        store.add(
            part.id(),
            out -> {
              for (var chunk = chunks.get();
                  chunk != null && chunk.bytes().length > 0;
                  chunk = chunks.get()) {
                out.write(chunk.bytes());
              }
            });
      }
    } catch (RuntimeException e) {
      store.layers().deleteUnused(layer);
      throw e;
    }
    store.compactor().installCopy(log, layer);
    return layer.keys();
  }
}
