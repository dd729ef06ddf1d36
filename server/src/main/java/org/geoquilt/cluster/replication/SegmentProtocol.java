package org.geoquilt.cluster.replication;

import java.io.OutputStream;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.HasAttachments;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.Spool;

/** The calls that {@link SegmentService} serves. */
public final class SegmentProtocol {
  /** Some bytes of a segment file. */
  public record Chunk(long part, byte[] bytes) {}

  /** The logs may be abridged. */
  public record Logs(List<ChangeLog> logs) {}

  /**
   * The keys at which a worker has all that the logs name.
   *
   * @param fetchedBytes all that it has copied from its peers since it started
   * @param nanos how long it took to answer
   */
  public record Held(long incarnation, KeyRanges keys, long fetchedBytes, long nanos) {}

  /**
   * A worker's share of an epoch, as whole segment files, and the probe that goes with it. The logs
   * are attachments, so a connection carries that of a table again only once it has changed.
   *
   * @param logs each encoded, by its storage
   */
  public record Append(List<Chunk> files, Map<Long, byte[]> logs)
      implements HasAttachments<Append> {
    private static final RecordCodec<ChangeLog> LOG = RecordCodec.of(ChangeLog.class);

    /** The tables of tasks are attachments too, under the hashes of the same numbers. */
    private static final int NAME_MASK = 0x55555555;

    public static Map<Long, byte[]> encode(List<ChangeLog> logs) {
      return logs.stream().collect(Collectors.toMap(ChangeLog::storage, LOG::encode));
    }

    Logs probe() {
      return new Logs(logs.values().stream().map(LOG::decode).toList());
    }

    @Override
    public List<Attachment> attachments() {
      return new TreeMap<>(logs)
          .entrySet().stream()
              .map(log -> new Attachment(log.getKey().hashCode() ^ NAME_MASK, log.getValue()))
              .toList();
    }

    @Override
    public Append withAttachments(List<byte[]> blocks) {
      Iterator<byte[]> next = blocks.iterator();
      Map<Long, byte[]> others = new TreeMap<>(logs);
      others.replaceAll((_, _) -> next.next());
      return new Append(files, others);
    }
  }

  record Share(long part, KeyRanges ranges) {}

  /** When the giver of a layer lets its queries go first. */
  enum Yielding {
    NEVER,
    /** A move is what ends an overload. */
    UNLESS_OVERLOADED,
    /** A repair adds no worker, and may itself be what overloads the giver. */
    ALWAYS
  }

  /**
   * Asks for a layer that fills a gap, in segments of these parts.
   *
   * @param takesPrefix whether a layer that ends before the gap does will do
   */
  record LayerShare(
      ChangeLog log,
      LayerMap.Gap gap,
      Map<Rewrite.Output, Long> parts,
      Yielding yielding,
      boolean takesPrefix) {
    LayerShare withYielding(Yielding wanted) {
      return new LayerShare(log, gap, parts, wanted, takesPrefix);
    }

    LayerShare takingPrefixIf(boolean wanted) {
      return new LayerShare(log, gap, parts, yielding, wanted);
    }
  }

  /**
   * The first has the layer. Then come the bytes of each of its parts, and an empty one after each.
   */
  record LayerChunk(Optional<Layer> layer, byte[] bytes) {}

  record FilesOf(long part) {}

  record FileSizes(Map<String, Long> sizes) {}

  record FileExtent(String file, long position, int length) {}

  record RawBytes(byte[] bytes) {}

  /** Sync a part's segment for some ranges. No other spool has a row that is present there. */
  public record Assembly(PartIdentity part, KeyRanges ranges, List<Spool> spools) {}

  /**
   * How an assembly ended.
   *
   * @param lostSpool why nothing was stored, if a spool could not be fetched
   */
  public record Assembled(Inventory stored, Optional<Spool.Loss> lostSpool) {}

  record SpoolShare(Spool spool, PartIdentity part, KeyRanges ranges) {}

  record Fetch(List<Replicas.Copy> copies, long bytesPerSecond, KeyRanges keysAfter) {}

  record AsOf(long version) {}

  /** The first chunk is empty. The answer comes once the file is synced. */
  public static final RpcMethod.ClientStreaming<Chunk, Inventory> RECEIVE =
      new RpcMethod.ClientStreaming<>("segment/Receive", Chunk.class, Inventory.class);

