package org.geoquilt.storage.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/**
 * Erasures: a string of bytes, of which only those are known that a checksum has vouched for. The
 * copies of a long value fill each other's gaps. For one thread.
 */
public final class SoundBytes {
  private final byte[] bytes;
  private final BitSet known;

  private SoundBytes(byte[] bytes, BitSet known) {
    this.bytes = bytes;
    this.known = known;
  }

  /** All of them. */
  public static SoundBytes of(MemorySegment whole) {
    BitSet all = new BitSet();
    all.set(0, Math.toIntExact(whole.byteSize()));
    return new SoundBytes(whole.toArray(JAVA_BYTE), all);
  }

  /** Those of [from, to) that lie in sound blocks or sectors. */
  static SoundBytes of(Blocks blocks, long from, long to) {
    HeapGuard.require(to - from);
    SoundBytes sound = new SoundBytes(new byte[Math.toIntExact(to - from)], new BitSet());
    for (long start = from, end; start < to; start = end) {
      end = Math.min(to, start - start % SectorChecksums.PIECE_BYTES + SectorChecksums.PIECE_BYTES);
      try {
        byte[] piece = blocks.bytes(start, end);
        System.arraycopy(piece, 0, sound.bytes, (int) (start - from), piece.length);
        sound.known.set((int) (start - from), (int) (end - from));
      } catch (SqlException e) {
        if (e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
      }
    }
    return sound;
  }

  /** A mere guess: each byte as most copies have it, if three or more are equally long. */
  public static Optional<byte[]> majority(List<byte[]> copies) {
    if (copies.size() < 3 || copies.stream().map(copy -> copy.length).distinct().count() > 1) {
      return Optional.empty();
    }
    byte[] chosen = copies.getFirst().clone();
    for (int at = 0; at < chosen.length; at++) {
      // Boyer and Moore's vote.
      int lead = 0;
      for (byte[] copy : copies) {
        chosen[at] = lead == 0 ? copy[at] : chosen[at];
        lead += copy[at] == chosen[at] ? 1 : -1;
      }
    }
    return Optional.of(chosen);
  }

  int length() {
    return bytes.length;
  }

  SoundBytes slice(int from, int to) {
    return new SoundBytes(Arrays.copyOfRange(bytes, from, to), known.get(from, to));
  }

  /** Learns what another copy knows, unless that contradicts this one. Says whether it agreed. */
  public boolean fillFrom(SoundBytes copy) {
    if (copy.length() != length()
        || copy.known.stream().anyMatch(at -> known.get(at) && bytes[at] != copy.bytes[at])) {
      return false;
    }
    copy.known.stream().forEach(at -> bytes[at] = copy.bytes[at]);
    known.or(copy.known);
    return true;
  }

  /** Nothing while there is a gap. */
  public Optional<MemorySegment> whole() {
    return Optional.of(MemorySegment.ofArray(bytes))
        .filter(_ -> known.nextClearBit(0) >= bytes.length);
  }

  /** A guess at the value, with the known bytes put right. */
  public byte[] correct(MemorySegment guess) {
    byte[] corrected = guess.toArray(JAVA_BYTE);
    if (corrected.length == bytes.length) {
      known.stream().forEach(at -> corrected[at] = bytes[at]);
    }
    return corrected;
  }
}
