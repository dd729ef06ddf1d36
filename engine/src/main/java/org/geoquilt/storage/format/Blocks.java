package org.geoquilt.storage.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.Page;

/**
 * Block checksums: the bytes of a segment file, with the checks that make them safe to read.
 *
 * <pre>
 * File    := Body Footer Trailer                      little-endian throughout
 * Body    := Magic:i32 Version:i32 byte* Table? Zero:i64     in blocks of 64 KiB; {@link SectorChecksums}
 * Footer  := BlockCrc:i32* Descriptor                 a CRC32C for each block; {@link SegmentDescriptor}
 * Trailer := BodyBytes:i64 FooterCrc:i32 Magic:i32    the CRC32C covers Footer and BodyBytes
 * </pre>
 *
 * <p>Releases 0.1 and 0.3 wrote no table, so the scrub adds one.
 *
 * <p>The body is read only from {@link Page}s, and a block becomes one only by passing its
 * checksum. Thread-safe, unless it is {@link #ofDamaged}.
 */
public final class Blocks {
  static final ValueLayout.OfChar CHAR = JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  public static final ValueLayout.OfLong LONG =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfFloat FLOAT = JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfDouble DOUBLE =
      JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** "GQSG". */
  static final int MAGIC = 0x47535147;

  static final int VERSION = 2;
  public static final int BLOCK_BYTES = BufferPool.FRAME_BYTES;
  private static final int IN_BLOCK = BLOCK_BYTES - 1;
  static final int TRAILER_BYTES = 16;
  private static final int BLOCK_SHIFT = Integer.numberOfTrailingZeros(BLOCK_BYTES);

  /** Threads that miss the same block wait for one read of it. */
  private static final Striped<Lock> LOADING = Striped.lock(256);

  private final BlockSource source;
  private final String name;
  private final int version;
  private final long bodyBytes;
  private final int[] checksums;
  private final byte[] descriptor;

  /** For each block its latest page, which may have been evicted since; or null. */
  private final Page[] pages;

  /** Null unless it is known to be damaged. */
  private final SoundSectors sectors;

  private volatile boolean corrupt;

  /** Checks the trailer, the footer and the first block. */
  Blocks(BlockSource source, String name) {
    this(source, name, VERSION);
  }

  /** The same, for an earlier version that was framed alike. */
  public Blocks(BlockSource source, String name, int version) {
    this(source, name, version, true);
  }

  /** For a salvage, which has a use for all that is sound, even in a bad block. */
  public static Blocks ofDamaged(BlockSource source, String name) {
    return ofDamaged(source, name, VERSION);
  }

  /** The same, for an earlier version. */
  public static Blocks ofDamaged(BlockSource source, String name, int version) {
    return new Blocks(source, name, version, false);
  }

  private Blocks(BlockSource source, String name, int version, boolean needsFirstBlock) {
    this.version = version;
    this.source = source;
    this.name = name;
    if (needsFirstBlock) {
      requireKnownVersion();
    }
    bodyBytes = verifyFooter();
    checksums = new int[Math.toIntExact(Math.ceilDiv(bodyBytes, BLOCK_BYTES))];
    MemorySegment footer = readFooter();
    MemorySegment.copy(footer, INT, 0, checksums, 0, checksums.length);
    descriptor = footer.asSlice((long) Integer.BYTES * checksums.length).toArray(JAVA_BYTE);
    pages = new Page[checksums.length];
    sectors = needsFirstBlock ? null : new SoundSectors(source, checksumsStart(), descriptor);
    if (needsFirstBlock) {
      verifyStored(0, new byte[length(0)]);
    } else if (isSound(0)) {
      requireKnownVersion();
    }
  }

