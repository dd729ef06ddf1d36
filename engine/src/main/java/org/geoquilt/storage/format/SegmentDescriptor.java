package org.geoquilt.storage.format;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;

/**
 * What a segment file holds, and where. Unlike the rest of the file it is big-endian.
 *
 * <pre>
 * Descriptor  := Identity Coverage Schema Rows:i32 Packing* BlobPacking* RunBounds:i64 Packing Ids? (Layer Written?)?
 * Identity    := Cluster:i128 Part:i64 Nonce:i64             {@link PartIdentity}
 * Coverage    := Count:i32 Bound:i64*
 * Schema      := Count:i32 TypeOid:i32* Tiled:i32
 * Ids         := -1:i64 Storage:i64 Count:i32 (Position:i32 Id:i64)*   {@link StoredColumnIds}
 * Layer       := From:i64 Through:i64 Oldest:i64              {@link LayerHeader}
 * Written     := Since:i64*                                  one for each column but that of versions
 * Packing     := Offset:i64 Least:i64 Greatest:i64           one for each number of {@link SegmentFields}
 * BlobPacking := Offset:i64 Entries:i32 Dictionary:i8 Packing Packing         one for each blob
 * </pre>
 *
 * @param runBounds the position of four floats for each run of {@link Segment#RUN_ROWS} rows
 * @param runKeys the home key of each run's first row
 */
public record SegmentDescriptor(
    PartIdentity part,
    KeyRanges coverage,
    SegmentSchema schema,
    int rows,
    List<NumberPacking> numbers,
    List<BlobPacking> blobs,
    long runBounds,
    NumberPacking runKeys) {

  /** No layer begins at this version. */
  private static final long IDS_FOLLOW = -1;

  int runs() {
    return Math.ceilDiv(rows, Segment.RUN_ROWS);
  }

  public byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeLong(part.cluster().getMostSignificantBits());
    out.writeLong(part.cluster().getLeastSignificantBits());
    out.writeLong(part.id());
    out.writeLong(part.nonce());
    out.writeInt(coverage.bounds().length);
    Arrays.stream(coverage.bounds()).forEach(out::writeLong);
    out.writeInt(schema.types().size());
    schema.types().forEach(type -> out.writeInt(type.oid()));
    out.writeInt(schema.tiled());
    out.writeInt(rows);
    numbers.forEach(packing -> write(out, packing));
    for (BlobPacking blob : blobs) {
      out.writeLong(blob.offset());
      out.writeInt(blob.entries());
      out.writeBoolean(blob.dictionary());
      write(out, blob.starts());
      write(out, blob.ids());
    }
    out.writeLong(runBounds);
    write(out, runKeys);
    write(out, schema.ids());
    schema.layer().ifPresent(layer -> write(out, layer));
    schema.writtenSince().forEach(out::writeLong);
    return out.toByteArray();
  }

  /** The descriptor in a file's footer, if all that it points to lies in the file. */
  static SegmentDescriptor of(Blocks blocks) {
    SegmentDescriptor descriptor;
    try {
      descriptor = decode(blocks.descriptor());
    } catch (IllegalArgumentException | IllegalStateException e) {
      // It has passed its checksum, so this is how it was written: with a newer type, for example.
      throw blocks.unknown("a footer that is not understood (" + e.getMessage() + ")");
    }
    if (!descriptor.liesIn(blocks)) {
      throw blocks.corruption("its footer does not fit its body");
    }
    return descriptor;
  }

  private boolean liesIn(Blocks blocks) {
    return rows >= 0
        && schema.tiled() >= -1
        && schema.tiled() < schema.types().size() - (schema.layer().isPresent() ? 1 : 0)
        && numbers.stream().allMatch(packing -> packing.liesIn(blocks, rows))
        && blobs.stream().allMatch(packing -> packing.liesIn(blocks, rows))
        && runBounds % Long.BYTES == 0
        && blocks.holds(runBounds, 4L * Float.BYTES * runs())
        && runKeys.liesIn(blocks, runs());
  }

  private static SegmentDescriptor decode(byte[] bytes) {
    ByteArrayInputStream unread = new ByteArrayInputStream(bytes);
    ByteArrayDataInput in = ByteStreams.newDataInput(unread);
    PartIdentity part =
        new PartIdentity(new UUID(in.readLong(), in.readLong()), in.readLong(), in.readLong());
    long[] bounds = Longs.toArray(repeat(in.readInt(), in::readLong));
    List<Type> types = repeat(in.readInt(), () -> type(in.readInt()));
    int tiled = in.readInt();
    int rows = in.readInt();
    List<NumberPacking> numbers = repeat(SegmentFields.numberCount(types.size()), () -> read(in));
    List<BlobPacking> blobs =
        repeat(
            SegmentFields.blobCount(types.size()),
            () ->
                new BlobPacking(in.readLong(), in.readInt(), in.readBoolean(), read(in), read(in)));
    long runBounds = in.readLong();
    NumberPacking runKeys = read(in);
    boolean hasIds =
        unread.available() >= Long.BYTES
            && ByteBuffer.wrap(bytes).getLong(bytes.length - unread.available()) == IDS_FOLLOW;
    StoredColumnIds ids = hasIds ? readIds(in) : StoredColumnIds.NONE;
    Optional<LayerHeader> layer =
        unread.available() == 0 ? Optional.empty() : Optional.of(readLayer(in));
    List<Long> writtenSince = repeat(unread.available() == 0 ? 0 : types.size() - 1, in::readLong);
    SegmentSchema schema = new SegmentSchema(types, tiled, layer, writtenSince, ids);
    return new SegmentDescriptor(
        part, new KeyRanges(bounds), schema, rows, numbers, blobs, runBounds, runKeys);
  }

  private static Type type(int oid) {
    return Type.withOid(oid).orElseThrow(() -> new IllegalArgumentException("type " + oid));
  }

  private static void write(ByteArrayDataOutput out, NumberPacking packing) {
    out.writeLong(packing.offset());
    out.writeLong(packing.least());
    out.writeLong(packing.greatest());
  }

  private static void write(ByteArrayDataOutput out, LayerHeader layer) {
    out.writeLong(layer.from());
    out.writeLong(layer.through());
    out.writeLong(layer.oldest());
  }

  private static void write(ByteArrayDataOutput out, StoredColumnIds ids) {
    if (!ids.equals(StoredColumnIds.NONE)) {
      out.writeLong(IDS_FOLLOW);
      out.writeLong(ids.storage());
      out.writeInt(ids.byPosition().size());
      ids.byPosition()
          .forEach(
              (position, id) -> {
                out.writeInt(position);
                out.writeLong(id);
              });
    }
  }

  private static StoredColumnIds readIds(ByteArrayDataInput in) {
    long _ = in.readLong();
    return new StoredColumnIds(
        in.readLong(),
        ImmutableMap.copyOf(repeat(in.readInt(), () -> Map.entry(in.readInt(), in.readLong()))));
  }

  private static LayerHeader readLayer(ByteArrayDataInput in) {
    return new LayerHeader(in.readLong(), in.readLong(), in.readLong());
  }

  private static NumberPacking read(ByteArrayDataInput in) {
    return new NumberPacking(in.readLong(), in.readLong(), in.readLong());
  }

  private static <T> List<T> repeat(int count, Supplier<T> next) {
    // Room is taken as the items come, not on the word of the count.
    List<T> items = new ArrayList<>();
    while (items.size() < count) {
      items.add(next.get());
    }
    return items;
  }
}
