package org.geoquilt.storage.layer;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartRef;

/**
 * The layers that a worker has synced of one storage. It is stored big-endian.
 *
 * <pre>
 * Manifest  := Storage:i64 Timelines Count:i32 Layer*
 * Timelines := Catalog:utf Count:i32 Fork:i64* Version:i64 Count:i32 Start*
 * Start     := Number:i64 Token:i64 Version:i64
 * Layer     := Keys From:i64 Through:i64 Oldest:i64 Count:i32 Named:i64* Count:i32 Piece*
 * Piece     := Part:i64 Nonce:i64 Tombstones:i8 Keys Version:i64 After:i64 Newest:i64 DeletedBy:i64
 * Keys      := Count:i32 Bound:i64*
 * </pre>
 *
 * <p>Version 1 has no list of named versions, and no DeletedBy.
 *
 * @param history that of the catalog which committed all the layers' changes
 * @param layers the newest first
 */
public record LayerManifest(long storage, Timelines history, List<Layer> layers) {
  public LayerManifest {
    layers = List.copyOf(layers);
  }

  public byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeLong(storage);
    out.writeUTF(history.catalog());
    out.writeInt(history.forks().size());
    history.forks().forEach(out::writeLong);
    out.writeLong(history.version());
    out.writeInt(history.starts().size());
    history.starts().forEach(start -> write(out, start.number(), start.token(), start.version()));
    out.writeInt(layers.size());
    for (Layer layer : layers) {
      write(out, layer.keys());
      write(out, layer.from(), layer.through(), layer.header().oldest());
      out.writeInt(layer.header().named().size());
      layer.header().named().forEach(out::writeLong);
      out.writeInt(layer.pieces().size());
      for (Piece piece : layer.pieces()) {
        write(out, piece.part().id(), piece.part().nonce());
        out.writeBoolean(piece.part().tombstones());
        write(out, piece.keys());
        write(out, piece.version(), piece.after(), piece.newest(), piece.deletedBy());
      }
    }
    return out.toByteArray();
  }

  private static void write(ByteArrayDataOutput out, KeyRanges keys) {
    out.writeInt(keys.bounds().length);
    write(out, keys.bounds());
  }

  private static void write(ByteArrayDataOutput out, long... values) {
    Arrays.stream(values).forEach(out::writeLong);
  }

  /** Reads bytes that have passed their checksum. */
  public static LayerManifest decode(byte[] bytes, int version) {
    ByteArrayDataInput in = ByteStreams.newDataInput(bytes);
    return new LayerManifest(
        in.readLong(),
        new Timelines(
            in.readUTF(),
            list(in, in::readLong),
            in.readLong(),
            list(in, () -> new Timelines.Start(in.readLong(), in.readLong(), in.readLong()))),
        list(in, () -> layer(in, version > 1)));
  }

  private static Layer layer(ByteArrayDataInput in, boolean hasHistory) {
    return new Layer(
        keys(in),
        new LayerHeader(
            in.readLong(),
            in.readLong(),
            in.readLong(),
            hasHistory ? list(in, in::readLong) : List.of()),
        list(in, () -> piece(in, hasHistory)));
  }

  private static Piece piece(ByteArrayDataInput in, boolean hasHistory) {
    PartRef part = new PartRef(in.readLong(), in.readLong(), in.readBoolean(), keys(in));
    return new Piece(
        part, in.readLong(), in.readLong(), in.readLong(), hasHistory ? in.readLong() : 0);
  }

  private static KeyRanges keys(ByteArrayDataInput in) {
    return new KeyRanges(Longs.toArray(list(in, in::readLong)));
  }

  private static <T> List<T> list(ByteArrayDataInput in, Supplier<T> next) {
    return IntStream.range(0, in.readInt()).mapToObj(_ -> next.get()).toList();
  }
}