  /** The answer comes once all the files are synced, and is that of {@link #PROBE}. */
  public static final RpcMethod.Unary<Append, Held> APPEND =
      new RpcMethod.Unary<>("segment/Append", Append.class, Held.class);

  /** No chunk comes if none of the share is there. */
  static final RpcMethod.ServerStreaming<Share, Chunk> EXPORT =
      new RpcMethod.ServerStreaming<>("segment/Export", Share.class, Chunk.class);

  /** This and the next are a peer's {@code SegmentShelf}. */
  static final RpcMethod.Unary<FilesOf, FileSizes> FILES =
      new RpcMethod.Unary<>("segment/Files", FilesOf.class, FileSizes.class);

  /** The answer is empty if the bytes cannot be read. */
  static final RpcMethod.Unary<FileExtent, RawBytes> READ =
      new RpcMethod.Unary<>("segment/Read", FileExtent.class, RawBytes.class);

  /**
   * A throttled copy answers once when its rows are here, and ends when the worker has warmed up.
   * As a stream, it lets the worker notice that the caller has gone.
   */
  static final RpcMethod.ServerStreaming<Fetch, EmptyMessage> COPY =
      new RpcMethod.ServerStreaming<>("segment/Copy", Fetch.class, EmptyMessage.class);

  /** It has one answer. As a stream, it lets the worker notice that the caller has gone. */
  public static final RpcMethod.ServerStreaming<Assembly, Assembled> ASSEMBLE =
      new RpcMethod.ServerStreaming<>("segment/Assemble", Assembly.class, Assembled.class);

  static final RpcMethod.ServerStreaming<SpoolShare, Chunk> EXPORT_SPOOL =
      new RpcMethod.ServerStreaming<>("segment/ExportSpool", SpoolShare.class, Chunk.class);

  public static final RpcMethod.Unary<Logs, Held> PROBE =
      new RpcMethod.Unary<>("segment/Probe", Logs.class, Held.class);
  static final RpcMethod.Unary<AsOf, Inventory> LIST =
      new RpcMethod.Unary<>("segment/List", AsOf.class, Inventory.class);

  static final RpcMethod.Unary<Replicas.Checkpoints, EmptyMessage> CHECKPOINT =
      new RpcMethod.Unary<>("segment/Checkpoint", Replicas.Checkpoints.class, EmptyMessage.class);

  static final RpcMethod.Unary<EmptyMessage, EmptyMessage> PUBLISHED =
      new RpcMethod.Unary<>("segment/Published", EmptyMessage.class, EmptyMessage.class);

  /** No chunk comes if the worker can fill none of the gap. */
  static final RpcMethod.ServerStreaming<LayerShare, LayerChunk> EXPORT_LAYER =
      new RpcMethod.ServerStreaming<>("segment/ExportLayer", LayerShare.class, LayerChunk.class);

  public static final RpcMethod.Unary<Replicas.Discard, EmptyMessage> DISCARD =
      new RpcMethod.Unary<>("segment/Discard", Replicas.Discard.class, EmptyMessage.class);

  private SegmentProtocol() {}

  /** A stream that sends each write as a chunk. Segments are written a block at a time. */
  public static OutputStream sending(long part, Consumer<Chunk> send) {
    return new OutputStream() {
      @Override
      public void write(int value) {
        send.accept(new Chunk(part, new byte[] {(byte) value}));
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        send.accept(new Chunk(part, Arrays.copyOfRange(bytes, offset, offset + length)));
      }
    };
  }

  /** The file that these chunks make up; null ends them. */
  static SegmentStore.Content receiving(Supplier<Chunk> chunks) {
    return out -> {
      for (Chunk chunk = chunks.get(); chunk != null; chunk = chunks.get()) {
        out.write(chunk.bytes);
      }
    };
  }

  /** Any failure of a call, as an error with a code. */
  public static SqlException explain(String worker, Throwable failure) {
    return switch (failure) {
      case SqlException known ->
          new SqlException(known.state(), worker + ": " + known.getMessage(), known.hint(), known);
      case RpcException lost ->
          new SqlException(SqlState.UNAVAILABLE, lost.getMessage(), null, lost);
      default -> new SqlException(SqlState.INTERNAL_ERROR, worker + ": " + failure, null, failure);
    };
  }
}
