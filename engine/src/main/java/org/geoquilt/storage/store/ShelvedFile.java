package org.geoquilt.storage.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.buffer.FrameRing;
import org.geoquilt.storage.buffer.Page;
import org.geoquilt.storage.format.Blocks;

/** A file on a shelf, for one thread. A page that has failed is not fetched again. */
final class ShelvedFile implements BlockSource {
  /** To tell whether a shape is present takes this many fields side by side. */
  private static final int FRAMES = 12;

  private final SegmentShelf shelf;
  private final String name;
  private final long size;
  private final Arena arena;
  private final boolean checked;
  private final FrameRing frames;
  private final Map<Long, RuntimeException> failures = new HashMap<>();

  ShelvedFile(SegmentShelf shelf, String name, long size, Arena arena) {
    this(shelf, name, size, arena, true);
  }

  private ShelvedFile(SegmentShelf shelf, String name, long size, Arena arena, boolean checked) {
    this.arena = arena;
    this.checked = checked;
    this.shelf = shelf;
    this.name = name;
    this.size = size;
    frames = new FrameRing(arena, FRAMES, Blocks.BLOCK_BYTES);
  }

  /** The same file, whose pages are whatever is stored. Nothing read from it can be trusted. */
  ShelvedFile unchecked() {
    return new ShelvedFile(shelf, name, size, arena, false);
  }

  /**
   * For one that has lost its footer: its bytes, followed by the checksums and the footer of a file
   * that may be its equal. If it is not, nothing passes them.
   */
  ShelvedFile endingAs(ShelvedFile model, long checksumsStart) {
    SegmentShelf joined =
        new SegmentShelf() {
          @Override
          public Map<String, Long> files(long part) {
            return Map.of(name, model.size);
          }

          @Override
          public byte[] read(String file, long position, int length) throws IOException {
            ShelvedFile from = position < checksumsStart ? ShelvedFile.this : model;
            return from.shelf.read(from.name, position, length);
          }
        };
    return new ShelvedFile(joined, name, model.size, arena);
  }

  String name() {
    return name;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long position, MemorySegment into) {
    try {
      for (long done = 0; done < into.byteSize(); done += Blocks.BLOCK_BYTES) {
        int length = (int) Math.min(Blocks.BLOCK_BYTES, into.byteSize() - done);
        byte[] bytes = shelf.read(name, position + done, length);
        MemorySegment.copy(MemorySegment.ofArray(bytes), 0, into, done, length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Page page(long position, int length, Consumer<MemorySegment> check) {
    if (failures.containsKey(position)) {
      throw failures.get(position);
    }
    try {
      return frames.load(
          frame -> {
            read(position, frame.asSlice(0, length));
            if (checked) {
              check.accept(frame.asSlice(0, length));
            }
          });
    } catch (SqlException | UncheckedIOException e) {
      failures.put(position, e);
      throw e;
    }
  }

  /** Whatever this file has in the place of that block. */
  Optional<byte[]> bytesAt(Blocks.Identity block) {
    try {
      return block.start() + block.length() > size
          ? Optional.empty()
          : Optional.of(shelf.read(name, block.start(), block.length()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
