package org.geoquilt.cluster.replication;

import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.storage.layer.RimLayer;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the layers of a {@link Rim} from a peer into memory, by the call that a repair uses. */
public record RimFetch(SegmentStore store, PeerRoutes peers) {
  private static final Logger LOG = LoggerFactory.getLogger(RimFetch.class);

  /**
   * Copies the changes after a version, up to the log's. Returns nothing if the peer fails, lacks
   * some of those changes or keys, or has more bytes there.
   */
  public Optional<Rim.Copy> copy(
      String peer, ChangeLog log, long after, KeyRanges keys, long mostBytes) {
    var request =
        LayerTransfer.request(
            store, log, new LayerMap.Gap(keys, after, log.version()), Rewrite.Output.values());
    try (var call = peers.open(peer, SegmentProtocol.EXPORT_LAYER, request)) {
      return Optional.ofNullable(call.next())
          .flatMap(SegmentProtocol.LayerChunk::layer)
          .filter(layer -> layer.from() == after && layer.through() == log.version())
          .filter(layer -> layer.keys().equals(keys))
          .flatMap(layer -> receive(layer, call::next, mostBytes));
    } catch (RpcException | SqlException e) {
      LOG.info("could not copy a rim of table {} from {}: {}", log.storage(), peer, e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * An empty chunk ends each of the layer's parts. The archived ones come last and are not read, so
   * the copy answers no version that needs them.
   */
  private static Optional<Rim.Copy> receive(
      Layer layer, Supplier<SegmentProtocol.LayerChunk> chunks, long mostBytes) {
    byte[][] files = new byte[2][];
    long oldest = Math.min(layer.header().oldest(), layer.through());
    long size = 0;
    for (Piece piece : layer.pieces()) {
      if (piece.isArchived()) {
        oldest = Math.max(oldest, piece.deletedBy());
        continue;
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      SegmentProtocol.LayerChunk chunk;
      do {
        chunk = chunks.get();
        if (chunk == null || size + chunk.bytes().length > mostBytes) {
          return Optional.empty();
        }
        size += chunk.bytes().length;
        bytes.writeBytes(chunk.bytes());
      } while (chunk.bytes().length > 0);
      files[piece.part().tombstones() ? 1 : 0] = bytes.toByteArray();
    }
    return Optional.of(new Rim.Copy(RimLayer.of(layer.keys(), files[0], files[1]), oldest));
  }
}
