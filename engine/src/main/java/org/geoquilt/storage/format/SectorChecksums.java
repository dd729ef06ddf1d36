package org.geoquilt.storage.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.zip.CRC32C;

/**
 * Error location: finer checksums than those of blocks, which tell a salvage what is still right in
 * a bad block. This builds their table, which ends a segment's body; {@link SoundSectors} reads it.
 *
 * <pre>
 * Table := (Sum xor DescriptorCrc):i32*      one for each sector of the bytes before it, then padding
 * </pre>
 *
 * <p>A sector is 512 bytes, doubled as often as it takes for the table to fit in a block. Its sum
 * is that of the CRC32Cs of its pieces of 512 bytes, each times an odd number that depends on its
 * place. The descriptor's CRC32C keeps another file's table from vouching for that file's bytes.
 */
final class SectorChecksums {
  static final int PIECE_BYTES = 512;
  private static final int MOST_SECTORS = Blocks.BLOCK_BYTES / Integer.BYTES;

  private final IntArrayList sums = new IntArrayList();
  private long covered;

  static long sectorBytes(long covered) {
    long bytes = PIECE_BYTES;
    while (bytes * MOST_SECTORS < covered) {
      bytes *= 2;
    }
    return bytes;
  }

  /** Where the table begins, if it ends here. */
  static long tableStart(long end) {
    return end - Long.BYTES * Math.min(MOST_SECTORS / 2, Math.ceilDiv(end, 2 * PIECE_BYTES + 8));
  }

  /** Of the first bytes of an array, which begin at a piece's start in the file. */
  static int sum(long position, byte[] bytes, int length) {
    int sum = 0;
    for (int at = 0; at < length; at += PIECE_BYTES) {
      sum += sumOfPiece(position + at, bytes, at, length);
    }
    return sum;
  }

  private static int sumOfPiece(long position, byte[] bytes, int at, int end) {
    return crc(bytes, at, Math.min(PIECE_BYTES, end - at))
        * (2 * (int) (position / PIECE_BYTES) + 1);
  }

  static int crc(byte[] bytes, int at, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, at, length);
    return (int) checksum.getValue();
  }

  /** Takes the next bytes of the body. Only the last may end within a piece. */
  void add(byte[] bytes, int length) {
    for (int at = 0; at < length; at += PIECE_BYTES) {
      int sum = sumOfPiece(covered, bytes, at, length);
      long sector = sectorBytes(covered + 1);
      if (sector > sectorBytes(covered)) {
        joinPairs();
      }
      if (covered % sector == 0) {
        sums.add(sum);
      } else {
        sums.set(sums.size() - 1, sums.topInt() + sum);
      }
      covered += Math.min(PIECE_BYTES, length - at);
    }
  }

  private void joinPairs() {
    for (int pair = 0; pair < sums.size() / 2; pair++) {
      sums.set(pair, sums.getInt(2 * pair) + sums.getInt(2 * pair + 1));
    }
    sums.size(sums.size() / 2);
  }

  /** The table's words. Their number follows from the file's length, as {@link #tableStart}. */
  long[] table(byte[] descriptor) {
    int salt = crc(descriptor, 0, descriptor.length);
    long[] words =
        new long[(int) Math.min(MOST_SECTORS / 2, Math.ceilDiv(covered, 2 * PIECE_BYTES))];
    for (int sector = 0; sector < sums.size(); sector++) {
      words[sector / 2] |=
          Integer.toUnsignedLong(sums.getInt(sector) ^ salt) << (sector % 2 * Integer.SIZE);
    }
    return words;
  }
}
