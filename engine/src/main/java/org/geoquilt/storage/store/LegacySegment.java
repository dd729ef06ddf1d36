package org.geoquilt.storage.store;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.PooledFile;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.Blocks;

/**
 * A segment file of release 0.1, which is version 1. Frozen: it describes bytes that exist. Only
 * its descriptor differs from that of version 2, in what comes before {@code Tiled}:
 *
 * <pre>
 * Part:i64 Count:i32 Bound:i64* Count:i32 TypeName:utf*
 * </pre>
 */
final class LegacySegment implements AutoCloseable {
  private static final int VERSION = 1;

  private final PooledFile file;
  private final Blocks blocks;

  /** Fails with 0A000 if the file has another version, and with XX001 if it is damaged. */
  LegacySegment(WatchedDisk disk, Path path, BufferPool pool) throws IOException {
    this(disk, path, pool, source -> new Blocks(source, path.toString(), VERSION));
  }

  /** One of which only the footer need be sound. */
  static LegacySegment damaged(WatchedDisk disk, Path path, BufferPool pool) throws IOException {
    return new LegacySegment(
        disk, path, pool, source -> Blocks.ofDamaged(source, path.toString(), VERSION));
  }

  private LegacySegment(
      WatchedDisk disk, Path path, BufferPool pool, Function<PooledFile, Blocks> framing)
      throws IOException {
    file = new PooledFile(disk, path, Files.size(path), pool);
    try {
      blocks = framing.apply(file);
    } catch (RuntimeException e) {
      file.close(Stream.empty());
      throw e;
    }
  }

  /** Writes it as version 2, for this cluster. Every block is checked on the way. */
  void writeUpgraded(UUID cluster, OutputStream stream) throws IOException {
    BlockOutput out = new BlockOutput(stream, () -> {});
    // The output writes the first word and the last by itself.
    long end = blocks.bodyBytes() - Long.BYTES;
    for (long from = Long.BYTES; from < end; from += Blocks.BLOCK_BYTES) {
      out.write(blocks.slice(from, Math.min(end, from + Blocks.BLOCK_BYTES)));
    }
    out.finish(upgradedDescriptor(cluster));
  }

  /** The same for a salvage: its bad blocks are copied, and still fail their checksums. */
  void writeUnchecked(UUID cluster, OutputStream stream) throws IOException {
    blocks.requireStatedVersion();
    blocks.upgradeUnchecked(upgradedDescriptor(cluster), stream);
  }

  private byte[] upgradedDescriptor(UUID cluster) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(blocks.descriptor()));
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    long part = in.readLong();
    out.writeLong(cluster.getMostSignificantBits());
    out.writeLong(cluster.getLeastSignificantBits());
    out.writeLong(part);
    out.writeLong(LegacyFormat.nonce(part));
    int bounds = in.readInt();
    out.writeInt(bounds);
    out.write(in.readNBytes(Long.BYTES * bounds));
    int columns = in.readInt();
    out.writeInt(columns);
    for (int column = 0; column < columns; column++) {
      out.writeInt(LegacyFormat.typeOid(in.readUTF()));
    }
    out.write(in.readAllBytes());
    return out.toByteArray();
  }

  @Override
  public void close() {
    file.close(blocks.pages());
  }
}
