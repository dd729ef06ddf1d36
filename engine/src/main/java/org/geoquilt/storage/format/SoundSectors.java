package org.geoquilt.storage.format;

import static org.geoquilt.storage.format.Blocks.BLOCK_BYTES;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.buffer.Page;

/**
 * What {@link SectorChecksums} vouch for in the bad blocks of a file. Each sector is read by
 * itself, so one that the disk cannot read spoils no other. A file of an earlier build has other
 * bytes where the table would be, which vouch for nothing. For one thread.
 */
final class SoundSectors {
  /** More than the fields that a salvage reads side by side. */
  private static final int MOST_BLOCKS_HELD = 16;

  /** A block, in which only these sectors of the file have been filled in. */
  private record Partial(Page page, BitSet sectors) {}

  private final BlockSource source;
  private final long table;
  private final long sectorBytes;
  private final int salt;
  private final BitSet bad = new BitSet();
  private final SequencedMap<Long, Partial> held = new LinkedHashMap<>(16, 0.75f, true);

  SoundSectors(BlockSource source, long table, byte[] descriptor) {
    this.source = source;
    this.table = table;
    sectorBytes = SectorChecksums.sectorBytes(table);
    salt = SectorChecksums.crc(descriptor, 0, descriptor.length);
  }

  /** A page of which only these bytes, which lie in one block, may be read. */
  Optional<Page> page(long position, int length) {
    if (position + length > table || sectorBytes >= BLOCK_BYTES) {
      return Optional.empty();
    }
    Partial block =
        held.computeIfAbsent(
            position / BLOCK_BYTES,
            _ -> new Partial(new Page(MemorySegment.ofArray(new byte[BLOCK_BYTES])), new BitSet()));
    if (held.size() > MOST_BLOCKS_HELD) {
      held.pollFirstEntry();
    }
    for (int sector = (int) (position / sectorBytes);
        sector * sectorBytes < position + length;
        sector++) {
      if (bad.get(sector) || !(block.sectors.get(sector) || fill(block, sector))) {
        bad.set(sector);
        return Optional.empty();
      }
    }
    return Optional.of(block.page);
  }

  /** Puts right each sector of the block that begins here, if any of the copies has it sound. */
  void mend(long start, byte[] block, List<byte[]> copies) {
    long end = sectorBytes >= BLOCK_BYTES ? start : Math.min(table, start + block.length);
    for (long sector = start; sector < end; sector += sectorBytes) {
      int from = (int) (sector - start);
      int length = (int) Math.min(sectorBytes, end - sector);
      for (byte[] copy : copies) {
        if (vouchesFor(sector, Arrays.copyOfRange(copy, from, from + length))) {
          System.arraycopy(copy, from, block, from, length);
          break;
        }
      }
    }
  }

  private boolean vouchesFor(long start, byte[] bytes) {
    MemorySegment stored = MemorySegment.ofArray(new byte[Integer.BYTES]);
    try {
      source.read(table + Integer.BYTES * (start / sectorBytes), stored);
    } catch (UncheckedIOException _) {
      return false;
    }
    return (SectorChecksums.sum(start, bytes, bytes.length) ^ salt) == stored.get(Blocks.INT, 0);
  }

  private boolean fill(Partial block, int sector) {
    long start = sector * sectorBytes;
    byte[] bytes = new byte[(int) Math.min(sectorBytes, table - start)];
    try {
      source.read(start, MemorySegment.ofArray(bytes));
    } catch (UncheckedIOException _) {
      return false;
    }
    if (!vouchesFor(start, bytes)) {
      return false;
    }
    block.page.bytes.asSlice(start % BLOCK_BYTES).copyFrom(MemorySegment.ofArray(bytes));
    block.sectors.set(sector);
    return true;
  }
}