  private boolean isSound(int block) {
    try {
      verifyStored(block, new byte[length(block)]);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Before any checksum: another version may keep those elsewhere, and would seem damaged. */
  private void requireKnownVersion() {
    if (source.size() >= Long.BYTES) {
      MemorySegment head = read(0, Long.BYTES);
      int found = head.get(INT, Integer.BYTES);
      if (head.get(INT, 0) == MAGIC && found != version && !hasOnlyItsVersionDamaged()) {
        throw unknown("format version " + found + ", not " + version);
      }
    }
  }

  /** Whether the first block would pass its checksum with our version in it. */
  private boolean hasOnlyItsVersionDamaged() {
    try {
      long body = verifyFooter();
      MemorySegment first = read(0, Math.clamp(body, Long.BYTES, BLOCK_BYTES));
      first.set(INT, Integer.BYTES, version);
      return checksum(first) == read(body, Integer.BYTES).get(INT, 0);
    } catch (SqlException _) {
      return false;
    }
  }

  /** The error for a file that another release may have written, and that is not to be deleted. */
  SqlException unknown(String what) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this release of Geoquilt cannot read segment " + name + ": it has " + what);
  }

  /** Whether [from, from + length) lies in the body, before its last word of padding. */
  boolean holds(long from, long length) {
    return from >= 0 && length >= 0 && from <= bodyBytes && length <= bodyBytes - Long.BYTES - from;
  }

  /** Checks the trailer and the footer, of any length, and returns the length of the body. */
  private long verifyFooter() {
    long end = source.size() - TRAILER_BYTES;
    MemorySegment trailer = end < 0 ? null : read(end, TRAILER_BYTES);
    if (trailer == null || trailer.get(INT, Long.BYTES + Integer.BYTES) != MAGIC) {
      throw corruption("it is cut short");
    }
    long length = trailer.get(LONG, 0);
    if (length <= 0
        || length > end
        || Integer.BYTES * Math.ceilDiv(length, BLOCK_BYTES) > end - length
        || storedChecksum(length, end + Long.BYTES) != trailer.get(INT, Long.BYTES)) {
      throw corruption("its footer fails its checksum");
    }
    return length;
  }

  private int storedChecksum(long from, long to) {
    CRC32C checksum = new CRC32C();
    for (long at = from; at < to; at += BLOCK_BYTES) {
      checksum.update(read(at, (int) Math.min(BLOCK_BYTES, to - at)).asByteBuffer());
    }
    return (int) checksum.getValue();
  }

  /** Its length can be trusted by now, but a second read of it must be checked again. */
  private MemorySegment readFooter() {
    MemorySegment rest = read(bodyBytes, Math.toIntExact(source.size() - bodyBytes));
    long trailer = rest.byteSize() - TRAILER_BYTES;
    if (checksum(rest.asSlice(0, trailer + Long.BYTES)) != rest.get(INT, trailer + Long.BYTES)) {
      throw corruption("its footer fails its checksum");
    }
    return rest.asSlice(0, trailer);
  }

  public long bodyBytes() {
    return bodyBytes;
  }

  /** Where the {@link SectorChecksums} begin, if it has any. */
  public long checksumsStart() {
    return SectorChecksums.tableStart(bodyBytes - Long.BYTES);
  }

  /** Whether a sound file has {@link SectorChecksums}. */
  public boolean hasSectorChecksums() {
    long table = checksumsStart();
    byte[] first =
        read(0, (int) Math.min(table, SectorChecksums.sectorBytes(table))).toArray(JAVA_BYTE);
    return (SectorChecksums.sum(0, first, first.length)
            ^ SectorChecksums.crc(descriptor, 0, descriptor.length))
        == read(table, Integer.BYTES).get(INT, 0);
  }

  public byte[] descriptor() {
    return descriptor;
  }

  /** Returns a digest of the whole file: of its descriptor, and of each block's checksum. */
  public HashCode fingerprint() {
    Hasher digest = Hashing.murmur3_128().newHasher().putLong(bodyBytes).putBytes(descriptor);
    Arrays.stream(checksums).forEach(digest::putInt);
    return digest.hash();
  }

  /** The page with this byte. What is read from it counts only if it {@link Page#wasPresent}. */
  Page page(long position) {
    int block = (int) (position >>> BLOCK_SHIFT);
    Page page = pages[block];
    return page != null && !page.isEvicted() ? page : load(block);
  }

  /** The same, for reading only these bytes of it. */
  Page page(long position, int length) {
    try {
      return page(position);
    } catch (SqlException bad) {
      if (sectors == null) {
        throw bad;
      }
      return sectors.page(position, length).orElseThrow(() -> bad);
    }
  }

  /** Copies values from an offset in a page to an array. It may be called again for the same. */
  interface Copier {
    void copy(MemorySegment page, long offset, int copiedBefore, int count);
  }

  /** Copies values of some size, from a position that is a multiple of it, a page at a time. */
  void copy(long position, int valueBytes, int count, Copier copier) {
    int shift = Integer.numberOfTrailingZeros(valueBytes);
    for (int copied = 0; copied < count; ) {
      long from = position + ((long) copied << shift);
      int taken = Math.min(count - copied, (BLOCK_BYTES - ((int) from & IN_BLOCK)) >> shift);
      Page page = page(from, taken << shift);
      copier.copy(page.bytes, from & IN_BLOCK, copied, taken);
      copied += page.wasPresent() ? taken : 0;
    }
  }

  void copyWords(long position, long[] words, int at, int count) {
    copy(
        position,
        Long.BYTES,
        count,
        (page, from, to, n) -> MemorySegment.copy(page, LONG, from, words, at + to, n));
  }

  /** As {@link #bytes}. */
  public MemorySegment slice(long from, long to) {
    return MemorySegment.ofArray(bytes(from, to));
  }

  /** A copy of the bytes [from, to). */
  byte[] bytes(long from, long to) {
    HeapGuard.require(to - from);
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    copy(from, bytes, 0, bytes.length);
    return bytes;
  }

  /** Copies so many bytes to this place in an array. */
  void copy(long from, byte[] into, int first, int length) {
    copy(
        from,
        1,
        length,
        (page, offset, at, n) -> MemorySegment.copy(page, JAVA_BYTE, offset, into, first + at, n));
  }

  private Page load(int block) {
    Lock lock = LOADING.getAt(Math.floorMod(hashCode() + block, LOADING.size()));
    lock.lock();
    try {
      if (pages[block] == null || pages[block].isEvicted()) {
        Page page = source.page(start(block), length(block), bytes -> verify(block, bytes));
        VarHandle.releaseFence();
        pages[block] = page;
      }
      return pages[block];
    } catch (UncheckedIOException e) {
      throw unreadable(e);
    } finally {
      lock.unlock();
    }
  }

  /** The latest page of each block that has had one. */
  public Stream<Page> pages() {
    return Arrays.stream(pages).filter(Objects::nonNull);
  }

  /** Checks the whole file as it is stored now, pausing after each block. Makes no page. */
  public void verifyStored(Runnable pause) {
    verifyFooter();
    byte[] buffer = new byte[BLOCK_BYTES];
    for (int block = 0; block < checksums.length; block++) {
      verifyStored(block, buffer);
      pause.run();
    }
  }

  private void verifyStored(int block, byte[] buffer) {
    verify(block, read(start(block), MemorySegment.ofArray(buffer).asSlice(0, length(block))));
  }

  /** Returns a block as it is stored now. It makes no page, and so evicts none. */
  MemorySegment readChecked(int block) {
    byte[] bytes = new byte[length(block)];
    verifyStored(block, bytes);
    return MemorySegment.ofArray(bytes);
  }

  void verify(int block, MemorySegment bytes) {
    if (block >= checksums.length || checksum(bytes) != checksums[block]) {
      throw corruption("block " + block + " fails its checksum");
    }
  }

  /** Where a block lies in its file, and what it must add up to. */
  public record Identity(long start, int length, int checksum) {
    public boolean matches(byte[] bytes) {
      return bytes.length == length && Blocks.checksum(MemorySegment.ofArray(bytes)) == checksum;
    }
  }

  /** Guesses a damaged file's bad block from some bad copies, of which the last is its own. */
  public byte[] guess(Identity block, List<byte[]> copies) {
    byte[] guess = SoundBytes.majority(copies).orElseGet(copies.getFirst()::clone);
    sectors.mend(block.start, guess, copies);
    return block.matches(guess) ? guess : SectorSplice.search(block, copies).orElse(guess);
  }

  /** Writes the whole file. For a block that is bad it takes a spare, and fails without one. */
  public void copyTo(OutputStream out, Function<Identity, Optional<byte[]>> spares)
      throws IOException {
    for (int block = 0; block < checksums.length; block++) {
      byte[] bytes = new byte[length(block)];
      try {
        verifyStored(block, bytes);
      } catch (SqlException bad) {
        Identity wanted = new Identity(start(block), bytes.length, checksums[block]);
        bytes = spares.apply(wanted).filter(wanted::matches).orElseThrow(() -> bad);
      }
      out.write(bytes);
    }
    out.write(read(bodyBytes, Math.toIntExact(source.size() - bodyBytes)).toArray(JAVA_BYTE));
  }

  /** Where the first block is bad, only its word for it tells the version. */
  public void requireStatedVersion() {
    if (read(Integer.BYTES, Integer.BYTES).get(INT, 0) != version) {
      throw unknown("another version than " + version);
    }
  }

  /** Writes the file in the present version, with another descriptor. Bad blocks stay as bad. */
  public void upgradeUnchecked(byte[] upgradedDescriptor, OutputStream out) throws IOException {
    MemorySegment first = read(0, length(0));
    // A CRC is linear, so the new version changes that of the sound block as it does this one's.
    int[] sums = checksums.clone();
    sums[0] ^= checksum(first);
    first.set(INT, Integer.BYTES, VERSION);
    sums[0] ^= checksum(first);
    for (int block = 0; block < sums.length; block++) {
      out.write((block == 0 ? first : read(start(block), length(block))).toArray(JAVA_BYTE));
    }
    BlockOutput.writeFooter(IntList.of(sums), upgradedDescriptor, bodyBytes, out);
  }

  /** Whether any check has failed. */
  public boolean isCorrupt() {
    return corrupt;
  }

  private static long start(int block) {
    return (long) block << BLOCK_SHIFT;
  }

  private int length(int block) {
    return (int) Math.min(BLOCK_BYTES, bodyBytes - start(block));
  }

  private MemorySegment read(long position, int length) {
    return read(position, MemorySegment.ofArray(new byte[length]));
  }

  private MemorySegment read(long position, MemorySegment into) {
    try {
      source.read(position, into);
      return into;
    } catch (UncheckedIOException e) {
      throw unreadable(e);
    }
  }

  private static int checksum(MemorySegment bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.asByteBuffer());
    return (int) checksum.getValue();
  }

  /** Its cause tells it from a failed check: the next read may well succeed. */
  private SqlException unreadable(UncheckedIOException e) {
    corrupt = true;
    String message = "segment " + name + " cannot be read: " + e.getCause().getMessage();
    return new SqlException(SqlState.DATA_CORRUPTED, message, null, e.getCause());
  }

  /** Condemns the file, and returns the error to throw. */
  public SqlException corruption(String why) {
    corrupt = true;
    return new SqlException(SqlState.DATA_CORRUPTED, "segment " + name + " is corrupt: " + why);
  }
}
